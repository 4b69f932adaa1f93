"""A dev cluster of real processes, for each test module."""

import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import count
from pathlib import Path

import httpx
import pytest

from tollgate import Client, new_key

ROOT = Path(__file__).parent.parent
BINARY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug/tollgate"
# How long anything may take. Only a failing test waits this long.
PATIENCE_S = 90
# Under these, a machine that is merely busy causes no election, downgrade or timeout.
SETTINGS = [
    "heartbeat_ms=100",
    "election_timeout_ms=1500",
    "pending_timeout_ms=60000",
    "caps.age_ms=60000",
    "checkpoint_interval_ms=1000",
]
SHARDS = 4
ROWS = count(100_000)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Modules run side by side. Users of `Cluster` share the saved samples' addresses, so they
    take turns unless each worker has a network of its own."""
    for item in items:
        if item.get_closest_marker("xdist_group"):
            continue
        if not hasattr(item.module, "Cluster"):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))
        elif "TOLLGATE_OWN_NETWORK" not in os.environ:
            item.add_marker(pytest.mark.xdist_group("samples"))


@dataclass
class Dev:
    url: str
    dir: Path

    def client(self, **options) -> Client:
        return Client(self.url, **{"deadline_s": PATIENCE_S} | options)

    def wallet(self, shard: int, funds: int = 0) -> int:
        wallet = next(ROWS) * SHARDS + shard
        with self.client() as ledger:
            ledger.open_wallets([wallet])
            if funds:
                assert ledger.issue(key=new_key(), to=wallet, amount=funds).status == "completed"
        return wallet

    def fault(self, action: str, shard: int, **options) -> None:
        body = {"action": action, "shard": shard} | options
        httpx.post(f"{self.url}/v1/faults", json=body, timeout=PATIENCE_S).raise_for_status()

    def wait_until_whole(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            time.sleep(0.5)
            status = httpx.get(f"{self.url}/v1/status", timeout=PATIENCE_S).json()
            if status["healthy"] and not any(shard["links_down"] for shard in status["shards"]):
                return
            assert time.monotonic() < deadline, status

    def run(self, *command) -> str:
        """Runs a program against this cluster, and gives what it printed."""
        env = os.environ | {"TOLLGATE_URL": self.url}
        ran = subprocess.run(command, env=env, cwd=self.dir, capture_output=True, text=True)
        assert ran.returncode == 0, ran.stdout + ran.stderr
        return ran.stdout


@contextmanager
def dev_cluster(*flags: str, kept: Path | None = None) -> Iterator[Dev]:
    """It runs in the folder `kept`, or else in a temporary one."""
    settings = [f"--set={setting}" for setting in SETTINGS]
    with tempfile.TemporaryDirectory(prefix="tollgate-") as temporary:
        dir = kept or temporary
        command = [BINARY, "dev", "--port=0", f"--dir={dir}", *settings, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                ready = next(line for line in process.stdout if line.startswith("Ready at "))
                yield Dev(ready.split()[-1], Path(dir))
            finally:
                process.terminate()
                process.communicate()


@pytest.fixture(scope="module")
def cluster() -> Iterator[Dev]:
    with dev_cluster(f"--shards={SHARDS}", "--replicas=3") as dev:
        yield dev


@pytest.fixture
def dev(cluster: Dev) -> Dev:
    """The module's cluster, healed of what the last test did to it."""
    for shard in range(SHARDS):
        cluster.fault("heal", shard)
    cluster.wait_until_whole()
    return cluster
