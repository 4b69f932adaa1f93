#!/usr/bin/env python3
"""Writes a replay that runs into the caps whenever commits stall.

Every shard sends instant payments near the cap on amounts to one destination. One shard, the
victim, sends many more, and keeps most of them at home. When its leader is cut from its followers,
it reaches `caps.total` before `caps.age_ms`. If the other shards' disks are slowed too, they use up
their allowances at the destination. Run it with `tollgate bench --replay`, in an odd number
of parts.
"""

from replays import Replay, arguments

PAYERS_PER_SHARD = 100
FUNDS = 1_000_000_000
VICTIM_SHARE_AWAY = 0.3


def demand(replay: Replay, shard: int, destination: int, rate: int, share_away: float) -> None:
    """One shard's payments. No two payers share a payee, so each part can check its own."""
    cap, draws = replay.status["caps"]["amount"], replay.random
    payers = [replay.wallet(shard, FUNDS) for _ in range(PAYERS_PER_SHARD)]
    payees = {it: (replay.wallet(shard, 0), replay.wallet(destination, 0)) for it in payers}
    for _ in range(int(rate * replay.args.seconds)):
        at_us, payer = draws.randrange(int(replay.args.seconds * 1e6)), draws.choice(payers)
        payee = payees[payer][draws.random() < share_away]
        # A few are above the cap.
        replay.pay(at_us, payer, payee, draws.randint(cap // 2 + 1, cap + cap // 50 + 1))


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--rate", type=int, default=10_000, help="the victim's payments a second")
    parser.add_argument("--others-rate", type=int, default=500, help="each other shard's")
    args = parser.parse_args()
    replay = Replay(args)
    victim, destination = replay.cut.victim, replay.cut.in_reach()[-1]
    demand(replay, victim, destination, args.rate, VICTIM_SHARE_AWAY)
    for shard in range(len(replay.status["shards"])):
        if shard not in (victim, destination):
            demand(replay, shard, destination, args.others_rate, 1)
    replay.write(destination=destination)


if __name__ == "__main__":
    main()
