#!/usr/bin/env python3
"""Offers a fresh cluster one rate after another, and prints the highest that it held.

A rate is held if every tier, the reads, the declines and the dependent spends are each 99% on time,
at that rate and at all below it. Every answer is checked, and a wrong one stops the script.
Flags after `--` go to `tollgate bench`, as in `-- --mix national --merchant-rate 8000`.
"""

import argparse
import contextlib
import json
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bursts import SHAPES
from harness import WARMUP_S, Result, Table, Tollgate, arguments, words
from usage import TimeSpent, Usage

# Funding millions of wallets is followed by snapshots, which are no part of the load.
REST_S_PER_MILLION_WALLETS = 3
REST_BETWEEN_RATES_S = 2
END_MARGIN_S = 1
# That is 36 s, so a run of 40 s stores its history twice, and forgets.
RETENTION_HOURS = 0.01


def traffic_flags(cluster: Tollgate, rate: int) -> list[object]:
    args = cluster.args
    if not args.bursts:
        return ["--wallets", args.accounts, "--rate", rate, "--duration", args.seconds]
    folder = cluster.dir / "replay"
    shutil.rmtree(folder, ignore_errors=True)
    seconds, seed = WARMUP_S + args.seconds, rate + args.seed
    SHAPES[args.bursts](rate, seconds, args.accounts, seed, int(time.time())).write(folder)
    return ["--replay", folder]


def offer(cluster: Tollgate, rate: int, **others: list[int]) -> Result:
    """Runs `tollgate bench`, and adds to its report what a transfer cost while the load lasted."""
    flags = [*traffic_flags(cluster, rate), *cluster.args.flags]
    opened = cluster.report(*flags, "--setup-only")["opened"]
    time.sleep(max(REST_BETWEEN_RATES_S, opened / 1e6 * REST_S_PER_MILLION_WALLETS))
    command = [cluster.load, "bench", "--json", "--skip-setup", "--warmup", WARMUP_S, *flags]
    # Progress and the report come through one pipe, and the first line marks the start of the load.
    with subprocess.Popen(
        words(command), env=cluster.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as bench:
        assert bench.stdout
        said = bench.stdout.readline()
        time.sleep(WARMUP_S)
        processes = {"servers": [cluster.dev.pid], "bench": [bench.pid], **others}
        usage, spent = Usage(**processes), TimeSpent(cluster.dir, **processes)
        # It ends early, since the threads of the load end with the load.
        time.sleep(max(cluster.args.seconds - END_MARGIN_S, END_MARGIN_S))
        costs, where = usage.for_each_transfer(rate), spent.describe()
        said += bench.stdout.read()
    if bench.returncode != 0:
        sys.exit(f"{said}\nfailed: {shlex.join(words(command))}")
    report: Result = json.loads(said.splitlines()[-1])
    return report | {"costs": costs, "time_spent": where}


def scored_classes(report: Result) -> dict[str, Result]:
    dependent = {f"dependent {tier}": figures for tier, figures in report["dependent"].items()}
    classes = report["tiers"] | {name: report[name] for name in ("reads", "declines")} | dependent
    if report["mix"] == "market":
        classes["holds"] = report["holds"]
    return {name: figures for name, figures in classes.items() if figures["count"]}


def record(table: Table, row: str, report: Result) -> None:
    """Prints a run, each class's percentage on time with its p50/p99 in ms, and the time spent."""
    classes = scored_classes(report)
    worst = 100 * min(figures["on_time"] for figures in classes.values())
    figures = {"held": report["held_in_full"], "per_s": round(report["goodput"])}
    table.add(row, figures | {"worst_class_%": worst} | report["costs"])
    cells = (
        f"{name} {100 * it['on_time']:.1f} {it['p50_ms']:.1f}/{it['p99_ms']:.1f}"
        for name, it in classes.items()
    )
    print("   ", ", ".join(cells))
    print("    cores:", report["time_spent"], flush=True)


@contextlib.contextmanager
def fresh_cluster(args: argparse.Namespace) -> Iterator[Tollgate]:
    """With `--store`, it has an empty, encrypted store that lasts as long as it does."""
    with contextlib.ExitStack() as stack:
        shape = shlex.split(args.dev)
        if args.store:
            folder = stack.enter_context(tempfile.TemporaryDirectory(dir=args.store))
            shape += ["--store", f"file://{folder}/store", "--store-key", f"{folder}/key"]
            shape += ["--set", f"retention_hours={RETENTION_HOURS}"]
        yield stack.enter_context(Tollgate(args, shape, is_funded=False))


def climb(args: argparse.Namespace, side: str, table: Table) -> int:
    missed = []
    with fresh_cluster(args) as cluster:
        for rate in sorted(args.rates):
            report = offer(cluster, rate)
            record(table, f"{side}, {rate:,}/s", report)
            if not report["held_in_full"]:
                missed.append(rate)
    return max((rate for rate in args.rates if not missed or rate < missed[0]), default=0)


def main() -> None:
    parser = arguments(__doc__, seconds=8)
    parser.set_defaults(accounts=4_000_000)
    rates = [10_000, 25_000, 50_000, 100_000, 200_000]
    shape = "--shards 64 --machines 5 --rtt 2ms"
    parser.add_argument("--rates", type=int, nargs="+", default=rates, help="transfers a second")
    parser.add_argument("--dev", default=shape, help="flags for `tollgate dev --secure`")
    parser.add_argument(
        "--bursts", nargs="?", choices=SHAPES, const="spikes", help="replay this from bursts.py"
    )
    parser.add_argument("--seed", type=int, default=0, help="another draws other bursts")
    parser.add_argument("--against", type=Path, help="another binary, to run in turns with")
    parser.add_argument(
        "--store",
        type=lambda folder: Path(folder).resolve(),
        help="keep a store in this folder, with a retention of 36 s; needs `-- --keys uuid7`",
    )
    parser.add_argument("flags", nargs="*", help="for `tollgate bench`")
    args, table = parser.parse_args(), Table()
    sides = {"this build": args.tollgate} | ({"the other": args.against} if args.against else {})
    held: dict[str, list[int]] = {side: [] for side in sides}
    for _ in range(args.runs):
        for side, binary in sides.items():
            args.tollgate = binary
            held[side].append(climb(args, side, table))
    table.summarize("per_s", "worst_class_%", "servers_us", "bench_us", "packets")
    for side, rates in held.items():
        print(f"{side} held", ", ".join(f"{rate:,}/s" for rate in rates))


if __name__ == "__main__":
    main()
