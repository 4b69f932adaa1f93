#!/usr/bin/env python3
"""Offers five servers a load over HTTPS, through a gateway for each, and prints what it cost.

The load follows the gateways' hints, as the clients do. Every answer is checked. Cells are the
percentage on time, and the median and p99 in ms. Flags after `--` go to `tollgate bench`.
"""

import argparse
import itertools
import re
import shlex
from pathlib import Path

from climb import offer, record
from harness import REPLICAS, Table, Tollgate, arguments, free_ports, succeeds


def start_gateways(cluster: Tollgate) -> tuple[list[str], list[int]]:
    """Gives their URLs and process IDs.

    The machines of a dev cluster share one gateway. So these get a later copy of the cluster file,
    in which each machine has a port of its own for the hints to name.
    """
    data, ports = cluster.dir / "data", free_ports(REPLICAS)
    file, unused = cluster.dir / "gateways.toml", iter(ports)
    text = (data / "cluster.toml").read_text()
    text = re.sub(r"(?<=gateway_port = )\d+", lambda _: str(next(unused)), text)
    versions = "".join(f"m{number} = 1\n" for number in range(REPLICAS))
    file.write_text(text.replace("[machine_versions]\n", "") + f"[machine_versions]\n{versions}")
    command = [cluster.binary, "gateway", "--cluster", file, "--secrets", data / "secrets"]
    pids = [cluster.spawn(*command, "--machine", f"m{number}").pid for number in range(REPLICAS)]
    urls = [f"https://127.0.0.1:{port}" for port in ports]
    probe = ["curl", "--cacert", data / "secrets/ca.pem"]
    cluster.until("the gateways", lambda: all(succeeds(*probe, f"{it}/healthz") for it in urls))
    return urls, pids


def measure(args: argparse.Namespace, flags: list[str], table: Table) -> None:
    shape = ["--machines", REPLICAS, *shlex.split(args.dev)]
    with Tollgate(args, shape, is_funded=False) as cluster:
        urls, pids = start_gateways(cluster)
        for version, rate in itertools.product(args.versions, args.rates):
            args.flags = ["--via", "http", "--gateways", ",".join(urls), *flags]
            args.flags += ["--http2"] * (version == "2")
            report = offer(cluster, rate, gateways=pids)
            record(table, f"{args.tollgate}, HTTP/{version}, {rate:,}/s", report)


def main() -> None:
    parser = arguments(__doc__, seconds=6)
    parser.set_defaults(accounts=4_000_000, bursts=False)
    rates = [25_000, 50_000, 100_000]
    parser.add_argument("--rates", type=int, nargs="+", default=rates, help="transfers a second")
    parser.add_argument("--versions", nargs="+", choices=["1.1", "2"], default=["2", "1.1"])
    parser.add_argument("--dev", default="--shards 5 --rtt 2ms", help="flags for `tollgate dev`")
    parser.add_argument("--against", type=Path, help="another binary, to run in turns with")
    parser.add_argument("flags", nargs="*", help="for `tollgate bench`")
    args, table = parser.parse_args(), Table()
    binaries, flags = list(filter(None, [args.tollgate, args.against])), args.flags
    for binary in binaries * args.runs:
        args.tollgate = binary
        measure(args, flags, table)
    table.summarize("per_s", "worst_class_%", "servers_us", "gateways_us", "bench_us", "packets")


if __name__ == "__main__":
    main()
