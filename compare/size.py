#!/usr/bin/env python3
"""Loads a cluster that has very many wallets, restarts one of its servers, and cuts its power.

Each run starts the cluster as the last one left it, and prints:

  power_cut_s   From the start of all servers, with their files out of the page cache and their
                marks deleted, until every shard has committed a transfer.
  read_mib      The most that a server had read by then.
  on_time       The share of the worst tier under the load, in which `bench` checks every answer.
  p99_ms, p99_max_ms
                The median and the largest of the p99s of each second.
  snapshot_mib, snapshot_s, checkpoint_s
                What the first server's threads of those names wrote during the load, and the CPU
                time that they took.
  restart_s     From the start of a server that was killed after that load, with its files in the
                page cache, until all its replicas lead or follow.

--populate writes the books directly, with no history, and the load uses --accounts of its wallets.
Build it with `cargo build --release -p tollgate-storage --example populate`.

A slow disk is imitated by stopping each server whenever it has read and written more than such a
disk could have. That also stops its work on what it has read, and leaves the number of operations
unlimited.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Result, Stage, Table, arguments, credentials, run, succeeds, words

# The most that the imitated disk saves up while it is idle.
BURST_S = 0.02


def counter(path: Path, name: str) -> int:
    """A number in one of the files of /proc that have a name on each line."""
    return int(path.read_text().split(f"{name}:")[1].split()[0])


class Cluster(Stage):
    """The servers of a dev cluster, with no supervisor and no gateway."""

    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args.dir)
        self.args, self.binary = args, args.tollgate.resolve()
        self.data: Path = (args.keep or self.dir / "data").resolve()
        self.file = ["--cluster", self.data / "cluster.toml"]
        self.servers: dict[int, subprocess.Popen[bytes]] = {}

    def found(self) -> None:
        args = self.args
        shape = ["--shards", args.shards, "--replicas", args.replicas, "--machines", args.replicas]
        shape += ["--secure"] if args.secure else []
        dev = self.spawn(self.binary, "dev", *shape, "--dir", self.data, "--port", 0)
        self.until("Tollgate", lambda: "Ready at" in Path(self.log.name).read_text())
        dev.terminate()
        dev.wait()
        if args.populate:
            run(self.binary.parent / "examples/populate", self.data, args.populate)
        self.start_all(float("inf"))
        self.bench("--setup-only", "--rate", args.rate, "--duration", args.seconds)

    def start(self, number: int) -> None:
        cores = sorted(os.sched_getaffinity(0)) * self.args.replicas
        own = ",".join(words(cores[number * self.args.cores :][: self.args.cores]))
        folder = self.data / f"server/m{number}"
        flags = ["--machine", folder.name, "--dir", folder, "--memory", self.args.memory]
        if self.args.secure:
            os.environ.update(credentials(self.data / "secrets"))
            flags += ["--secrets", self.data / "secrets"]
        command = ["taskset", "-c", own, self.binary, "server", *flags, *self.file]
        self.servers[number] = self.spawn(*command, stop=signal.SIGKILL)

    def kill(self, number: int) -> None:
        self.servers[number].kill()
        self.servers.pop(number).wait()

    def proc(self, number: int) -> Path:
        return Path(f"/proc/{self.servers[number].pid}")

    def cut_power(self) -> None:
        for server in self.servers.values():
            server.kill()
        for number in list(self.servers):
            self.kill(number)
        for log in self.data.glob("logs/server-*.log"):
            for mark in re.findall(r"keeping a mark path=(\S+)", log.read_text()):
                Path(mark).unlink(missing_ok=True)
        for path in filter(Path.is_file, self.data.glob("server/**/*")):
            with path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def commit_on(self, shard: int) -> None:
        wallet = self.args.shards + shard
        self.until("a leader", lambda: succeeds(self.binary, "wallet", "open", wallet, *self.file))
        key = run(self.binary, "new-key").strip()
        run(self.binary, "issue", "--to", wallet, "--amount", 1, "--key", key, *self.file)

    def start_all(self, mib_s: float) -> Result:
        began = time.monotonic()
        for number in range(self.args.replicas):
            self.start(number)
        # For each server, the bytes that it has moved, and when the imitated disk would have.
        disks = dict.fromkeys(self.servers, (0, began))
        with ThreadPoolExecutor(self.args.shards) as pool:
            commits = [pool.submit(self.commit_on, shard) for shard in range(self.args.shards)]
            while not all(commit.done() for commit in commits):
                time.sleep(0.005)
                for number, (before, busy_until) in disks.items():
                    io, now = self.proc(number) / "io", time.monotonic()
                    moved = counter(io, "read_bytes") + counter(io, "write_bytes")
                    busy_until = max(busy_until, now - BURST_S) + (moved - before) / 2**20 / mib_s
                    disks[number] = moved, busy_until
                    sign = signal.SIGSTOP if busy_until > now else signal.SIGCONT
                    self.servers[number].send_signal(sign)
        ended = max(time.monotonic(), *(busy_until for _, busy_until in disks.values()))
        for server in self.servers.values():
            server.send_signal(signal.SIGCONT)
        for commit in commits:
            commit.result()
        read = max(counter(self.proc(number) / "io", "read_bytes") for number in self.servers)
        return {"power_cut_s": ended - began, "read_mib": read >> 20}

    def bench(self, *flags: object) -> Result:
        cores = sorted(os.sched_getaffinity(0))
        spare = ",".join(words(cores[self.args.replicas * self.args.cores :] or cores))
        flags += ("--json", "-q", "--wallets", self.args.accounts, *self.file)
        flags += ("--mix", "national", "--keys", "uuid7" if self.args.populate else "mixed")
        return dict(json.loads(run("taskset", "-c", spare, self.binary, "bench", *flags)))

    def background(self) -> Result:
        """What the first server has spent on snapshots and checkpoints since its start."""
        spent = {"snapshot_mib": 0.0, "snapshot_s": 0.0, "checkpoint_s": 0.0}
        for task in self.proc(0).glob("task/*"):
            try:
                name = (task / "comm").read_text().strip()
            except OSError:
                continue
            if name in ("snapshot", "checkpoint"):
                spent[f"{name}_s"] += int((task / "schedstat").read_text().split()[0]) / 1e9
                spent["snapshot_mib"] += counter(task / "io", "wchar") / 2**20
        return spent

    def serves(self, machine: str) -> bool:
        command = words([self.binary, "status", "--json", "--no-gateways", *self.file])
        status = json.loads(subprocess.run(command, capture_output=True).stdout)
        replicas = [it for shard in status["shards"] for it in shard["replicas"]]
        own = [it for it in replicas if it["machine"] == machine]
        return all(it["role"] in ("leader", "follower") and not it["trouble"] for it in own)

    def offer(self, seconds: int) -> Result:
        return self.bench("--skip-setup", "--rate", self.args.rate, "--duration", seconds)

    def load(self) -> Result:
        before, report, after = self.background(), self.offer(self.args.seconds), self.background()
        p99s = sorted(second["p99_ms"] for second in report["timeline"] if second["count"])
        if self.args.timeline:
            print(*(round(second["p99_ms"]) for second in report["timeline"]))
        return {
            "on_time": round(100 * min(tier["on_time"] for tier in report["tiers"].values()), 2),
            "p99_ms": p99s[len(p99s) // 2],
            "p99_max_ms": p99s[-1],
            **{name: after[name] - before[name] for name in after},
            "peak_mib": counter(self.proc(0) / "status", "VmHWM") >> 10,
        }

    def restart(self) -> Result:
        self.kill(0)
        began = time.monotonic()
        self.start(0)
        self.until("the restart", lambda: self.serves("m0"))
        resident = counter(self.proc(0) / "status", "VmRSS")
        return {"restart_s": time.monotonic() - began, "restarted_mib": resident >> 10}


def size_arguments(doc: str, seconds: int) -> argparse.ArgumentParser:
    parser = arguments(doc, seconds)
    parser.set_defaults(accounts=62_000_000)
    parser.add_argument("--populate", type=int, help="begin with so many funded wallets")
    parser.add_argument("--shards", type=int, default=8, help="of the cluster")
    parser.add_argument("--replicas", type=int, default=5, help="of a shard, and so servers")
    parser.add_argument("--cores", type=int, default=4, help="of each server")
    parser.add_argument("--memory", default="6GiB", help="of each server")
    parser.add_argument("--rate", type=int, default=12_500, help="of the national mix")
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the cluster for next time")
    parser.add_argument("--timeline", action="store_true", help="print the p99 of each second")
    return parser


def main() -> None:
    parser = size_arguments(__doc__, seconds=130)
    parser.add_argument("--disk-mib-s", type=float, default=125, help="after a power cut")
    args, table = parser.parse_args(), Table()
    with Cluster(args) as cluster:
        if not cluster.data.exists():
            cluster.found()
        for _ in range(args.runs):
            cluster.cut_power()
            table.add(
                "size", cluster.start_all(args.disk_mib_s) | cluster.load() | cluster.restart()
            )


if __name__ == "__main__":
    main()
