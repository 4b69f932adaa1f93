#!/usr/bin/env python3
"""Shows what a store costs the main job, by loading three clusters in turns.

  none      It has no store, and a retention of 14 s.
  log       It has a store and no retention, so it ships its log and its books, as on most of a day.
  history   It has both, so it also stores its history every 7 s.

All three run throughout, so that a turn is short, and a crowded host disturbs them alike.
"""

import argparse
import contextlib
import shlex
import tempfile
import time

from climb import REST_S_PER_MILLION_WALLETS, scored_classes
from harness import WARMUP_S, Result, Table, Tollgate, arguments
from usage import cpu_us, stolen_s

RETENTION = ["--set", "retention_hours=0.004"]
# By then a load's last history is stored, and its other chores no longer disturb the next turn.
REST_S = 8


def turn(cluster: Tollgate, rate: int) -> Result:
    cpu, stolen, seconds = cpu_us(cluster.dev.pid), stolen_s(), cluster.args.seconds
    load = ["--rate", rate, "--duration", seconds, "--merchant-rate", min(8000, rate // 8)]
    report = cluster.bench("--skip-setup", "--keys", "uuid7", *load)
    stolen = stolen_s() - stolen
    time.sleep(REST_S)
    return {
        "worst_%": 100 * min(it["on_time"] for it in scored_classes(report).values()),
        "fast_p99_ms": report["tiers"]["fast"]["p99_ms"],
        "cpu_us": (cpu_us(cluster.dev.pid) - cpu) / rate / (WARMUP_S + seconds),
        "stolen_s": stolen,
    }


def compare(args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir=args.stores))
    key, table = ["--store-key", f"{folder}/key"], Table()
    shapes = {
        "none": RETENTION,
        "log": ["--store", f"file://{folder}/log", *key],
        "history": ["--store", f"file://{folder}/history", *key, *RETENTION],
    }
    clusters = {}
    for name, flags in shapes.items():
        cluster = Tollgate(args, shlex.split(args.dev) + flags, is_funded=False)
        clusters[name] = stack.enter_context(cluster)
        cluster.bench("--setup-only", "--keys", "uuid7")
    time.sleep(args.accounts / 1e6 * REST_S_PER_MILLION_WALLETS)
    for rate in args.rates * args.runs:
        for name, cluster in clusters.items():
            table.add(f"{name}, {rate:,}/s", turn(cluster, rate))
    table.summarize("worst_%", "fast_p99_ms", "cpu_us", "stolen_s")


def main() -> None:
    parser = arguments(__doc__, seconds=7)
    parser.set_defaults(accounts=4_000_000)
    shape = "--shards 15 --machines 5 --rtt 2ms"
    parser.add_argument("--rates", type=int, nargs="+", default=[200_000], help="of the wallet mix")
    parser.add_argument("--dev", default=shape, help="flags for `tollgate dev --secure`")
    parser.add_argument("--stores", default="/dev/shm", help="a folder that is not on that disk")
    with contextlib.ExitStack() as stack:
        compare(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
