#!/usr/bin/env python3
"""Finds the rate that 5 shards hold on five machines, and again once they are 20 on ten.

A machine is a `tollgate up` with TLS, an address on loopback and --cores of its own. The load has
the other cores, and goes on during `reshard` and `expand`. Every answer is checked. A rate is held
if every class is 99% on time, at that rate and at all below it. The machines share one disk.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from climb import REST_BETWEEN_RATES_S, scored_classes
from harness import Result, Stage, Table, arguments, credentials, run, succeeds, words

MACHINES = [f"m{number}" for number in range(10)]
# Leaders go back to their machines a few seconds after a move.
SETTLING_S = 15
GROWING_S = 30


def spec(name: str) -> str:
    return f"{name}=127.58.0.{1 + MACHINES.index(name)}:17400"


class Site(Stage):
    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args.dir)
        self.args, self.binary = args, args.tollgate.resolve()
        self.cores = sorted(os.sched_getaffinity(0))

    def found(self) -> None:
        shape = ["--shards", 5, "--base-port", 17401, *map(spec, MACHINES[:5])]
        # At the default pace, moving the history of the first climb takes many minutes.
        run(self.binary, "init", *shape, "--set=copy_mib_per_s=256", cwd=self.dir)
        self.env = credentials(self.dir / "secrets")
        self.env["TOLLGATE_CLUSTER"] = str(self.dir / "cluster.toml")
        for name in MACHINES[:5]:
            self.up(name, "--found")
        self.until("health", lambda: succeeds(self.binary, "status", "--check", env=self.env))

    def up(self, name: str, *flags: str) -> None:
        own = self.cores[MACHINES.index(name) * self.args.cores :][: self.args.cores] or self.cores
        command = [self.binary, "up", "--machine", name, "--dir", name, *flags]
        self.spawn("taskset", "-c", ",".join(words(own)), *command)

    def bench(self, *flags: object) -> Result:
        spare = ",".join(words(self.cores[len(MACHINES) * self.args.cores :] or self.cores))
        flags += ("--json", "-q", "--wallets", self.args.accounts, *self.args.flags)
        report = run("taskset", "-c", spare, self.binary, "bench", *flags, env=self.env)
        return dict(json.loads(report))

    def offer(self, rate: int, seconds: int) -> Result:
        return self.bench("--skip-setup", "--rate", rate, "--duration", seconds)

    def climb(self, side: str, table: Table) -> int:
        """It stops once two rates in a row are missed, and counts up to the first miss."""
        self.bench("--setup-only", "--rate", max(self.args.rates), "--duration", GROWING_S)
        time.sleep(SETTLING_S)
        are_held: list[bool] = []
        for rate in sorted(self.args.rates):
            report = self.offer(rate, self.args.seconds)
            worst = 100 * min(it["on_time"] for it in scored_classes(report).values())
            table.add(f"{side}, {rate:,}/s", {"held": report["held_in_full"], "worst_%": worst})
            are_held.append(report["held_in_full"])
            if are_held[-2:] == [False, False]:
                break
            time.sleep(REST_BETWEEN_RATES_S)
        return int([0, *sorted(self.args.rates)][[*are_held, False].index(False)])

    def grow(self) -> Result:
        with ThreadPoolExecutor() as pool:
            load, began = pool.submit(self.offer, min(self.args.rates), GROWING_S), time.monotonic()
            time.sleep(3)
            run(self.binary, "reshard", "--shards", 20, env=self.env)
            expand = self.spawn(self.binary, "expand", *map(spec, MACHINES[5:]), env=self.env)
            self.until("expand", lambda: "up --machine m9" in Path(self.log.name).read_text())
            for name in MACHINES[5:]:
                self.up(name)
            assert expand.wait() == 0, Path(self.log.name).read_text()[-2000:]
            took, report = time.monotonic() - began - 3, load.result()
        outcomes = [it["outcomes"] for it in report["timeline"]]
        return {
            "growing_s": took,
            "wait_s": max(shard["longest_stall_ms"] for shard in report["shards"]) / 1000,
            "failed": sum(it["refused"] + it["shed"] + it["timed_out"] for it in outcomes),
            "reverted": report["reverts"]["count"],
        }


def main() -> None:
    parser = arguments(__doc__, seconds=6)
    rates = [25_000, 50_000, 75_000, 100_000, 125_000, 150_000, 200_000, 250_000, 300_000]
    parser.add_argument("--rates", type=int, nargs="+", default=rates, help="transfers a second")
    parser.add_argument("--cores", type=int, default=2, help="of each machine")
    parser.add_argument("flags", nargs="*", help="for `tollgate bench`")
    args, table = parser.parse_args(), Table()
    for _ in range(args.runs):
        with Site(args) as site:
            site.found()
            before, growth = site.climb("5 on five", table), site.grow()
            after = site.climb("20 on ten", table)
            table.add("growth", {"held_before": before, "held_after": after} | growth)


if __name__ == "__main__":
    main()
