"""The history from before a doubling is in a backup once, and on each disk once (bug 554)."""

import os
import shutil

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet

from tollgate import new_key

PAYMENTS = 300_000
WALLETS = range(1, 5)


def bytes_in(folder, pattern):
    files = {it.stat().st_ino: it.stat().st_size for it in folder.glob(pattern) if it.is_file()}
    return sum(files.values())


def send(fleet, batch):
    with fleet.connect() as gateway:

        def completes():
            answer = gateway.post("/v1/transfers/batch", json={"transfers": batch}).json()
            return {it["status"] for it in answer.get("results", [])} == {"completed"}

        wait_until("a batch completes", completes)


def pay(fleet, count):
    """Gives some of the payments."""
    samples = []
    for _ in range(0, count, 5000):
        pairs = [(1 + n % 4, 1 + (n + 1) % 4) for n in range(5000)]
        batch = [
            {"key": new_key(), "from": a, "to": b, "amount": 1, "reference": os.urandom(32).hex()}
            for a, b in pairs
        ]
        send(fleet, batch)
        samples += batch[:4]
    return samples


@pytest.fixture(scope="module")
def doubled(tmp_path_factory):
    with Fleet(BINARY, tmp_path_factory.mktemp("doubled")) as fleet:
        fleet.init("--shards=1", "--set=snapshot_bytes=1000000")
        fleet.up("--found")
        fleet.wait_until_healthy()
        with fleet.client() as ledger:
            ledger.open_wallets(list(WALLETS))
            for wallet in WALLETS:
                ledger.issue(key=new_key(), to=wallet, amount=10**6)
        fleet.samples = pay(fleet, PAYMENTS)
        fleet.run("backup", "before")
        for shards in (2, 4):
            fleet.run("reshard", f"--shards={shards}")
            fleet.wait_until_healthy()
            fleet.samples += pay(fleet, 5000)
        fleet.run("backup", "after")
        yield fleet


def test_a_backup_has_it_once_and_gives_each_half_all_of_it(doubled):
    before, after = (bytes_in(doubled.folder, f"{name}/*") for name in ("before", "after"))
    assert after < 1.2 * before
    doubled.run("backup", "more", "--base=after")
    assert doubled.report("backup", "more", "--verify")["events"] > 4 * PAYMENTS


def test_a_restore_writes_it_once(doubled):
    doubled.run("restore", "after", "--dev", "--replicas=1", "--machines=1", "--dir=restored")
    tables = "**/archive/events/tables/*"
    assert bytes_in(doubled.folder / "restored", tables) < 2 * bytes_in(doubled.folder, "before/*")


def test_an_empty_disk_copies_it_once_and_knows_every_key(doubled):
    doubled.drain("c")
    shutil.rmtree(doubled.folder / "c")
    doubled.start("c")
    doubled.wait_until_healthy()
    a, c = (bytes_in(doubled.folder / name, "**/archive/events/tables/*") for name in "ac")
    assert c < 1.3 * a

    # Then every replica has a history that was copied or linked.
    for name in "ab":
        doubled.drain(name)
        shutil.rmtree(doubled.folder / name)
        doubled.start(name)
        doubled.wait_until_healthy()
    events = doubled.report("backup", "latest")["events"]
    send(doubled, doubled.samples)
    assert doubled.report("backup", "resent")["events"] < events + 20
