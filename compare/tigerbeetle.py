#!/usr/bin/env python3
"""One shard of Tollgate against TigerBeetle, five replicas each, in turns on this machine."""

import argparse
import json
import shutil
import time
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
# The shares of --minutes after which each side's search begins no more trials.
TOLLGATE_SEARCH_SHARE = 0.1
TIGERBEETLE_SEARCH_SHARE = 0.35
# What is kept at the end of each run's time for a trial that has just begun.
TRIAL_S = 30
# A machine's speed varies, so each run's search starts at what a brief overload has just completed.
PROBE_EXCESS = 1.2
PROBE_S = 2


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


def best_settings(args: argparse.Namespace, until: float) -> dict[tuple[str, int], float]:
    """The rate of each setting that there was time to try, the best first.

    It tries another number of clients and other flags in turn, each with the best of the other.
    """
    untried_flags, untried_clients = list(args.flags or FLAGS), list(args.clients)
    flags, clients = untried_flags.pop(0), untried_clients.pop(0)
    rates: dict[tuple[str, int], float] = {}
    while True:
        (result,) = tigerbeetle(args, flags, clients)
        print(f"trial of TigerBeetle with {flags}: {result}", flush=True)
        rates[flags, clients] = result["per_s"]
        flags, clients = max(rates, key=rates.__getitem__)
        if not (untried_flags or untried_clients):
            break
        if time.monotonic() >= until:
            print(f"no time to try {untried_flags + untried_clients}; pass more --minutes")
            break
        if len(untried_clients) > len(untried_flags):
            clients = untried_clients.pop(0)
        else:
            flags = untried_flags.pop(0)
    return dict(sorted(rates.items(), key=lambda item: -item[1]))


def best_of(pacings: list[Result]) -> Result:
    """Each figure from the pacing that was best for it, though no one pacing may give them all."""
    waits = {column: min(result[column] for result in pacings) for column in WAITS}
    return {"per_s": max(result["per_s"] for result in pacings), **waits}


def builds(args: argparse.Namespace) -> dict[str, argparse.Namespace]:
    """The arguments for each Tollgate, by the name of its rows. The present one is last."""
    earlier = {
        Path(binary).name: argparse.Namespace(
            **vars(args) | {"tollgate": Path(binary), "rate": int(rate)}
        )
        for binary, rate in args.earlier
    }
    return earlier | {"Tollgate": args}


def main() -> None:
    parser = arguments(__doc__, seconds=5)
    rate_arguments(parser)
    parser.add_argument("binary", type=Path, help="tigerbeetle, release 0.17 or 0.18")
    parser.add_argument("library", type=Path, help="libtb_client.so of the same release")
    parser.add_argument(
        "--clients", type=int, nargs="+", default=[4, 8, 2, 16, 1], help="of full batches, to try"
    )
    parser.add_argument(
        "--finalists", type=int, default=2, help="how many of its best settings each run repeats"
    )
    parser.add_argument(
        "--gather-us",
        type=int,
        nargs="+",
        default=[100, 10_000, 20_000, 40_000, 80_000],
        help="how long transfers gather at the peak. The best for each figure counts",
    )
    parser.add_argument(
        "--flags", action="append", help=f"for `tigerbeetle start`, to try in place of {FLAGS}"
    )
    parser.add_argument(
        "--minutes", type=float, default=11.5, help="the searches are cut short to end by then"
    )
    parser.add_argument(
        "--earlier",
        nargs=2,
        action="append",
        default=[],
        metavar=("BINARY", "RATE"),
        help="another Tollgate to take turns too, and about the rate that it sustains",
    )
    args, table = parser.parse_args(), Table()
    began, budget_s = time.monotonic(), 60 * args.minutes
    if shutil.disk_usage(args.dir).free < DISK_GIB << 30:
        parser.error(f"its five data files need {DISK_GIB} GiB; pass another --dir")
    args.driver = driver("tigerbeetle")
    print(run(args.binary.resolve(), "version").strip())

    args.rate = args.rate or highest_rate(args, began + budget_s * TOLLGATE_SEARCH_SHARE)
    tried = best_settings(args, began + budget_s * TIGERBEETLE_SEARCH_SHARE)
    first, *others = list(tried)[: args.finalists]
    tollgates = builds(args)
    for runs_left in range(args.runs, 0, -1):
        now = time.monotonic()
        until = now + (began + budget_s - now) / runs_left - TRIAL_S
        limits = {}
        for name, build in tollgates.items():
            with Tollgate(build) as tollgate:
                table.add(f"{name}, 50,000/s", sustain(tollgate, PEAK, args.seconds))
                limits[name] = tollgate.offer(PROBE_EXCESS * build.rate, PROBE_S)["per_s"]
        pacings = tigerbeetle(args, flags=first[0])
        flat_out = tigerbeetle(args, *first)
        flat_out += [tigerbeetle(args, *it)[0] for it in others if time.monotonic() < until]
        for result in pacings:
            table.add(f"TigerBeetle, gathering for {result.pop('gather_us') / 1000:g} ms", result)
        table.add("TigerBeetle, 50,000/s", best_of(pacings))
        table.add("TigerBeetle, best", max(flat_out, key=lambda result: result["per_s"]))
        for done, (name, build) in enumerate(tollgates.items()):
            now = time.monotonic()
            best = best_near(build, limits[name], now + (until - now) / (len(tollgates) - done))
            table.add(f"{name}, best", best)

    table.summarize("per_s", *WAITS)
    for load, column in ("best", "per_s"), ("50,000/s", "p99_ms"):
        for side in "TigerBeetle", *list(tollgates)[:-1]:
            ours, its = (table.median(f"{name}, {load}", column) for name in ("Tollgate", side))
            print(f"{load}: Tollgate's {column} is {ours / its:.3g} times {side}'s")
    print(f"TigerBeetle's best trial in the search had {tried[first]:,.0f} a second.")
    print("Every balance was right after every run.")


if __name__ == "__main__":
    main()
