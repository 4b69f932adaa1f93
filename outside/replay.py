#!/usr/bin/env python3
"""Writes one of the drills' three failures, at full size, as a folder for `tollgate bench --replay`.

A drill is judged by the project's own checker. Any other recorder can be given such a folder.
This prints the flags that `tollgate dev` needs for it.
"""

import argparse
import itertools
import random
from collections.abc import Iterator
from pathlib import Path

TIERS = ["instant", "fast", "safe"]
VICTIM, FUNDS = 1, 10**9


class Replay:
    def __init__(self, shards: int, seed: int) -> None:
        self.shards, self.rng, self.numbers = shards, random.Random(seed), itertools.count(1)
        self.others = [shard for shard in range(shards) if shard != VICTIM]
        self.tables = {
            "funding": ["wallet,amount"],
            "transfers": ["at_us,id,from,to,amount,tier,after"],
            "faults": ["at_us,action,shard"],
        }

    def wallet(self, shard: int | None = None, funds: int = 0) -> int:
        wallet = next(self.numbers) * self.shards + (self.rng.choice(self.others) if shard is None else shard)
        self.tables["funding"].append(f"{wallet},{funds}")
        return wallet

    def pay(self, at_s: float, payer: int, payee: int, amount: int, tier: str = "", after: str = "") -> str:
        key, tier = f"k{next(self.numbers)}", tier or self.rng.choice(TIERS)
        self.tables["transfers"].append(f"{int(at_s * 1e6)},{key},{payer},{payee},{amount},{tier},{after}")
        return f"{payer}:{key}"

    def fault(self, at_s: float, action: str, shard: int = VICTIM) -> None:
        self.tables["faults"].append(f"{int(at_s * 1e6)},{action},{shard}")

    def moments(self, rate: int, from_s: float, to_s: float) -> Iterator[float]:
        return (self.rng.uniform(from_s, to_s) for _ in range(int(rate * (to_s - from_s))))


def cascade(it: Replay) -> list[str]:
    """A leader that is cut off acknowledges 3,000 payments, and 21,000 more spend those."""
    payers, bystanders = ([it.wallet(shard, FUNDS) for _ in range(500)] for shard in (VICTIM, None))
    for at_s in it.moments(1_000, 0, 30):
        it.pay(at_s, *it.rng.sample(bystanders, 2), 1)

    def spend(at_s: float, payer: int, amount: int, ways: list[int], after: str) -> None:
        for _ in range(ways[0] if ways else 0):
            sent = it.pay(at_s, payer, payee := it.wallet(), amount // ways[0], "instant", after)
            spend(at_s + 0.3, payee, amount // ways[0], ways[1:], sent)

    it.fault(2, "isolate-leader")
    for at_s in it.moments(600, 2.5, 7.5):
        spend(at_s, it.rng.choice(payers), 40, [1, 1, 2, 2], "")
    it.fault(10, "kill-leader")
    # Escrow is timed from the healing, so that comes after the long election timeout.
    it.fault(25, "heal")
    return ["election_timeout_ms=12000", "caps.age_ms=120000", "pending_timeout_ms=120000"]


def hot_merchant(it: Replay) -> list[str]:
    """One wallet takes 8,000 payments a second while its shard fails in three ways."""
    merchant, customers = it.wallet(VICTIM), [it.wallet(None, FUNDS) for _ in range(5_000)]
    for at_s in it.moments(8_000, 0, 44):
        it.pay(at_s, it.rng.choice(customers), merchant, it.rng.randint(1, 20))
    for from_s, to_s, action in [(2, 3.5, "kill-leader"), (6, 7.5, "pause-leader"), (10, 40, "lose-majority")]:
        it.fault(from_s, action)
        it.fault(to_s, "heal")
    return []


def exposure(it: Replay) -> list[str]:
    """Seven shards in turn get 10,000 large instant payments a second. Six have slow disks, and the last is cut off."""
    payees = [it.wallet(shard) for shard in (0, None) for _ in range(100)]
    for turn, source in enumerate(range(VICTIM + 6, VICTIM - 1, -1)):
        payers, from_s = [it.wallet(source, FUNDS) for _ in range(200)], 1 + 3 * turn
        for at_s in it.moments(10_000, from_s, from_s + 1):
            it.pay(at_s, it.rng.choice(payers), it.rng.choice(payees), it.rng.randint(900, 1_000), "instant")
        if source == VICTIM:
            it.fault(from_s + 0.3, "isolate-leader")
            it.fault(from_s + 0.55, "kill-leader")
        else:
            it.fault(from_s - 0.2, "slow-disk", source)
        it.fault(from_s + 1.5, "heal", source)
    return []


def main() -> None:
    failures = {"cascade": cascade, "hot-merchant": hot_merchant, "exposure": exposure}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("failure", choices=failures)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    replay = Replay(64, options.seed)
    settings = failures[options.failure](replay)
    options.out.mkdir(parents=True)
    for name, (header, *rows) in replay.tables.items():
        rows.sort(key=lambda row: int(row.partition(",")[0]))
        (options.out / f"{name}.csv").write_text("\n".join([header, *rows, ""]))
    print(f"--shards={replay.shards}", *(f"--set={setting}" for setting in settings))


if __name__ == "__main__":
    main()
