#!/usr/bin/env python3
"""Interrupts a light load with bursts of rising rates, and prints how the cluster bore each.

For each burst it gives the transfers completed a second, what became of the others, and how long
after the end every class was on time again. `before` and `after` are the percentages of transfers
on time in the second before the burst, and in the one that begins a second after its end. If
`sent_late_ms` is large, the generator could not offer that rate. Flags after `--` go to
`tollgate bench`.
"""

import shlex
import time

from climb import REST_BETWEEN_RATES_S, REST_S_PER_MILLION_WALLETS
from harness import Result, Table, Tollgate, arguments

# The light load before and after a burst.
CALM_S = 6


def burst(cluster: Tollgate, rate: int) -> Result:
    args = cluster.args
    shape = ["--burst", args.seconds, "--burst-factor", round(rate / args.base)]
    load = ["--rate", args.base, "--duration", args.seconds + CALM_S]
    report = cluster.bench("--skip-setup", *load, *shape, *args.flags)
    outcomes, recovered_ms = report["burst"]["outcomes"], report["burst"]["recovered_after_ms"]
    on_time = [100 * second["on_time"] for second in report["timeline"]]
    return {
        "per_s": round(report["burst"]["goodput"]),
        **{name: outcomes[name] for name in ("refused", "shed", "timed_out")},
        "refused_p50_ms": report["refused_after"]["p50_ms"] or 0,
        "recovered_ms": float("inf") if recovered_ms is None else recovered_ms,
        "before": on_time[CALM_S // 2 - 1],
        "after": on_time[CALM_S // 2 + args.seconds + 1],
        "p99_ms": max(tier["p99_ms"] for tier in report["tiers"].values()),
        "sent_late_ms": report["generator_lateness"]["p50_ms"],
    }


def main() -> None:
    parser = arguments(__doc__, seconds=4)
    rates = [250_000, 500_000, 1_000_000, 1_500_000]
    shape = "--shards 64 --machines 5 --rtt 2ms"
    parser.add_argument("--base", type=int, default=25_000, help="the light load's rate")
    parser.add_argument("--rates", type=int, nargs="+", default=rates, help="multiples of that")
    parser.add_argument("--dev", default=shape, help="flags for `tollgate dev --secure`")
    parser.add_argument("flags", nargs="*", help="for `tollgate bench`")
    args, table = parser.parse_args(), Table()
    for _ in range(args.runs):
        with Tollgate(args, shlex.split(args.dev), is_funded=False) as cluster:
            cluster.bench("--setup-only", *args.flags)
            time.sleep(args.accounts / 1e6 * REST_S_PER_MILLION_WALLETS)
            for rate in args.rates:
                table.add(f"{rate:,}/s", burst(cluster, rate))
                time.sleep(REST_BETWEEN_RATES_S)
    table.summarize("per_s", "refused_p50_ms", "recovered_ms")


if __name__ == "__main__":
    main()
