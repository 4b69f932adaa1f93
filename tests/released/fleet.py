"""Machines that each run a release of their own, and a load that goes on while they change."""

import json
import os
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any

from tollgate import Client, Tier, new_key

from .cluster import PATIENCE_S, Cluster
from .write import PATIENT

SHARDS = 3
# Each of pytest's processes has addresses of its own.
SUBNET = "127.14." + os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")
TIERS: list[Tier] = ["instant", "fast", "safe"]
_first_wallets = count(1_000_000, 1_000_000)


class Fleet(Cluster):
    """Machines `a`, `b` and `c`, which lead one shard each."""

    def init(self, *flags: str, names: str = "abc") -> None:
        machines = [f"{name}={SUBNET}.{host}:18400" for host, name in enumerate(names, 1)]
        shape = [f"--replicas={len(names)}", *(f"--set={it}" for it in PATIENT)]
        self.run("init", "--base-port=18401", *shape, *machines, *flags)

    def found(self, *flags: str) -> None:
        often = ["--set=snapshot_bytes=20000", "--set=checkpoint_interval_ms=1000"]
        self.init(f"--shards={SHARDS}", *often)
        self.up("--found", *flags)
        self.wait_until_healthy()

    def by(self, binary: Path) -> "Fleet":
        """The same machines, with commands and starts by this program."""
        other = Fleet(binary, self.folder)
        other._running = self._running
        return other

    def start(self, name: str, *flags: str) -> subprocess.Popen[bytes]:
        self._spawn(name, "up", f"--machine={name}", f"--dir={name}", *flags)
        return self._running[name]

    def drain(self, name: str) -> None:
        self._running[name].terminate()
        self._running.pop(name).wait()

    def restart(self, *names: str) -> None:
        for name in names:
            self.drain(name)
            self.start(name)
            self.wait_until_healthy()

    def report(self, *arguments: str) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def formats(self) -> set[int]:
        """Those of all servers' folders."""
        files = [*self.folder.glob("?/server/server"), *self.folder.glob("?/replicas/*/server")]
        return {int(file.read_text().splitlines()[0].split()[-1]) for file in files}

    def logs(self, machines: str = "?") -> str:
        return "".join(log.read_text() for log in self.folder.glob(f"{machines}/logs/*.log"))

    def client(self) -> Client:
        urls = [f"https://{it['host']}:{it['gateway_port']}" for it in self.file["machines"]]
        ca = self.folder / "secrets/ca.pem"
        return Client(urls, token=self._root_token(), ca=ca, deadline_s=PATIENCE_S)

    def bench(self, seconds: int, is_gentle: bool = True) -> None:
        """Runs a native client, and checks its history. Unless machines crash, nothing may fail."""
        first = next(_first_wallets)
        history = f"history-{first}.jsonl"
        load = ["--mix=market", "--rate=150", "--wallets=300", f"--first-wallet={first}"]
        times = [f"--duration={seconds}s", "--warmup=0s", f"--deadline={PATIENCE_S}s"]
        report = self.report("bench", "--quiet", f"--history={history}", *load, *times)
        self.run("check", history)
        outcomes = report["outcomes"]
        assert report["violations"] == 0 and outcomes["completed"] > 0
        failed = [outcomes[it] for it in ["refused", "shed", "timed_out"]]
        failed += [report["reverts"]["count"], report["failed_reads"]]
        assert not (is_gentle and any(failed)), (failed, report["refusals"])


@contextmanager
def repeating(work: Callable[[], object]) -> Iterator[None]:
    """Does `work` over and over until the block has ended, and raises what it has raised."""
    ended = threading.Event()

    def repeat() -> None:
        while not ended.is_set():
            work()

    with ThreadPoolExecutor() as pool:
        result = pool.submit(repeat)
        try:
            yield
        finally:
            ended.set()
        result.result()


@contextmanager
def paying_over_http(fleet: Fleet) -> Iterator[None]:
    """Pays across shards without a pause. Every payment must complete, once."""
    payer = next(_first_wallets)
    paid: list[str] = []
    with fleet.client() as ledger:
        ledger.open_wallets([payer, payer + 1])
        ledger.issue(key=new_key(), to=payer, amount=10**9)

        def pay() -> None:
            tier = TIERS[len(paid) % 3]
            answer = ledger.transfer(
                key=new_key(), payer=payer, payee=payer + 1, amount=1, tier=tier
            )
            paid.append(answer.id)

        with repeating(pay):
            yield
        while len(paid) % 3:
            pay()
        assert ledger.wallet(payer + 1).final == len(paid) > 100
