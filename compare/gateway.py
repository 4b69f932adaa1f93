#!/usr/bin/env python3
"""What a gateway serves on each core, and what it adds to a payment's wait.

Each run has a new cluster of four shards of one replica, with TLS and tokens, so that the gateway
is the bottleneck. The gateway has the first of this process's cores to itself. Every answer and
every balance is checked. The builds take turns.
"""

import argparse
import itertools
import json
import os
from pathlib import Path

from harness import Result, Stage, Table, arguments, credentials, driver, free_ports, run, succeeds

# The load for each thread of the driver.
LOADS = {
    "http1": ["--connections", "128"],
    "http2": ["--connections", "4", "--streams", "64"],
    "batch": ["--connections", "4", "--batch", "1000"],
    "batch10": ["--connections", "64", "--batch", "10"],
    "batch10000": ["--connections", "1", "--batch", "10000"],
}
# The flags of `bare_http`, and its load.
ROOFLINES = {"tls": (["--unparsed"], "http1"), "hyper1": ([], "http1"), "hyper2": ([], "http2")}
# The flags of `tollgate bench`.
WAITS = {
    "wait-native": [],
    "wait-http1": ["--via", "http"],
    "wait-http2": ["--via", "http", "--http2"],
}


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def measure(args: argparse.Namespace, build: Path, case: str, threads: int) -> Result:
    cores = sorted(os.sched_getaffinity(0))
    own, others = on(cores[:threads]), on(cores[threads:])
    with Stage(args.dir) as stage:
        data, address = stage.dir / "data", f"127.0.0.1:{free_ports(1)[0]}"
        secrets, url = data / "secrets", f"https://{address}"
        shape = ["--shards", 4, "--replicas", 1, "--machines", args.machines, "--secure"]
        stage.spawn(*others, build, "dev", *shape, "--dir", data, "--port", 0)
        stage.until("the cluster", lambda: "Ready at" in Path(stage.log.name).read_text())

        flags, load = ROOFLINES.get(case, ([], case))
        server: list[object] = [args.bare_http, *flags]
        if case not in ROOFLINES:
            server = [build, "gateway", "--machine", "m0"]
            server += ["--cluster", data / "cluster.toml"]
        server += ["--threads", threads, "--secrets", secrets, "--listen", address]
        pid = stage.spawn(*own, *server).pid
        probe = ["curl", "--http1.1", "--cacert", secrets / "ca.pem", f"{url}/healthz"]
        stage.until("the gateway", lambda: succeeds(*probe))

        if case in WAITS:
            bench = [build, "bench", "--json", "--quiet", "--mix", "brief", "--url", url]
            bench += ["--rate", args.rate, "--duration", args.seconds, "--wallets", args.accounts]
            report = json.loads(run(*others, *bench, *WAITS[case], env=credentials(secrets)))
            waits = {key: report["tiers"]["instant"][key] for key in ("p50_ms", "p99_ms")}
            return {"per_s": report["goodput"], **waits}
        command = [args.load, "--url", url, "--secrets", secrets, "--pid", pid, *LOADS[load]]
        command += ["--accounts", args.accounts, "--seconds", args.seconds, "--warmup", 1]
        command += ["--threads", 2 * threads, *["--bare"] * (case in ROOFLINES)]
        result: Result = json.loads(run(*others, *command))
        return result


def main() -> None:
    parser = arguments(__doc__, seconds=5)
    parser.set_defaults(accounts=20_000, dir="/dev/shm")
    cases = [*LOADS, *ROOFLINES, *WAITS]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, help="what to run")
    parser.add_argument("--threads", nargs="+", type=int, default=[1], help="of the gateway")
    parser.add_argument("--beside", nargs="+", type=Path, default=[], help="other builds' binaries")
    parser.add_argument("--machines", type=int, default=4, help="servers for the four shards")
    parser.add_argument("--rate", type=int, default=10_000, help="at which waits are timed")
    args = parser.parse_args()
    args.load, args.bare_http = driver("gateway"), driver("bare_http")
    rates, waits = Table(), Table()
    for _, case, threads in itertools.product(range(args.runs), args.cases, args.threads):
        for build in [args.tollgate] if case in ROOFLINES else [*args.beside, args.tollgate]:
            table = waits if case in WAITS else rates
            result = measure(args, build.resolve(), case, threads)
            table.add(f"{case}, {threads}, {build.name}", result)
    rates.summarize("per_s", "cpu_us", "cores")
    waits.summarize("p50_ms", "p99_ms")


if __name__ == "__main__":
    main()
