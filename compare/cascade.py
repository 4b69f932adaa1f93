#!/usr/bin/env python3
"""Writes a replay that becomes a cascade whenever one leader is cut from its followers.

One shard pays roots without a pause, and each is spent onward eight times, over three hops. Every
spend waits until its funding has been acknowledged. A leader that is cut off acknowledges for
another 250 ms, so 12,000 roots a second put 3,000 at stake with the default settings, and the cut
may come at any moment. Run it with `tollgate bench --replay`, in an odd number of parts.
"""

import itertools

from replays import Replay, arguments

# For each hop: the amount, and how often each of two payees of the hop before pays it.
HOPS = ((40, (2, 2)), (20, (2, 2)), (10, (1, 0)))
ROOT_AMOUNT = 80
OWN_FUNDS = 5


def plant_tree(replay: Replay, at_us: int, in_reach: list[int], healthy: list[int]) -> None:
    """One root and its dependents. No wallet is in two trees, so each part can check its own."""

    def pay(payer: int, shards: list[int], amount: int, after: str = "") -> tuple[int, str]:
        payee = replay.wallet(replay.random.choice(shards), OWN_FUNDS)
        return payee, replay.pay(at_us, payer, payee, amount, after)

    paid = [pay(replay.wallet(replay.cut.victim, ROOT_AMOUNT), in_reach, ROOT_AMOUNT)]
    for amount, times in HOPS:
        spends = [it for it, count in zip(paid, itertools.cycle(times)) for _ in range(count)]
        paid = [pay(payer, healthy, amount, funding) for payer, funding in spends]


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--rate", type=int, default=14_000, help="roots a second")
    args = parser.parse_args()
    replay = Replay(args)
    in_reach, healthy = replay.cut.in_reach(), replay.cut.healthy()
    for root in range(int(args.rate * args.seconds)):
        plant_tree(replay, root * 1_000_000 // args.rate, in_reach, healthy)
        # A part takes the trees whose root's wallet has its remainder. A tree uses ten rows, so
        # one more keeps the roots of five parts from all falling to the same one.
        next(replay.rows)
    replay.write()


if __name__ == "__main__":
    main()
