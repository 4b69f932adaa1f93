#!/usr/bin/env python3
"""Measures a fresh cluster on real Linux machines, with the echo before and beside each load.

Run the same command on every machine, each with its own `--me`. The first load machine founds the
cluster and prints the results. It hands out the secrets unencrypted, so use a trusted network.
A cell has the percentage on time, and then the median and p99 in ms. Each phase also says when
the machines finished it, and what they did meanwhile. With `--grow` or `--kill`, the first load
is offered again while that happens. A cluster that has grown then gets every load once more.
"""

import argparse
import contextlib
import json
import os
import shlex
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

from climb import REST_S_PER_MILLION_WALLETS, scored_classes
from harness import Result, words
from machine_use import Meter, describe_phase

MEETING_PORT, ECHO_PORT = 7398, 7399
FAILURES = ("refused", "shed", "timed_out")
WARMUP_S, IDLE_ECHO_S, PATIENCE_S, REST_MAX_S = 3, 2, 120, 30
READ_S_PER_MILLION_WALLETS = 0.25
# An event begins so far into its load, and after growth the leaders need a while to spread.
EVENT_AFTER_S, SETTLING_S = 3, 20


class Meeting:
    """The connections between the first load machine and all the others."""

    def __init__(self, me: str, hosts: list[str]) -> None:
        self.me, self.is_first = me, me == hosts[0]
        if self.is_first:
            with socket.create_server(("", MEETING_PORT)) as listener:
                listener.settimeout(PATIENCE_S)
                self.lines = [self.line(listener.accept()[0]) for _ in hosts[1:]]
            return
        for _ in range(PATIENCE_S * 10):
            with contextlib.suppress(OSError):
                self.lines = [self.line(socket.create_connection((hosts[0], MEETING_PORT)))]
                return
            time.sleep(0.1)
        sys.exit(f"{hosts[0]} does not answer")

    @staticmethod
    def line(connection: socket.socket) -> TextIO:
        """A step may take any time, so only probes can tell that a machine has died."""
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, PATIENCE_S * 1000)
        return connection.makefile("rw")

    def tell(self, value: Any) -> Any:
        """Gives every machine the first one's value."""
        if not self.is_first:
            return json.loads(self.lines[0].readline())
        for line in self.lines:
            print(json.dumps(value), file=line, flush=True)
        return value

    def gather(self, value: Any) -> dict[str, Any]:
        """Gives the first machine the values of all, by host."""
        if not self.is_first:
            print(json.dumps([self.me, value]), file=self.lines[0], flush=True)
            return {}
        return {self.me: value} | dict(json.loads(line.readline()) for line in self.lines)

    def moment(self, seconds_ahead: float) -> float:
        """Waits for all machines, and agrees on a time."""
        self.gather(None)
        return float(self.tell(time.time() + seconds_ahead))


def hosts_of(servers: list[str]) -> list[str]:
    return [it.split("@")[0] for it in servers]


def cell(it: Result) -> str:
    return f"{100 * it['on_time']:.1f} {it['p50_ms']:.1f}/{it['p99_ms']:.0f}"


def echo_cells(echoes: list[Result]) -> str:
    """The mean of all load machines, and then the share on time of each server."""
    mean = {
        key: sum(it[key] for it in echoes) / len(echoes) for key in ("on_time", "p50_ms", "p99_ms")
    }
    servers = zip(*(it["servers"] for it in echoes), strict=True)
    shares = [round(100 * sum(it["on_time"] for it in each) / len(each), 1) for each in servers]
    return f"{cell(mean)} {shares}"


