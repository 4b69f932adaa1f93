#!/usr/bin/env python3
"""Writes a replay of traffic that is as uneven as real traffic, for `tollgate bench --replay`.

Payments come in bursts, in which the rate is two to six times that between them. The busiest 1% of
customers make 22% of their payments. One merchant at a time takes 16% of all payments, and another
takes its place every two seconds. A tenth are spends of money that has only just arrived, and a
twentieth are declined. Each comes with one read, of its payer before or of its payee after.
Wallets are placed at random, so nearly all payments cross shards.

The same --seed and --start-at give the same files. Each seed has wallets of its own.
"""

import argparse
import itertools
import json
import random
import time
import uuid
from collections import Counter
from pathlib import Path

from harness import MERCHANT, Help
from replays import dated_key, write_folder

BURST_GAP_MS = 300
BURST_MS = (10, 50)
BURST_FACTOR = (2, 6)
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


class Traffic:
    """The rows of one replay, in which `rate` transfers a second are due on average."""

    def __init__(self, rate: int, seconds: int, customers: int, seed: int, start_at: int) -> None:
        self.random, self.start_at, self.end_us = random.Random(seed), start_at, seconds * 10**6
        self.first, self.customers = (seed + 1) * WALLETS_PER_SEED, customers
        self.unused = itertools.count(self.first + customers)
        self.by_rank: dict[int, int] = {}
        self.funding: dict[int, int] = {}
        self.transfers: list[tuple[int, str]] = []
        self.reads: list[tuple[int, int]] = []
        self.merchants = [self.empty_wallet() for _ in range(0, self.end_us, SALE_US)]

        mean_hops = sum(hops * weight for hops, weight in HOPS.items()) / sum(HOPS.values())
        kinds = {self.purchase: MERCHANT, self.chain: ONWARD / mean_hops, self.overdraft: DECLINES}
        kinds[self.payment] = 1 - ONWARD - sum(kinds.values())
        for at_us in self.arrivals(round(rate * seconds * (1 - ONWARD))):
            self.random.choices(list(kinds), list(kinds.values()))[0](at_us)

    def arrivals(self, count: int) -> list[int]:
        """The times of a Poisson process whose rate jumps for the length of each burst."""
        weights: list[float] = []
        end_ms = self.end_us // 1_000
        while len(weights) < end_ms:
            weights += [1.0] * round(self.random.expovariate(1 / BURST_GAP_MS))
            weights += [self.random.uniform(*BURST_FACTOR)] * self.random.randint(*BURST_MS)
        times_ms = self.random.choices(range(end_ms), weights[:end_ms], k=count)
        return sorted(at_ms * 1_000 + self.random.randrange(1_000) for at_ms in times_ms)

    def payment(self, at_us: int) -> None:
        payer = self.customer()
        self.pay(at_us, payer, self.customer(but=payer))

    def purchase(self, at_us: int) -> None:
        self.pay(at_us, self.customer(), self.merchants[at_us // SALE_US])

    def overdraft(self, at_us: int) -> None:
        self.pay(at_us, self.empty_wallet(), self.customer())

    def chain(self, at_us: int) -> None:
        (hops,) = self.random.choices(list(HOPS), list(HOPS.values()))
        wallets = [self.customer(), *(self.empty_wallet() for _ in range(hops)), self.customer()]
        amount, funding = self.random.randrange(*AMOUNTS["instant"]), ""
        for payer, payee in itertools.pairwise(wallets):
            funding = self.pay(at_us, payer, payee, amount, funding)
            at_us = self.shifted(at_us, self.random.choice((0, 1)))

    def pay(self, at_us: int, payer: int, payee: int, amount: int = 0, after: str = "") -> str:
        """Adds a payment and its read, and gives its ID. With no amount, it draws one."""
        (tier,) = self.random.choices(list(TIERS), list(TIERS.values()))
        amount, key = amount or self.random.randrange(*AMOUNTS[tier]), self.key(at_us)
        self.transfers.append((at_us, f"{key},{payer},{payee},{amount},{tier},{after}"))
        direction, wallet = self.random.choice(((-1, payer), (1, payee)))
        self.reads.append((self.shifted(at_us, direction), wallet))
        return f"{payer}:{key}"

    def shifted(self, at_us: int, direction: int) -> int:
        at_us += direction * round(self.random.expovariate(1 / PAUSE_US))
        # Reflected at either end of the run, so that no burst builds up there.
        return abs(at_us if at_us < self.end_us else 2 * self.end_us - 1 - at_us)

    def key(self, at_us: int) -> str:
        if self.random.random() < 0.5:
            return str(uuid.UUID(int=self.random.getrandbits(128), version=4))
        return dated_key(self.start_at, at_us, self.random)

    def customer(self, but: int = 0) -> int:
        rank = int(self.random.random() ** 3 * self.customers)
        wallet = self.by_rank.setdefault(rank, self.first + self.random.randrange(self.customers))
        self.funding[wallet] = FUNDS
        return self.customer(but) if wallet == but else wallet

    def empty_wallet(self) -> int:
        # Numbers are skipped at random, so that the hops of a chain are not on neighbouring shards.
        wallet = next(itertools.islice(self.unused, self.random.randrange(256), None))
        self.funding[wallet] = 0
        return wallet

    def write(self, out: Path) -> None:
        transfers = [f"{at_us},{row}" for at_us, row in sorted(self.transfers)]
        files = {
            "funding": ["wallet,amount", *(f"{it},{funds}" for it, funds in self.funding.items())],
            "transfers": ["at_us,id,from,to,amount,tier,after", *transfers],
            "reads": ["at_us,wallet", *(f"{at_us},{it}" for at_us, it in sorted(self.reads))],
        }
        write_folder(out, files)

    def shape(self) -> dict[str, int]:
        """The transfers a second, over the whole run and in its busiest 10 ms."""
        busiest = max(Counter(at_us // 10_000 for at_us, _ in self.transfers).values())
        return {"mean": len(self.transfers) * 10**6 // self.end_us, "busiest_10_ms": busiest * 100}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=Help)
    parser.add_argument("out", type=Path, help="a new folder for the replay")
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
    traffic = Traffic(args.rate, args.seconds, args.accounts, args.seed, args.start_at)
    traffic.write(args.out)
    print(json.dumps(traffic.shape()))


if __name__ == "__main__":
    main()
