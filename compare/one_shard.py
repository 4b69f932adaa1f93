#!/usr/bin/env python3
"""Builds of Tollgate in turns, on one shard of five: what it completes, and what its leader spends.

A build is a binary, and any variables for it, as in 'MIMALLOC_ALLOW_THP=1 target/release/tollgate'.
"""

import argparse
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

from harness import WARMUP_S, Result, Table, Tollgate, arguments
from usage import family_ticks

BRIEF = "--mix brief --onward 0"
SAFE, INSTANT = f"{BRIEF} --tiers 0,0,1", f"{BRIEF} --tiers 1,0,0"
READS = "--mix wallet --onward 0 --declines 0 --salaries 0 --tiers 0,0,1 --reads 20"
# The flags of each load, and its rate unless that is --overload. A case has one cluster.
CASES: dict[str, dict[str, tuple[str, int | None]]] = {
    "safe": {"safe": (SAFE, None)},
    "instant": {
        "instant": (INSTANT, 600_000),
        "one payer": (f"{INSTANT} --merchant 0 --hot-payer-rate 300000", 300_000),
    },
    "lone": {"lone transfer": (SAFE, 200), "lone read": (READS, 10)},
    "random": {"random keys": (f"{SAFE} --keys random", None)},
}
LONE_ACCOUNTS = 10_000
FILL_S = 20
SAMPLE_S = 2


def thread_times_ns(root: int) -> dict[Path, int]:
    """How long each thread has run, of all the processes that `root` has started."""
    times = {}
    for pid in family_ticks(root):
        for file in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            with contextlib.suppress(OSError):
                times[file] = int(file.read_text().split()[0])
    return times


def steal_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def sample_cores(root: int) -> Result:
    """The cores that the leader's thread uses, as the busiest, and that the hypervisor takes."""
    time.sleep(WARMUP_S + 0.5)
    before, stolen = thread_times_ns(root), steal_s()
    time.sleep(SAMPLE_S)
    most_ns = max(ns - before.get(file, ns) for file, ns in thread_times_ns(root).items())
    return {"leader": most_ns / 1e9 / SAMPLE_S, "steal": (steal_s() - stolen) / SAMPLE_S}


def offer(cluster: Tollgate, flags: str, rate: int, warmup: int, seconds: int) -> Result:
    load = ["--rate", rate, "--warmup", warmup, "--duration", seconds, *flags.split()]
    report = cluster.bench("--skip-setup", "--check-all", *load)
    assert report["violations"] == 0
    return report


def score(cluster: Tollgate, flags: str, rate: int) -> Result:
    with ThreadPoolExecutor() as pool:
        cores = pool.submit(sample_cores, cluster.dev.pid)
        report = offer(cluster, flags, rate, WARMUP_S, cluster.args.seconds)
    waits = max(report["reads"], *report["tiers"].values(), key=lambda it: int(it["count"]))
    counts = {key: sum(report[key].values()) for key in ("refusals", "downgrades")}
    figures = {"per_s": round(report["goodput"]), "p50_us": round(1000 * waits["p50_ms"])}
    return figures | {"p99_ms": waits["p99_ms"]} | counts | cores.result()


def main() -> None:
    parser = arguments(__doc__, seconds=3)
    parser.add_argument("builds", nargs="*", help="to take turns with --tollgate")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="to run")
    parser.add_argument("--history", type=int, default=100_000_000, help="of random keys")
    parser.add_argument("--overload", type=int, default=1_000_000, help="the safe rate to offer")
    args, table = parser.parse_args(), Table()
    for build in [*args.builds, str(args.tollgate)] * args.runs:
        *variables, binary = build.split()
        for case in args.cases:
            own = argparse.Namespace(**vars(args) | {"tollgate": Path(binary)})
            own.accounts = LONE_ACCOUNTS if case == "lone" else args.accounts
            environment = patch.dict(os.environ, (it.split("=") for it in variables))
            with environment, Tollgate(own) as cluster:
                for name, (flags, own_rate) in CASES[case].items():
                    rate = own_rate or args.overload
                    missing = args.history if case == "random" else 0
                    while missing > 0:
                        missing -= FILL_S * offer(cluster, flags, rate, 0, FILL_S)["goodput"]
                    table.add(f"{name}, {build}", score(cluster, flags, rate))
    table.summarize("per_s", "p50_us", "p99_ms", "refusals", "leader")


if __name__ == "__main__":
    main()
