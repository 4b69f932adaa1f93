#!/usr/bin/env python3
"""Loads a cluster with a store and a short retention for an hour, and shows whatever drifts.

The load runs for --young minutes, and then for --minutes without a break. `bench` checks every
answer and balance. Each minute gives one line:

  on_time       The percentage of the minute's answers that were on time, and of its worst second's.
  rss_mib, disk_mib
                The most that any server has.
  store_gib, lag_ms
                The size of the store, and the most by which it was seen to lag.
  cpu_us        The servers' CPU time for one transfer.
  stolen_s      The time for which a virtual machine's host kept the cores from it.

One wallet also pays every few seconds. After each load the script times that wallet's statement, a
lookup of its first payment, the return of a machine with an empty folder, and a restore. It checks
their answers against its own record. The store takes about 1.5 GB for each 1,000/s of an hour.
"""

import argparse
import csv
import io
import json
import re
import subprocess
import time
from pathlib import Path

from harness import Result, Stage, Table, Tollgate, arguments, free_ports, run, words
from size import counter
from usage import Usage, family_ticks, stolen_s

PAYER, PAYEE, FUNDS = 7001, 7002, 10**9
PAYMENTS_A_MINUTE = 20
PROGRESS = re.compile(r"(\d+) answered +([\d.]+)% on time")


def mib(folder: Path) -> int:
    # Files come and go meanwhile, which `du` calls a failure.
    return int(subprocess.run(["du", "-sm", folder], capture_output=True).stdout.split()[0])


