#!/usr/bin/env python3
"""Writes a replay of traffic that is as uneven as real traffic, for `tollgate bench --replay`.

The busiest 1% of customers make 22% of their payments. One merchant at a time takes 16% of all
payments, and another takes its place every two seconds. A tenth are spends of money that has only
just arrived, and a twentieth are declined. Each comes with one read, of its payer before or of its
payee after. Wallets are placed at random, so nearly all payments cross shards.

The payments come in bursts, of one of two shapes:

  spikes  last 10 to 50 ms, about three times a second, at two to six times the rate between them.
  surges  last 0.2 to 2 s, for a sixth of the run, at three times the mean rate. A quarter of a
          surge's payments are from one to three hot payers, or to as many hot payees, or both.
          Those move every half second. Throughout the run, 3% of the rows are resends: half while
          the first sending is in flight, and half after its end.

The same --shape, --seed and --start-at give the same files. Each seed has wallets of its own.
"""

import argparse
import itertools
import json
import random
import time
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from harness import MERCHANT, Help
from replays import dated_key, write_folder

T = TypeVar("T")

SPIKE_GAP_MS = 300
SPIKE_MS = (10, 50)
SPIKE_FACTOR = (2, 6)

SURGE_MS = (200, 2_000)
SURGE_FACTOR = 3
SURGE_SHARE_OF_RUN = 1 / 6
AIMED = 0.25
HOT_WALLETS = (1, 3)
HOT_MS = 500
RESENDS = 0.03
RESEND_DELAYS_US = ((50, 2_000), (50_000, 2_000_000))

SALE_US = 2_000_000
ONWARD = 0.1
DECLINES = 0.05
TIERS = {"instant": 80, "fast": 15, "safe": 5}
AMOUNTS = {"instant": (1, 100), "fast": (100, 1_000), "safe": (1_000, 10_000)}
FUNDS = 10_000_000_000

# Money is passed on once, twice or three times. Half of those spends leave as soon as their funding
# is acknowledged, and the others after a pause.
HOPS = {1: 70, 2: 20, 3: 10}
PAUSE_US = 50_000
WALLETS_PER_SEED = 10_000_000_000


def lottery(draws: random.Random, weights: Mapping[T, float]) -> Callable[[], T]:
    """A function that draws one of the keys as `random.choices` would, in a tenth of its time."""
    keys, (*limits, total) = list(weights), itertools.accumulate(weights.values())
    return lambda: keys[bisect(limits, draws.random() * total)]


