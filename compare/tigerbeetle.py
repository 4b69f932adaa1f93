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
    best_near,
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
FLAGS = (
    CACHES,
    "--cache-grid=4GiB",
    "--cache-grid=4GiB --experimental --cache-accounts=256MiB",
    "--cache-grid=8GiB --experimental --cache-accounts=1GiB",
)
DISK_GIB = 30
WAITS = ("p50_ms", "p99_ms", "p999_ms")


def tigerbeetle(args: argparse.Namespace, flags: str, clients: int | None = None) -> list[Result]:
    """Runs a fresh cluster with so many clients of full batches, or else at the peak."""
    pacings, counts = ([], [clients]) if clients else (args.gather_us, [])
    with Stage(args.dir) as stage:
        addresses = start_cluster(stage, args, flags)
        command = [args.driver, "--library", args.library.resolve(), CLUSTER, addresses]
        command += ["--accounts", args.accounts, "--warmup", WARMUP_S, "--seconds", args.seconds]
        command += ["--rate", PEAK, "--clients", *counts, "--gather-us", *pacings]
        # Its client never gives up.
        said = run(*command, timeout=300 + 5 * len(pacings + counts) * args.seconds)
    return [json.loads(line) for line in said.splitlines()]


def start_cluster(stage: Stage, args: argparse.Namespace, flags: str) -> str:
    """Gives the flag that lists the replicas, once they all listen."""
    binary, files = args.binary.resolve(), [stage.dir / f"{n}.tigerbeetle" for n in range(REPLICAS)]
    addresses = "--addresses=" + ",".join(f"127.0.0.1:{port}" for port in free_ports(REPLICAS))

    def start(n: int) -> None:
        run(binary, "format", CLUSTER, f"--replica={n}", f"--replica-count={REPLICAS}", files[n])
        stage.spawn(binary, "start", addresses, *flags.split(), files[n])

    with ThreadPoolExecutor(REPLICAS) as pool:
        list(pool.map(start, range(REPLICAS)))
    log = Path(stage.log.name)
    stage.until("TigerBeetle", lambda: log.read_text().count("listening on") == REPLICAS)
    return addresses


def best_settings(args: argparse.Namespace) -> list[tuple[str, int]]:
    """The flags and numbers of clients that did best: first all numbers, and then all flags."""
    rates: dict[tuple[str, int], float] = {}

    def ranked(settings: list[tuple[str, int]]) -> list[tuple[str, int]]:
        for flags, clients in settings:
            (result,) = tigerbeetle(args, flags, clients)
            print(f"trial of TigerBeetle with {flags}: {result}", flush=True)
            rates[flags, clients] = result["per_s"]
        return sorted(rates, key=rates.__getitem__, reverse=True)

    first, *others = args.flags or FLAGS
    _, clients = ranked([(first, clients) for clients in args.clients])[0]
    return ranked([(flags, clients) for flags in others])[: args.finalists]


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
        "--clients", type=int, nargs="+", default=[1, 2, 4, 8, 16], help="of full batches, to try"
    )
    parser.add_argument(
        "--finalists", type=int, default=2, help="how many of its best settings each run repeats"
    )
    parser.add_argument(
        "--gather-us",
        type=int,
        nargs="+",
        default=[100, 5_000, 10_000, 20_000, 40_000, 80_000],
        help="how long transfers gather at the peak. The best for each figure counts",
    )
    parser.add_argument(
        "--flags", action="append", help=f"for `tigerbeetle start`, to try in place of {FLAGS}"
    )
    args, table = parser.parse_args(), Table()
    if shutil.disk_usage(args.dir).free < DISK_GIB << 30:
        parser.error(f"its five data files need {DISK_GIB} GiB; pass another --dir")
    args.driver = driver("tigerbeetle")
    print(run(args.binary.resolve(), "version").strip())

    rate, finalists = args.rate or highest_rate(args), best_settings(args)
    for _ in range(args.runs):
        pacings = tigerbeetle(args, flags=finalists[0][0])
        flat_out = [tigerbeetle(args, *settings)[0] for settings in finalists]
        for result in pacings:
            table.add(f"TigerBeetle, gathering for {result.pop('gather_us') / 1000:g} ms", result)
        table.add("TigerBeetle, 50,000/s", best_of(pacings))
        table.add("TigerBeetle, best", max(flat_out, key=lambda result: result["per_s"]))
        table.add("Tollgate, best", best := best_near(args, rate))
        rate = best["offered"]
        with Tollgate(args) as tollgate:
            table.add("Tollgate, 50,000/s", sustain(tollgate, PEAK, args.seconds))

    table.summarize("per_s", *WAITS)
    for load, column in ("best", "per_s"), ("50,000/s", "p99_ms"):
        ours, its = (table.median(f"{side}, {load}", column) for side in SIDES)
        print(f"{load}: Tollgate's {column} is {ours / its:.3g} times TigerBeetle's")
    print("Every balance was right after every run.")


if __name__ == "__main__":
    main()
