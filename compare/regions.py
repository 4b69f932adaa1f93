#!/usr/bin/env python3
"""Runs six servers whose shards have homes in three regions, and then loses a region. Needs root.

The network is that of `loss.py`, so it delays real packets. The client is near to every region,
which stands for a backend that sends each payment from its payer's home. Every answer is checked,
and so is the whole history of the loads in which a region is cut off and comes back.
"""

import argparse
import json
import shlex
import subprocess
import time

from climb import scored_classes
from harness import Result, arguments, credentials, run, succeeds, words
from loss import Network, address

HOMES = ["a", "b", "c"]
# The region of each server, and then the client's, which is near to all.
REGIONS = "aabbcc*"
CLIENT = len(REGIONS) - 1
# Two loads, in which the network changes: the region that is then cut off, and the load's seconds.
CHANGES = [("a region lost", "a", 5), ("its return", "", 14)]
SETUP_S, CHANGE_AT_S = 6, 2


def summary(report: Result) -> str:
    """Each class's median and p99 in ms, and all that went wrong."""
    funded = {f"instant {name}": it for name, it in report["instant_funded"].items()}
    classes = (funded | scored_classes(report)).items()
    cells = ", ".join(f"{name} {it['p50_ms']:.1f}/{it['p99_ms']:.1f}" for name, it in classes)
    mishaps = {name: report[name] for name in ("downgrades", "refusals", "violations")}
    mishaps |= {"reverts": report["reverts"]["count"], "timed out": report["outcomes"]["timed_out"]}
    return f"{cells}; { {name: it for name, it in mishaps.items() if it} }"


def measure(args: argparse.Namespace, network: Network) -> None:
    binary, file = args.tollgate.resolve(), ["--cluster", network.dir / "cluster.toml"]
    network.wire(args.rtt)
    machines = [f"{address(host)}@{REGIONS[host]}" for host in range(CLIENT)]
    shape = ["--shards", args.shards, "--homes", ",".join(HOMES)]
    run(binary, "init", *machines, *shape, "--out", network.dir)
    for host in range(CLIENT):
        up = ["up", *file, "--machine", address(host), "--dir", f"host{host}", "--found"]
        network.spawn(*network.on(host), binary, *up)
    env, client = credentials(network.dir / "secrets"), [*network.on(CLIENT), binary]

    def is_at_home() -> bool:
        status = json.loads(run(*client, "status", "--json", *file, env=env))
        return not any(shard["away"] for shard in status["shards"])

    network.until("the cluster", lambda: succeeds(*client, "status", "--check", *file, env=env))
    network.until("the leaders to be at home", is_at_home)
    bench = [*client, "bench", *file, "--json", "-q", "--wallets", args.accounts]
    bench += ["--rate", args.rate, "--network", "far"]
    run(*bench, "--setup-only", env=env)
    time.sleep(2)
    for steady in args.loads:
        percent, *more = shlex.split(steady)
        network.lose(float(percent))
        report = json.loads(run(*bench, "--skip-setup", "--duration", args.seconds, *more, env=env))
        print(f"{steady}: {summary(report)}", flush=True)

    # A history begins with its own wallets.
    for turn, (name, cut_off, seconds) in enumerate(CHANGES, start=2):
        history, start = network.dir / "history", time.time() + SETUP_S
        flags = ["--first-wallet", turn * 10**9, "--history", history, "--start-at", start]
        command = words([*bench, *flags, "--warmup", 0, "--duration", seconds])
        with subprocess.Popen(command, env=env, stdout=subprocess.PIPE) as load:
            time.sleep(start + CHANGE_AT_S - time.time())
            network.lose(0, cut_off)
            if not cut_off:
                network.until("the leaders to go home", is_at_home)
                print(f"at home after {time.time() - start - CHANGE_AT_S:.1f} s")
            report = json.loads(load.communicate()[0])
        assert load.returncode == 0, report["violation_examples"]
        run(binary, "check", history)
        history.unlink()
        stall = max(shard["longest_stall_ms"] for shard in report["shards"])
        print(f"{name}: longest stall {stall:.0f} ms; {summary(report)}", flush=True)


def main() -> None:
    parser = arguments(__doc__, seconds=6)
    parser.add_argument("--rtt", type=float, default=30, help="between regions, in ms")
    parser.add_argument("--shards", type=int, default=12, help="of five replicas")
    parser.add_argument("--rate", type=int, default=50_000, help="transfers a second")
    loads = "each a percentage of packets to lose between regions, and then any flags for `bench`"
    parser.add_argument("loads", nargs="*", default=["0", "0 --onward 0", "0.1"], help=loads)
    args = parser.parse_args()
    for _ in range(args.runs):
        with Network(args.dir, REGIONS) as network:
            measure(args, network)


if __name__ == "__main__":
    main()
