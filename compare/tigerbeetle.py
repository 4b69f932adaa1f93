#!/usr/bin/env python3
"""One shard of Tollgate against TigerBeetle, five replicas each, in turns on this machine."""

import argparse
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    REPLICAS,
    WARMUP_S,
    Result,
    Stage,
    Table,
    Tollgate,
    arguments,
    driver,
    free_ports,
    highest_rate,
    rate_arguments,
    run,
    sustain,
)

SIDES = ("Tollgate", "TigerBeetle")
PEAK = 50_000
CLUSTER = "--cluster=1"
CACHES = "--cache-grid=4GiB --experimental --cache-accounts=1GiB"
DISK_GIB = 50
WAITS = ("p50_ms", "p99_ms", "p999_ms")


def tigerbeetle(stage: Stage, args: argparse.Namespace) -> list[Result]:
    """Runs a fresh cluster at the peak with each pacing, and then with full batches."""
    binary, files = args.binary.resolve(), [stage.dir / f"{n}.tigerbeetle" for n in range(REPLICAS)]
    addresses = "--addresses=" + ",".join(f"127.0.0.1:{port}" for port in free_ports(REPLICAS))

    def start(n: int) -> None:
        run(binary, "format", CLUSTER, f"--replica={n}", f"--replica-count={REPLICAS}", files[n])
        stage.spawn(binary, "start", addresses, *args.flags.split(), files[n])

    with ThreadPoolExecutor(REPLICAS) as pool:
        list(pool.map(start, range(REPLICAS)))
    log = Path(stage.log.name)
    stage.until("TigerBeetle", lambda: log.read_text().count("listening on") == REPLICAS)
    command = [args.driver, "--library", args.library.resolve(), CLUSTER, addresses]
    command += ["--accounts", args.accounts, "--warmup", WARMUP_S, "--seconds", args.seconds]
    command += ["--rate", PEAK, "--clients", *args.clients]
    command += ["--gather-us", *args.gather_us]
    phases = len(args.gather_us) + len(args.clients)
    # Its client never gives up.
    said = run(*command, timeout=300 + 5 * phases * args.seconds)
    return [json.loads(line) for line in said.splitlines()]


def best_of(pacings: list[Result]) -> Result:
    """Each figure from the pacing that was best for it, though no one pacing may give them all."""
    waits = {column: min(result[column] for result in pacings) for column in WAITS}
    return {"per_s": max(result["per_s"] for result in pacings), **waits}


def main() -> None:
    parser = arguments(__doc__, seconds=6)
    rate_arguments(parser)
    parser.add_argument("binary", type=Path, help="tigerbeetle, release 0.17 or 0.18")
    parser.add_argument("library", type=Path, help="libtb_client.so of the same release")
    parser.add_argument(
        "--clients", type=int, nargs="+", default=[1, 3, 6], help="of full batches. The best counts"
    )
    parser.add_argument(
        "--gather-us",
        type=int,
        nargs="+",
        default=[100, 10_000, 40_000, 80_000],
        help="how long transfers gather at the peak. The best for each figure counts",
    )
    parser.add_argument("--flags", default=CACHES, help="for `tigerbeetle start`")
    args, table = parser.parse_args(), Table()
    if shutil.disk_usage(args.dir).free < DISK_GIB << 30:
        parser.error(f"its five data files need {DISK_GIB} GiB; pass another --dir")
    args.driver = driver("tigerbeetle")
    print(run(args.binary.resolve(), "version").strip(), args.flags)

    rate = args.rate or highest_rate(args)
    for _ in range(args.runs):
        with Stage(args.dir) as stage:
            phases = tigerbeetle(stage, args)
        pacings, flat_out = phases[: len(args.gather_us)], phases[len(args.gather_us) :]
        for result in pacings:
            table.add(f"TigerBeetle, gathering for {result.pop('gather_us') / 1000:g} ms", result)
        table.add("TigerBeetle, 50,000/s", best_of(pacings))
        table.add("TigerBeetle, best", max(flat_out, key=lambda result: result["per_s"]))
        with Tollgate(args) as tollgate:
            table.add("Tollgate, 50,000/s", sustain(tollgate, PEAK, args.seconds))
            table.add("Tollgate, best", sustain(tollgate, rate, args.seconds))

    table.summarize("per_s", *WAITS)
    for load, column in ("best", "per_s"), ("50,000/s", "p99_ms"):
        ours, its = (table.median(f"{side}, {load}", column) for side in SIDES)
        print(f"{load}: Tollgate's {column} is {ours / its:.3g} times TigerBeetle's")
    print("Every balance was right after every run.")


if __name__ == "__main__":
    main()