class Machine:
    def __init__(self, args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.args, self.stack, self.is_load = args, stack, args.me in args.loads
        self.is_new = args.me in hosts_of(args.grow)
        self.meeting = Meeting(args.me, args.loads + args.hosts)
        other = socket.gethostbyname((args.hosts if self.is_load else args.loads)[0])
        route = json.loads(subprocess.check_output(["ip", "-json", "route", "get", other]))
        self.interface = route[0]["dev"]

    def meter(self) -> Meter:
        return Meter(self.interface, Path.cwd())

    def end_phase(self, name: str, use: Result) -> None:
        if uses := self.meeting.gather(use):
            Path(f"{name}-use.json").write_text(json.dumps(uses))
            for role, hosts in ("servers", self.args.hosts), ("loads", self.args.loads):
                print(f"  {name}, {role}:", describe_phase({it: uses[it] for it in hosts}))
            sys.stdout.flush()

    def start(self, *command: object, out: str) -> subprocess.Popen[bytes]:
        with open(f"{out}.out", "w") as stdout, open(f"{out}.log", "w") as stderr:
            process = subprocess.Popen(
                words([self.args.tollgate, *command]), stdout=stdout, stderr=stderr
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def finish(self, process: subprocess.Popen[bytes], out: str) -> str:
        if process.wait():
            said = Path(f"{out}.out").read_text() + Path(f"{out}.log").read_text()
            sys.exit(f"{said[-2000:]}\n{out} exited with {process.returncode}")
        return Path(f"{out}.out").read_text()

    def run(self, *command: object) -> str:
        return self.finish(self.start(*command, out="command"), "command")

    def bench(self) -> list[object]:
        part = f"{self.args.loads.index(self.args.me)}/{len(self.args.loads)}"
        wallets, network = self.args.wallets, self.args.network
        return ["bench", "--json", "-q", "--wallets", wallets, "--part", part, "--network", network]

    def echo(self, at: float, seconds: int) -> list[object]:
        servers = [f"{host}:{ECHO_PORT}" for host in self.args.hosts]
        times = ["--start-at", at, "--duration", seconds]
        return ["echo", "ping", *servers, "--json", "--network", self.args.network, *times]

    def measure_idle(self) -> None:
        self.start("echo", "serve", f"0.0.0.0:{ECHO_PORT}", out="serve")
        # Freeing an earlier run's data can hold up a virtual machine.
        os.sync()
        at = self.meeting.moment(2)
        echoes = self.meeting.gather(
            self.is_load and json.loads(self.run(*self.echo(at, IDLE_ECHO_S)))
        )
        if echoes:
            print("  idle echo", echo_cells([echoes[host] for host in self.args.loads]))

    def hand_out_files(self, is_wanted: bool) -> None:
        paths = [
            path for path in [Path("cluster.toml"), *Path("secrets").rglob("*")] if path.is_file()
        ]
        for name, text in self.meeting.tell({str(it): it.read_text() for it in paths}).items():
            if is_wanted and not self.meeting.is_first:
                Path(name).parent.mkdir(parents=True, exist_ok=True)
                Path(name).write_text(text)

    def up(self, *flags: str) -> None:
        self.server = self.start("up", "--machine", self.args.me, "--dir", "data", *flags, out="up")

    def found(self) -> None:
        if self.meeting.is_first:
            self.run("init", *self.args.servers, *shlex.split(self.args.init))
        self.hand_out_files(True)
        token = Path("secrets/root.token").read_text().strip()
        os.environ.update(
            TOLLGATE_CLUSTER="cluster.toml", TOLLGATE_CA="secrets/ca.pem", TOLLGATE_TOKEN=token
        )
        meter = self.meter()
        if not self.is_load and not self.is_new:
            self.up("--found")
        deadline = time.monotonic() + PATIENCE_S
        while self.meeting.is_first and self.start("status", "--check", out="status").wait():
            if time.monotonic() > deadline:
                sys.exit(Path("status.out").read_text()[-2000:])
            time.sleep(0.3)
        self.meeting.moment(0)
        self.end_phase("start", meter.read())

    def open_wallets(self) -> None:
        meter = self.meter()
        if self.is_load:
            self.run(*self.bench(), "--setup-only")
        use = meter.read()
        self.meeting.moment(0)
        self.end_phase("opening", use if self.is_load else meter.read())

    def grow(self) -> None:
        began = time.monotonic()
        if self.meeting.is_first:
            self.run("reshard", "--shards", self.args.grow_to)
            print(f"  resharded in {time.monotonic() - began:.1f} s")
            expand = self.start("expand", *self.args.grow, out="expand")
            last = f"up --machine {hosts_of(self.args.grow)[-1]}"
            while last not in Path("expand.out").read_text() and expand.poll() is None:
                time.sleep(0.1)
        self.hand_out_files(self.is_new)
        if self.is_new:
            self.up()
        if self.meeting.is_first:
            self.finish(expand, "expand")
            print(f"  grown in {time.monotonic() - began:.1f} s")

    def kill(self) -> None:
        if self.args.me == self.args.kill:
            self.server.kill()

    def offer_each(self, name: str, first_rest_s: float) -> None:
        for number, flags in enumerate(self.args.bench):
            self.offer(f"{name}-{number}", flags, self.args.seconds, 0 if number else first_rest_s)

    def offer(
        self,
        name: str,
        flags: str,
        seconds: int,
        rest_s: float = 0,
        event: Callable[[], None] | None = None,
    ) -> None:
        # `bench` reads its wallets in that time.
        rest_s = 3 + max(rest_s, self.args.wallets / 1e6 * READ_S_PER_MILLION_WALLETS)
        at = self.meeting.moment(min(REST_MAX_S, rest_s))
        if self.is_load:
            echo = self.start(*self.echo(at + WARMUP_S, seconds), out="echo")
            times = ["--start-at", at, "--warmup", WARMUP_S, "--duration", seconds]
            history = ["--history", "history.jsonl"] if self.args.check else []
            more = ["--skip-setup", "--out", "part", *times, *history, *shlex.split(flags)]
            bench = self.start(*self.bench(), *more, out="bench")
        time.sleep(max(0, at + WARMUP_S - time.time()))
        meter = self.meter()
        if event:
            time.sleep(EVENT_AFTER_S)
            event()
        time.sleep(max(0, at + WARMUP_S + seconds - time.time()))
        use, own = meter.read(), {}
        if self.is_load:
            self.finish(bench, "bench")
            use["seconds"] = time.time() - at - WARMUP_S
            own = {"echo": json.loads(self.finish(echo, "echo")), "part": Path("part").read_text()}
            if self.args.check:
                print(self.run("check", "history.jsonl"))
        if results := self.meeting.gather(own):
            self.report(name, results)
        self.end_phase(name, use)

    def report(self, name: str, results: dict[str, Result]) -> None:
        for host in self.args.loads:
            Path(f"part-{host}").write_text(results[host]["part"])
        merged = self.run("bench", "--json", "--merge", *Path().glob("part-*"))
        Path(f"{name}.json").write_text(merged)
        report = json.loads(merged)
        print(*(f"  {name} {cell(it)}" for name, it in scored_classes(report).items()), sep="")
        stall = max(it["longest_stall_ms"] for it in report["shards"])
        echo = echo_cells([results[host]["echo"] for host in self.args.loads])
        print(f"  held {report['held_in_full']}, stall {stall:.0f} ms, echo {echo}")
        outcomes = [it["outcomes"] for it in report["timeline"]]
        failures = {key: sum(it[key] for it in outcomes) for key in FAILURES}
        print(f"  failures {failures}, reverted {report['reverts']['count']}")


def keep_logs(folder: Path, out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    for pattern in "*.json", "*.log", "bench.out", "data/logs/*.log":
        for path in folder.glob(pattern):
            shutil.copy(path, out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--me", required=True, metavar="HOST")
    parser.add_argument("--servers", required=True, nargs="+", metavar="HOST[@ZONE]")
    parser.add_argument("--loads", required=True, nargs="+", metavar="HOST")
    parser.add_argument("--tollgate", type=Path, default="target/release/tollgate")
    parser.add_argument("--dir", default="/var/tmp", help="where to make a folder for the data")
    parser.add_argument("--out", type=Path, default="target/machines", help="for reports and logs")
    parser.add_argument("--init", default="", help="flags for `tollgate init`")
    parser.add_argument("--bench", action="append", required=True, help="the flags of one load")
    parser.add_argument("--wallets", type=int, default=4_000_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--network", choices=["near", "far"], default="near")
    parser.add_argument("--check", action="store_true", help="record and check each history")
    parser.add_argument("--grow", nargs="+", default=[], metavar="HOST[@ZONE]", help="to add")
    parser.add_argument("--grow-to", type=int, default=20, metavar="SHARDS")
    parser.add_argument("--grow-seconds", type=int, default=200, help="of the load meanwhile")
    parser.add_argument("--kill", metavar="HOST", help="whose server dies at the end")
    args = parser.parse_args()
    args.tollgate, args.hosts = args.tollgate.resolve(), hosts_of(args.servers + args.grow)
    os.umask(0o077)
    with contextlib.ExitStack() as stack:
        folder = tempfile.TemporaryDirectory(dir=args.dir, ignore_cleanup_errors=True)
        stack.callback(keep_logs, Path(stack.enter_context(folder)), args.out.resolve())
        os.chdir(folder.name)
        machine = Machine(args, stack)
        machine.measure_idle()
        machine.found()
        machine.open_wallets()
        # At first the servers save their snapshots.
        machine.offer_each("load", args.wallets / 1e6 * REST_S_PER_MILLION_WALLETS)
        if args.grow:
            machine.offer("growing", args.bench[0], args.grow_seconds, event=machine.grow)
            # Each wallet's role depends on the shards, so every check must have ended first.
            machine.meeting.moment(0)
            machine.open_wallets()
            machine.offer_each("grown", SETTLING_S)
        if args.kill:
            machine.offer("killing", args.bench[0], args.seconds, event=machine.kill)
        machine.meeting.moment(0)


if __name__ == "__main__":
    main()
