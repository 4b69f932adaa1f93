#!/usr/bin/env python3
"""Writes a replay that becomes a cascade whenever one leader is cut from its followers.

One shard pays roots without a pause, and each is spent onward eight times, over three hops. A
leader that is cut off acknowledges for another 250 ms, so 12,000 roots a second put 3,000 at stake
with the default settings, and the cut need not be timed. Run it with `tollgate bench --replay`.
"""

import argparse
import itertools
import random
import time
import tomllib
import uuid
from pathlib import Path

# For each hop: the amount, and how often each of two payees of the hop before pays it.
HOPS = ((40, (2, 2)), (20, (2, 2)), (10, (1, 0)))
ROOT_AMOUNT = 80
OWN_FUNDS = 5


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster file")
    parser.add_argument("out", type=Path, help="a folder for the replay")
    parser.add_argument("--shard", type=int, default=1, help="whose leader will be cut off")
    parser.add_argument("--rate", type=int, default=12_000, help="roots a second")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--hop-ms", type=int, default=20, help="from a payment until it is spent")
    parser.add_argument("--isolate-at", type=float, help="on a dev cluster: cut it at this second")
    return parser.parse_args()


def plan_cut(cluster, victim):
    """The leader's machine, those to cut it from, and the shards that lose touch with it."""
    seats = [[seat["machine"] for seat in shard["seats"]] for shard in cluster["shards"]]
    leader, *followers = seats[victim]
    others = set(followers[: len(followers) // 2 + 1]) - {leader}
    apart = [number for number, shard in enumerate(seats) if others and shard[0] in others | {leader}]
    return leader, sorted(others), sorted({victim, *apart})


def key(at_us):
    """A UUIDv7, so that keys rise with time as a real client's do."""
    bits = (START_MS + at_us // 1_000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)
    return uuid.UUID(int=bits)


def trees(args, shards, elsewhere):
    """Every payment, as its time, payer, payee and amount. No wallet is in two trees."""
    rows = itertools.count(START_MS * 1_000)
    for root in range(int(args.rate * args.seconds)):
        at_us = root * 1_000_000 // args.rate
        payees = [next(rows) * shards + args.shard]
        for amount, times in ((ROOT_AMOUNT, (1,)), *HOPS):
            payers = [it for it, n in zip(payees, itertools.cycle(times)) for _ in range(n)]
            payees = [next(rows) * shards + random.choice(elsewhere) for _ in payers]
            for payer, payee in zip(payers, payees, strict=True):
                yield at_us, payer, payee, amount
            at_us += args.hop_ms * 1_000


def main():
    args = arguments()
    cluster = tomllib.loads(args.cluster.read_text())
    shards = len(cluster["shards"])
    leader, others, apart = plan_cut(cluster, args.shard)
    funding, transfers = ["wallet,amount"], ["at_us,id,from,to,amount,tier"]
    for at_us, payer, payee, amount in trees(args, shards, [*set(range(shards)) - set(apart)]):
        funding += [f"{payer},{amount}"] * (amount == ROOT_AMOUNT) + [f"{payee},{OWN_FUNDS}"]
        transfers.append(f"{at_us},{key(at_us)},{payer},{payee},{amount},instant")
    files = {"funding": funding, "transfers": transfers}
    if args.isolate_at is not None:
        cut = f"{int(args.isolate_at * 1e6)},isolate-leader,{args.shard}"
        files["faults"] = ["at_us,action,shard", cut]
    args.out.mkdir(parents=True)
    for name, lines in files.items():
        (args.out / f"{name}.csv").write_text("\n".join(lines) + "\n")
    if others:
        print(f"While it runs, cut {leader} from {', '.join(others)}.")
    print(f"Score other traffic with --apart {','.join(map(str, apart))}")


START_MS = int(time.time() * 1_000)

if __name__ == "__main__":
    main()