class Spikes:
    """The rows of one replay, in which `rate` transfers a second are due on average."""

    def __init__(self, rate: int, seconds: int, customers: int, seed: int, start_at: int) -> None:
        self.random, self.start_at, self.end_us = random.Random(seed), start_at, seconds * 10**6
        self.first, self.customers = (seed + 1) * WALLETS_PER_SEED, customers
        self.unused = self.first + customers
        self.by_rank: dict[int, int] = {}
        self.funding: dict[int, int] = {}
        self.transfers: list[tuple[int, str]] = []
        self.reads: list[tuple[int, int]] = []
        self.merchants = [self.empty_wallet() for _ in range(0, self.end_us, SALE_US)]
        self.tier = lottery(self.random, TIERS)
        self.hops = lottery(self.random, HOPS)

        mean_hops = sum(hops * weight for hops, weight in HOPS.items()) / sum(HOPS.values())
        kinds = {self.purchase: MERCHANT, self.chain: ONWARD / mean_hops, self.overdraft: DECLINES}
        kinds[self.payment] = 1 - ONWARD - sum(kinds.values())
        kind = lottery(self.random, kinds)
        for at_us in self.arrivals(rate * seconds):
            kind()(at_us)

    def arrivals(self, rows: float) -> list[int]:
        """When payments and chains begin, so that there are this many rows in all."""
        weights, count = self.weights(self.end_us // 1_000), round(rows * (1 - ONWARD))
        times_ms = self.random.choices(range(len(weights)), weights, k=count)
        return sorted(at_ms * 1_000 + self.random.randrange(1_000) for at_ms in times_ms)

    def weights(self, end_ms: int) -> list[float]:
        """How busy each millisecond is."""
        weights: list[float] = []
        while len(weights) < end_ms:
            weights += [1.0] * round(self.random.expovariate(1 / SPIKE_GAP_MS))
            weights += [self.random.uniform(*SPIKE_FACTOR)] * self.random.randint(*SPIKE_MS)
        return weights[:end_ms]

    def payment(self, at_us: int) -> None:
        payer = self.customer()
        self.pay(at_us, payer, self.customer(but=payer))

    def purchase(self, at_us: int) -> None:
        self.pay(at_us, self.customer(), self.merchants[at_us // SALE_US])

    def overdraft(self, at_us: int) -> None:
        self.pay(at_us, self.empty_wallet(), self.customer())

    def chain(self, at_us: int) -> None:
        hops = self.hops()
        wallets = [self.customer(), *(self.empty_wallet() for _ in range(hops)), self.customer()]
        amount, funding = self.random.randrange(*AMOUNTS["instant"]), ""
        for payer, payee in itertools.pairwise(wallets):
            funding = self.pay(at_us, payer, payee, amount, funding)
            at_us = self.shifted(at_us, self.random.choice((0, 1)))

    def pay(self, at_us: int, payer: int, payee: int, amount: int = 0, after: str = "") -> str:
        """Adds a payment and its read, and gives its ID. With no amount, it draws one."""
        tier = self.tier()
        amount, key = amount or self.random.randrange(*AMOUNTS[tier]), self.key(at_us)
        self.transfers.append((at_us, f"{key},{payer},{payee},{amount},{tier},{after}"))
        direction, wallet = self.random.choice(((-1, payer), (1, payee)))
        self.reads.append((self.shifted(at_us, direction), wallet))
        return f"{payer}:{key}"

    def shifted(self, at_us: int, direction: int) -> int:
        return self.within(at_us + direction * round(self.random.expovariate(1 / PAUSE_US)))

    def within(self, at_us: int) -> int:
        """The time reflected at either end of the run, so that no burst builds up there."""
        return abs(at_us if at_us < self.end_us else 2 * self.end_us - 1 - at_us)

    def key(self, at_us: int) -> str:
        if self.random.random() < 0.5:
            # A UUIDv4, in a third of the time that `uuid` takes.
            it = f"{self.random.getrandbits(128) & ~(3 << 62) | 2 << 62:032x}"
            return f"{it[:8]}-{it[8:12]}-4{it[13:16]}-{it[16:20]}-{it[20:]}"
        return dated_key(self.start_at, at_us, self.random)

    def customer(self, but: int = 0) -> int:
        rank = int(self.random.random() ** 3 * self.customers)
        wallet = self.by_rank.setdefault(rank, self.first + self.random.randrange(self.customers))
        self.funding[wallet] = FUNDS
        return self.customer(but) if wallet == but else wallet

    def empty_wallet(self) -> int:
        # Numbers are skipped at random, so that the hops of a chain are not on neighbouring shards.
        wallet = self.unused + self.random.randrange(256)
        self.funding[wallet], self.unused = 0, wallet + 1
        return wallet

    def write(self, out: Path) -> None:
        transfers = [f"{at_us},{row}" for at_us, row in sorted(self.transfers)]
        files = {
            "funding": ["wallet,amount", *(f"{it},{funds}" for it, funds in self.funding.items())],
            "transfers": ["at_us,id,from,to,amount,tier,after", *transfers],
            "reads": ["at_us,wallet", *(f"{at_us},{it}" for at_us, it in sorted(self.reads))],
        }
        write_folder(out, files)

    def rates(self) -> dict[str, int]:
        """The transfers a second, over the whole run and in its busiest 10 ms."""
        busiest = max(Counter(at_us // 10_000 for at_us, _ in self.transfers).values())
        return {"mean": len(self.transfers) * 10**6 // self.end_us, "busiest_10_ms": busiest * 100}


class Surges(Spikes):
    """The same traffic in long bursts, which are aimed at a few wallets, and with resends."""

    def __init__(self, rate: int, seconds: int, customers: int, seed: int, start_at: int) -> None:
        # By the millisecond of a surge: its hot payers and its hot payees. One list may be empty.
        self.hot: dict[int, tuple[list[int], list[int]]] = {}
        super().__init__(rate, seconds, customers, seed, start_at)
        for at_us, row in self.random.sample(self.transfers, round(rate * seconds * RESENDS)):
            delay_us = self.random.randrange(*self.random.choice(RESEND_DELAYS_US))
            self.transfers.append((self.within(at_us + delay_us % self.end_us), row))

    def arrivals(self, rows: float) -> list[int]:
        return super().arrivals(rows * (1 - RESENDS))

    def weights(self, end_ms: int) -> list[float]:
        lengths_ms: list[int] = []
        left_ms = max(round(end_ms * SURGE_SHARE_OF_RUN), SURGE_MS[0])
        while left_ms >= SURGE_MS[0]:
            lengths_ms.append(min(self.random.randint(*SURGE_MS), left_ms))
            left_ms -= lengths_ms[-1]
        calm_ms = end_ms - sum(lengths_ms)
        # The load's first fifth is calm, because a warm-up is not scored.
        calms_before = sorted(self.random.randrange(end_ms // 5, calm_ms) for _ in lengths_ms)
        for length_ms, calm_before_ms in zip(lengths_ms, calms_before, strict=True):
            self.aim(calm_before_ms + len(self.hot), length_ms)
        calm = (end_ms - SURGE_FACTOR * len(self.hot)) / calm_ms
        return [SURGE_FACTOR if at_ms in self.hot else calm for at_ms in range(end_ms)]

    def aim(self, start_ms: int, length_ms: int) -> None:
        count = self.random.randint(*HOT_WALLETS)
        payer_count, payee_count = self.random.choice(((count, 0), (0, count), (count, count)))
        for since_ms in range(length_ms):
            if since_ms % HOT_MS == 0:
                payers = [self.empty_wallet() for _ in range(payer_count)]
                payees = [self.empty_wallet() for _ in range(payee_count)]
                self.funding |= dict.fromkeys(payers, FUNDS)
            self.hot[start_ms + since_ms] = (payers, payees)

    def payment(self, at_us: int) -> None:
        hot = self.hot.get(at_us // 1_000)
        if not hot or self.random.random() >= AIMED / (1 - ONWARD - MERCHANT - DECLINES):
            return super().payment(at_us)
        payers, payees = hot
        if payers and (not payees or self.random.random() < 0.5):
            self.pay(at_us, self.random.choice(payers), self.customer())
        else:
            self.pay(at_us, self.customer(), self.random.choice(payees))


SHAPES = {"spikes": Spikes, "surges": Surges}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=Help)
    parser.add_argument("out", type=Path, help="a new folder for the replay")
    parser.add_argument("--shape", choices=SHAPES, default="spikes", help="of the bursts")
    parser.add_argument("--rate", type=int, default=25_000, help="transfers a second, on average")
    parser.add_argument("--seconds", type=int, default=10, help="of traffic")
    parser.add_argument("--accounts", type=int, default=4_000_000, help="to draw customers from")
    parser.add_argument("--seed", type=int, default=1, help="from 0 to a billion")
    parser.add_argument("--start-at", type=int, default=int(time.time()), help="dates the keys")
    args = parser.parse_args()
    if min(args.rate, args.seconds) < 1 or args.accounts < 100 or not 0 <= args.seed <= 10**9:
        parser.error("give a rate and seconds of 1 or more, 100 accounts or more, and a valid seed")
    if args.out.exists():
        parser.error(f"{args.out} exists already")
    traffic = SHAPES[args.shape](args.rate, args.seconds, args.accounts, args.seed, args.start_at)
    traffic.write(args.out)
    print(json.dumps(traffic.rates()))


if __name__ == "__main__":
    main()
