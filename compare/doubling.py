#!/usr/bin/env python3
"""Doubles the shards of a large cluster under load, and times the pause.

Each run founds a cluster, runs `tollgate reshard` some seconds into the load, and prints:

  history_mib  The history on one server, before the load.
  command_s    How long the command took, with its preparation.
  wait_s       The longest that the payers of any shard went without an acknowledgment.
  late_s       From the first second with a p99 over 250 ms, until a second in which every class
               is 99% on time again.
  before, after
               The share that was on time in the seconds before the command, and after `late_s`.
  failed, reverted
               Transfers that were refused, shed or timed out, and those that were reverted.

It needs `populate`, as size.py does. --history first makes so many transfers. Each of the --tables
stands for 3 MB more of a replica's history.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

from harness import Result, Table, run
from size import Cluster, counter, size_arguments

STALLED_P99_MS = 250
HISTORY_RATE = 250_000
REST_S = 5


def add_tables(cluster: Cluster, count: int) -> None:
    """They are empty, and no replica reads or links them. They cost only those who list them."""
    for archive in cluster.data.glob("server/*/*/archive"):
        folder = archive / "index/settled"
        folder.mkdir(parents=True, exist_ok=True)
        for number in range(count):
            (folder / str(10**9 + number)).touch()
    subprocess.run("sync")


def double(cluster: Cluster) -> Result:
    args = cluster.args
    if lasting := args.history // HISTORY_RATE:
        cluster.bench("--rate", HISTORY_RATE, "--duration", lasting, "--warmup", 0, "--skip-setup")
        time.sleep(REST_S)
    add_tables(cluster, args.tables)
    history = sum(it.stat().st_size for it in cluster.data.glob("server/m0/*/archive/**/*"))
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.offer, args.seconds)
        time.sleep(args.after)
        began = time.monotonic()
        run(cluster.binary, "reshard", *cluster.file)
        command_s, report = time.monotonic() - began, load.result()
    seconds = report["timeline"][: args.seconds]
    if args.timeline:
        print(*(f"{it['p99_ms']:.0f}/{100 * it['on_time']:.0f}" for it in seconds))
    if args.log:
        args.log.write_text(Path(cluster.log.name).read_text())
    stalled = [it["second"] for it in seconds if it["p99_ms"] > STALLED_P99_MS] or [args.after]
    calm = [it["second"] for it in seconds[stalled[-1] + 1 :] if it["held_in_full"]]
    end = calm[0] if calm else len(seconds) - 1
    outcomes = [it["outcomes"] for it in report["timeline"]]
    return {
        "history_mib": history >> 20,
        "command_s": command_s,
        "wait_s": max(shard["longest_stall_ms"] for shard in report["shards"]) / 1000,
        "late_s": end - stalled[0],
        "before": 100 * mean(it["on_time"] for it in seconds[: args.after // 2]),
        "after": 100 * mean(it["on_time"] for it in seconds[end:]),
        "failed": sum(it["refused"] + it["shed"] + it["timed_out"] for it in outcomes),
        "reverted": report["reverts"]["count"],
        "peak_mib": counter(cluster.proc(0) / "status", "VmHWM") >> 10,
    }


def main() -> None:
    parser = size_arguments(__doc__, seconds=45)
    parser.set_defaults(accounts=40_000_000, populate=40_000_000, shards=5, rate=50_000)
    parser.set_defaults(memory="8GiB", cores=5)
    parser.add_argument("--after", type=int, default=20, help="seconds from the load's start")
    parser.add_argument("--history", type=int, default=0, help="transfers to make first")
    parser.add_argument("--tables", type=int, default=0, help="to add to each history")
    parser.add_argument("--log", type=Path, help="keep the servers' output here")
    args, table = parser.parse_args(), Table()
    for _ in range(args.runs):
        with Cluster(args) as cluster:
            cluster.found()
            table.add("doubling", double(cluster))


if __name__ == "__main__":
    main()
