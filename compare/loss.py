#!/usr/bin/env python3
"""Offers five servers a load over a network that delays and loses real packets. Needs root.

The machines and a client are network namespaces, joined by `lossy_network.rs`, so TCP itself sees
the round trip. Every answer is checked. Cells are the percentage on time, and the p99 in ms.
"""

import argparse
import json
import os
import shlex
import subprocess
import time
from pathlib import Path

from climb import scored_classes
from harness import HERE, REPLICAS, WARMUP_S, Stage, arguments, credentials, run, succeeds, words

CLIENT = REPLICAS
# Each host is a region of its own.
APART = "abcdef"
# From this round trip on, the budgets are those between regions.
FAR_MS = 20


def address(host: int) -> str:
    return f"198.18.0.{host + 1}"


def namespace(host: int) -> str:
    return f"tg{os.getpid()}-{host}"


class Network(Stage):
    def __init__(self, parent: str, regions: str = APART) -> None:
        """`regions` has a letter for each host, of which the client is the last."""
        super().__init__(parent)
        self.regions, self.hosts = regions, range(len(regions))

    def pinned(self, place: int) -> list[str]:
        """Each host has an eighth of the cores, and the network, after them, has the rest."""
        cores = sorted(os.sched_getaffinity(0))
        each = len(cores) // 8
        own = cores[place * each :][: each if place in self.hosts else None]
        return ["taskset", "-c", ",".join(words(own or cores))]

    def on(self, host: int) -> list[str]:
        return [*self.pinned(host), "ip", "netns", "exec", namespace(host)]

    def wire(self, round_trip_ms: float) -> None:
        program = self.dir / "lossy_network"
        run("rustc", "-O", "--edition=2024", "-o", program, HERE / "lossy_network.rs")
        flags = [f"tg{os.getpid()}-", self.regions, round(round_trip_ms * 500)]
        # A thread of the network that waited for a core would hold up packets for a tick or more.
        command = words([*self.pinned(len(self.hosts)), "chrt", "--fifo", 10, program, *flags])
        carrier = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.enter_context(carrier)
        assert carrier.stdin and carrier.stdout and carrier.stdout.readline()
        self.orders = carrier.stdin
        for host in self.hosts:
            name = namespace(host)
            run("ip", "netns", "add", name)
            self.callback(run, "ip", "netns", "delete", name)
            run("ip", "link", "set", name, "netns", name)
            setup = f"""link set lo up
                link set {name} up txqueuelen 10000
                address add {address(host)}/24 dev {name}"""
            run(*self.on(host), "ip", "-batch", "-", input=setup)

    def lose(self, percent: float, cut_off: str = "") -> None:
        print(percent / 100, cut_off, file=self.orders, flush=True)

    def packets(self) -> int:
        counter = "/sys/class/net/{}/statistics/tx_packets"
        return sum(
            int(run(*self.on(it), "cat", counter.format(namespace(it)))) for it in self.hosts
        )


def measure(args: argparse.Namespace, binary: Path, network: Network) -> None:
    network.wire(args.rtt)
    file, machines = ["--cluster", network.dir / "cluster.toml"], map(address, range(REPLICAS))
    run(binary, "init", *machines, "--shards", args.shards, "--out", network.dir)
    for host in range(REPLICAS):
        up = ["up", *file, "--machine", address(host), "--dir", f"host{host}", "--found"]
        network.spawn(*network.on(host), binary, *up)
    env = credentials(network.dir / "secrets")
    status = [*network.on(CLIENT), binary, "status", "--check", *file]
    network.until("the cluster", lambda: succeeds(*status, env=env))
    bench = [
        *network.on(CLIENT),
        binary,
        "bench",
        *file,
        "--json",
        "-q",
        "--wallets",
        args.accounts,
    ]
    bench += ["--rate", args.rate, *(["--network", "far"] if args.rtt >= FAR_MS else [])]
    run(*bench, "--setup-only", env=env)
    time.sleep(2)
    for load in args.loads:
        percent, *flags = shlex.split(load)
        network.lose(float(percent))
        before, times = network.packets(), ["--warmup", args.warmup, "--duration", args.seconds]
        report = json.loads(run(*bench, "--skip-setup", *times, *flags, env=env))
        packets = (network.packets() - before) / (report["offered"] + report["warmup_excluded"])
        cells = (
            f"{name} {100 * it['on_time']:.1f}/{it['p99_ms']:.0f}"
            for name, it in scored_classes(report).items()
        )
        verdict = "held" if report["held_in_full"] else "missed"
        print(f"{load}: {verdict}, {', '.join(cells)}, packets {packets:.1f}", flush=True)


def main() -> None:
    parser = arguments(__doc__, seconds=8)
    parser.add_argument("--rtt", type=float, default=2, help="the round trip, in ms")
    parser.add_argument("--shards", type=int, default=10, help="of five replicas")
    parser.add_argument("--rate", type=int, default=50_000, help="transfers a second")
    parser.add_argument("--warmup", type=int, default=WARMUP_S + 1, help="seconds")
    parser.add_argument("--against", type=Path, help="another binary, to run in turns with")
    loads = "each a percentage of packets to lose, and then any flags for `tollgate bench`"
    parser.add_argument("loads", nargs="*", default=["0", "1"], help=loads)
    args = parser.parse_args()
    for _ in range(args.runs):
        for binary in filter(None, [args.tollgate, args.against]):
            print(binary)
            with Network(args.dir) as network:
                measure(args, binary.resolve(), network)


if __name__ == "__main__":
    main()