class Soak(Tollgate):
    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.store = [f"file://{self.dir}/store", "--store-key", self.dir / "store.key"]
        self.shape = ["--shards", args.shards, "--machines", 5, "--rtt", args.rtt]
        self.shape += ["--store", *self.store, "--set", f"retention_hours={args.retention / 60}"]
        self.keys: list[str] = []

    def bench(self, *flags: object) -> Result:
        return super().bench("--keys", "uuid7", *flags)

    def ask(self, *command: object) -> str:
        return run(self.binary, *command, env=self.env)

    def fund(self) -> None:
        for wallet in (PAYER, PAYEE):
            self.ask("wallet", "open", wallet)
        self.ask("issue", "--to", PAYER, "--amount", FUNDS, "--key", self.ask("new-key").strip())

    def pay(self) -> None:
        """The amounts count up from 1."""
        self.keys.append(self.ask("new-key").strip())
        what = ["--amount", len(self.keys), "--key", self.keys[-1]]
        self.ask("transfer", "--from", PAYER, "--to", PAYEE, *what)

    def lag_ms(self) -> int:
        command = words([self.binary, "store", "status", "--json"])
        said = subprocess.run(command, env=self.env, capture_output=True).stdout
        return int(json.loads(said)["lag_ms"] or 0)

    def servers(self) -> list[int]:
        family = family_ticks(self.dev.pid)
        return [it for it in family if b"\0server\0" in Path(f"/proc/{it}/cmdline").read_bytes()]

    def load(self, minutes: int) -> None:
        flags = ["--wallets", self.args.accounts, "--keys", "uuid7", "--rate", self.args.rate]
        command = [
            self.binary,
            "bench",
            "--json",
            "--skip-setup",
            *flags,
            "--duration",
            60 * minutes,
        ]
        with open(self.dir / "progress", "w") as errors, open(errors.name) as progress:
            bench = subprocess.Popen(
                words(command), env=self.env, stdout=subprocess.PIPE, stderr=errors
            )
            self.callback(bench.kill)
            began, servers = time.monotonic(), self.servers()
            for minute in range(minutes):
                usage, stolen, lags = Usage(cpu=servers), stolen_s(), []
                for part in range(1, PAYMENTS_A_MINUTE + 1):
                    self.pay()
                    lags.append(self.lag_ms())
                    due = began + 60 * (minute + part / PAYMENTS_A_MINUTE)
                    time.sleep(max(0, due - time.monotonic()))
                seconds = [(int(n), float(it)) for n, it in PROGRESS.findall(progress.read())]
                on_time = sum(n * it for n, it in seconds) / sum(n for n, _ in seconds)
                rss = (counter(Path(f"/proc/{it}/status"), "VmRSS") for it in servers)
                figures = {
                    "on_time": f"{on_time:.2f}",
                    "worst": f"{min(it for _, it in seconds):.1f}",
                    "rss_mib": max(rss) >> 10,
                    "disk_mib": max(map(mib, self.dir.glob("data/server/m*"))),
                    "store_gib": f"{mib(self.dir / 'store') / 1024:.2f}",
                    "lag_ms": max(lags),
                    "cpu_us": round(usage.for_each_transfer(self.args.rate)["cpu_us"]),
                    "stolen_s": round(stolen_s() - stolen),
                }
                print(
                    f"minute {minute + 1}:", *(f" {k} {v}" for k, v in figures.items()), flush=True
                )
            said = bench.communicate()[0]
            assert bench.returncode == 0, progress.read()[-2000:] + said.decode()[-2000:]
        report = json.loads(said)
        classes = report["tiers"] | {name: report[name] for name in ("reads", "declines")}
        shares = (f"{name} {100 * it['on_time']:.2f}" for name, it in classes.items())
        print("on time:", *shares, report["outcomes"], flush=True)

    def check_statement(self, *where: object) -> None:
        """Every payment must be there once, in its order, with the right balance."""
        printed = run(
            self.binary, "statement", PAYER, "--csv", *where, env=None if where else self.env
        )
        rows = [it for it in csv.DictReader(io.StringIO(printed)) if it["type"] == "debited"]
        paid = [(f"{PAYER}:{key}", FUNDS - n * (n + 1) // 2) for n, key in enumerate(self.keys, 1)]
        assert [(it["id"], int(it["balance"])) for it in rows] == paid, printed[-2000:]

    def check_lookup(self, *where: object) -> None:
        command = [self.binary, "lookup", f"{PAYER}:{self.keys[0]}", "--json", *where]
        found = json.loads(run(*command, env=None if where else self.env))
        assert (found["status"], found["amount"]) == ("completed", 1), found

    def is_whole(self) -> bool:
        command = words([self.binary, "status", "--json", "--no-gateways"])
        status = json.loads(subprocess.run(command, env=self.env, capture_output=True).stdout)
        replicas = [it for shard in status["shards"] for it in shard["replicas"]]
        return all(it["role"] in ("leader", "follower") and not it["trouble"] for it in replicas)

    def replace(self) -> None:
        self.ask("fault", "wipe-follower", "--shard", 0)
        self.ask("fault", "heal", "--shard", 0)
        self.until("the empty machine", self.is_whole)

    def restore(self) -> Result:
        with Stage(self.args.dir) as stage:
            data, began = stage.dir / "data", time.monotonic()
            shape = ["--dev", "--replicas=1", "--machines=1", "--dir", data]
            run(self.binary, "restore", *self.store, *shape)
            result = {"restore_s": time.monotonic() - began, "restored_mib": mib(data)}
            (port,) = free_ports(1)
            stage.spawn(self.binary, "dev", "--dir", data, "--port", port)
            stage.until("the restored", lambda: "Ready at" in Path(stage.log.name).read_text())
            url = ["--url", f"http://127.0.0.1:{port}"]
            run(self.binary, "audit", *url)
            self.check_statement(*url)
            self.check_lookup(*url)
        return result

    def probe(self) -> Result:
        result: Result = {}
        steps = {"statement": self.check_statement, "lookup": self.check_lookup}
        for name, step in (steps | {"replace": self.replace}).items():
            began = time.monotonic()
            step()
            result[f"{name}_s"] = time.monotonic() - began
        return result | self.restore()


def main() -> None:
    parser = arguments(__doc__, seconds=0)
    parser.add_argument("--rate", type=int, default=25_000, help="of the wallet mix")
    parser.add_argument("--young", type=int, default=5, help="minutes of the first load")
    parser.add_argument("--minutes", type=int, default=60, help="of the second")
    parser.add_argument("--retention", type=float, default=2, help="in minutes")
    parser.add_argument("--shards", type=int, default=5, help="on five servers")
    parser.add_argument("--rtt", default="2ms", help="between the servers")
    args, table = parser.parse_args(), Table()
    with Soak(args) as soak:
        soak.fund()
        for minutes, row in ((args.young, "young"), (args.minutes, "old")):
            soak.load(minutes)
            for _ in range(args.runs):
                table.add(row, soak.probe())
    table.summarize("statement_s", "lookup_s", "replace_s", "restore_s", "restored_mib")


if __name__ == "__main__":
    main()
