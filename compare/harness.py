"""What the comparisons share: processes that end with the script, Tollgate's side, and tables."""

import argparse
import contextlib
import json
import math
import os
import shlex
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Self

Result = dict[str, Any]

HERE = Path(__file__).resolve().parent
REPLICAS = 5
MERCHANT = 0.16
WARMUP_S = 2
ONE_SHARD = ("--shards", 1, "--replicas", REPLICAS)

# An offered rate counts as sustained if nothing is refused and p99 stays below this. A backlog that
# grows passes it within seconds. It is about what TigerBeetle's clients see at its best.
SUSTAINED_P99_MS = 250
# The search ends once its bounds are this close.
SEARCH_RATIO = 1.05


def arguments(doc: str, seconds: int) -> argparse.ArgumentParser:
    """The flags that every comparison takes."""
    parser = argparse.ArgumentParser(description=doc, formatter_class=Help)
    release = HERE.parent / "target/release/tollgate"
    parser.add_argument("--tollgate", type=Path, default=release, help="its release binary")
    parser.add_argument(
        "--load-with", type=Path, help="another binary, whose `bench` is to load it"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each side")
    parser.add_argument("--seconds", type=int, default=seconds, help="scored, in each run")
    parser.add_argument("--accounts", type=int, default=1_000_000, help="funded")
    parser.add_argument("--dir", default="/var/tmp", help="a folder on the disk to use")
    return parser


class Help(argparse.ArgumentDefaultsHelpFormatter, argparse.RawDescriptionHelpFormatter):
    pass


class Stage(contextlib.ExitStack):
    """A temporary folder and the processes that use it. Neither outlasts the `with`."""

    def __init__(self, parent: str) -> None:
        super().__init__()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        # The disk may still be busy deleting the last one's files.
        os.sync()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        self.log = self.enter_context(open(self.dir / "output.log", "a"))

    def spawn(
        self, *command: object, stop: int = signal.SIGTERM, **options: Any
    ) -> subprocess.Popen[bytes]:
        """Starts a process that will be sent `stop` at the end."""
        options |= dict(stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log, cwd=self.dir)
        process = subprocess.Popen(words(command), start_new_session=True, **options)
        self.callback(process.wait)
        self.callback(process.send_signal, stop)
        return process

    def until(self, what: str, is_so: Callable[[], bool]) -> None:
        """Waits for something, or fails with the last words of the processes."""
        deadline = time.monotonic() + 60
        while not is_so():
            if time.monotonic() > deadline:
                said = Path(self.log.name).read_text()[-2000:]
                sys.exit(f"{said}\ngave up waiting for {what}")
            time.sleep(0.1)


def words(command: Iterable[object]) -> list[str]:
    return [str(word) for word in command]


def run(*command: object, **options: Any) -> str:
    """What a command prints. If it fails, as on a wrong balance, so does the script."""
    done = subprocess.run(words(command), capture_output=True, text=True, **options)
    if done.returncode != 0:
        sys.exit(f"{done.stdout[-2000:]}{done.stderr}\nfailed: {' '.join(words(command))}")
    return str(done.stdout)


def succeeds(*command: object, **options: Any) -> bool:
    return subprocess.run(words(command), capture_output=True, **options).returncode == 0


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = (socket.create_server(("127.0.0.1", 0)) for _ in range(count))
        return [stack.enter_context(listener).getsockname()[1] for listener in listeners]


def driver(name: str) -> Path:
    """Builds one of the programs in drivers/, and gives its path."""
    target = HERE.parent / "target/compare"
    build = ["cargo", "build", "--release", "--target-dir", target, "--bin", name]
    run(*build, cwd=HERE / "drivers")
    return target / "release" / name


def credentials(secrets: Path) -> dict[str, str]:
    token = (secrets / "root.token").read_text().strip()
    return {**os.environ, "TOLLGATE_CA": str(secrets / "ca.pem"), "TOLLGATE_TOKEN": token}


class Tollgate(Stage):
    """A fresh cluster with TLS and tokens. `shape` has the flags for `tollgate dev`."""

    def __init__(
        self, args: argparse.Namespace, shape: Sequence[object] = ONE_SHARD, is_funded: bool = True
    ) -> None:
        super().__init__(args.dir)
        self.args, self.binary = args, args.tollgate.resolve()
        self.load = (args.load_with or args.tollgate).resolve()
        self.shape, self.is_funded = shape, is_funded

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as undo:
            undo.push(self)
            (port,), data = free_ports(1), self.dir / "data"
            flags = [*self.shape, "--secure", "--dir", data, "--port", port]
            self.dev = self.spawn(self.binary, "dev", *flags)
            self.until("Tollgate", lambda: "Ready at" in Path(self.log.name).read_text())
            self.env = credentials(data / "secrets") | {"TOLLGATE_URL": f"https://127.0.0.1:{port}"}
            if self.is_funded:
                self.bench("--setup-only")
            undo.pop_all()
        return self

    def report(self, *flags: object) -> Result:
        """What `tollgate bench` reports with these flags."""
        return dict(json.loads(run(self.load, "bench", "--json", "-q", *flags, env=self.env)))

    def bench(self, *flags: object) -> Result:
        return self.report("--wallets", self.args.accounts, *flags)

    def offer(self, rate: float, seconds: int, *flags: object) -> Result:
        """Offers safe transfers, open loop, and checks every balance and the audit."""
        times = ["--warmup", WARMUP_S, "--duration", seconds]
        mix = ["--tiers", "0,0,1", "--onward", 0, "--merchant", MERCHANT]
        # The first version has only the brief mix, and checks the wallets that it has touched.
        can_check_all = "--check-all" in run(self.load, "bench", "--help")
        mix += ["--mix", "brief", "--check-all"] if can_check_all else []
        report = self.bench("--skip-setup", "--rate", int(rate), *times, *mix, *flags)
        assert report["violations"] == 0
        assert report["balances_checked"] >= (self.args.accounts if can_check_all else 1)
        failed = sum(report["refusals"].values()) + sum(report["rejections"].values())
        waits = {key: report["tiers"]["safe"][key] for key in ("p50_ms", "p99_ms", "p999_ms")}
        return {"per_s": round(report["goodput"]), **waits, "failed": failed}


def is_sustained(result: Result) -> bool:
    return bool(result["failed"] == 0 and result["p99_ms"] < SUSTAINED_P99_MS)


def trial(args: argparse.Namespace, rate: int) -> Result:
    """A full run of Tollgate on a fresh cluster."""
    with Tollgate(args) as tollgate:
        result = sustain(tollgate, rate, args.seconds, *shlex.split(args.bench_flags))
    print(f"trial at {rate:,}/s: {result}", flush=True)
    return result


def highest_rate(args: argparse.Namespace, until: float = math.inf) -> int:
    """Bisects for the highest rate that Tollgate sustains, and begins no trial after `until`."""
    low, high = args.search
    rate = round((low * high) ** 0.5)
    while high > low * SEARCH_RATIO + 1 and time.monotonic() < until:
        result = trial(args, rate)
        low, high = (rate, high) if result["sustained"] else (low, rate)
        rate = round((low * high) ** 0.5)
        # What an overloaded shard completes is a better guess than the middle.
        if low * SEARCH_RATIO < result["per_s"] < high / SEARCH_RATIO:
            rate = result["per_s"]
    return int(rate)


def best_near(args: argparse.Namespace, rate: int, until: float = math.inf) -> Result:
    """The fastest run that is sustained, in steps up from `rate`, or else down from it.

    One stall misleads a bisection for good, so each scored run finds its own limit. After `until`
    it takes no step up, and its steps down are three times as long.
    """
    best = trial(args, rate)
    while best["sustained"] and time.monotonic() < until:
        if not (higher := trial(args, round(best["offered"] * SEARCH_RATIO)))["sustained"]:
            break
        best = higher
    while not best["sustained"] and best["offered"] > args.search[0]:
        step = SEARCH_RATIO if time.monotonic() < until else SEARCH_RATIO**3
        completed = max(best["per_s"], args.search[0])
        best = trial(args, min(round(best["offered"] / step), completed))
    return best


def rate_arguments(parser: argparse.ArgumentParser) -> None:
    """The flags of those who look for Tollgate's best throughput."""
    parser.add_argument("--rate", type=int, help="start Tollgate's runs here, and do not bisect")
    parser.add_argument(
        "--search", type=int, nargs=2, default=[100_000, 3_200_000], help="between these rates"
    )
    parser.add_argument("--bench-flags", default="", help="for `tollgate bench` at those rates")


def sustain(tollgate: Tollgate, rate: int, seconds: int, *flags: object) -> Result:
    """A full run, which says whether Tollgate kept up."""
    result = tollgate.offer(rate, seconds, *flags)
    return result | {"offered": rate, "sustained": is_sustained(result)}


class Table:
    """Prints every run as it ends, and each row's median and range at the end."""

    def __init__(self) -> None:
        self.rows: dict[str, list[Result]] = {}
        print(f"{os.cpu_count()} cores, load {os.getloadavg()[0]:.1f}, {os.uname().release}")

    def add(self, row: str, result: Result) -> None:
        self.rows.setdefault(row, []).append(result)
        figures = "  ".join(f"{key} {show(value)}" for key, value in result.items())
        print(f"{row}, run {len(self.rows[row])}:  {figures}", flush=True)

    def median(self, row: str, column: str) -> Any:
        return statistics.median(result[column] for result in self.rows[row])

    def summarize(self, *columns: str) -> None:
        print("\n| median (range) |", " | ".join(columns), "|")
        print("|---" * (len(columns) + 1) + "|")
        for row, results in self.rows.items():
            print(f"| {row} |", " | ".join(self.cell(row, column) for column in columns), "|")
            if missed := sum(result.get("sustained") is False for result in results):
                print(f"| (not sustained in {missed} of those runs) |")
        print()

    def cell(self, row: str, column: str) -> str:
        values = [result[column] for result in self.rows[row]]
        return f"{show(self.median(row, column))} ({show(min(values))}-{show(max(values))})"


def show(value: float) -> str:
    if isinstance(value, bool):
        return "yes" if value else "NO"
    if isinstance(value, int) or value >= 100:
        return f"{value:,.0f}"
    return f"{value:.1f}" if value >= 10 else f"{value:.2f}"
