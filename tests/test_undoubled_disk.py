"""Every disk is lost after a doubling, and only a copy from before it is left (bug 558)."""

import shutil
from pathlib import Path

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet

from tollgate import new_key

WALLETS = range(1, 5)


def empty(fleet, names):
    fleet.kill()
    for name in names:
        shutil.rmtree(fleet.folder / name)


def lose_all_but_an_old_copy(fleet):
    """Gives the cluster file from before the doubling, and keeps the folder of c as `later`."""
    fleet.init("--shards=2")
    fleet.up("--found")
    fleet.wait_until_healthy()
    with fleet.client() as ledger:
        ledger.open_wallets(WALLETS)
        for wallet in WALLETS:
            ledger.issue(key=new_key(), to=wallet, amount=5)
    fleet.restart("a")  # It has every commit once it has rejoined.
    fleet.drain("a")
    shutil.copytree(fleet.folder / "a", fleet.folder / "copy", ignore=lambda *_: ["logs"])
    fleet.start("a")
    fleet.wait_until_healthy()
    first_file = (fleet.folder / "cluster.toml").read_text()
    fleet.run("reshard", "--shards=4")
    fleet.run("expand")  # It brings the cluster file up to date.
    with fleet.client() as ledger:
        for wallet in WALLETS:
            ledger.issue(key=new_key(), to=wallet, amount=100)
    fleet.restart("c")
    empty(fleet, "ab")
    (fleet.folder / "c").rename(fleet.folder / "later")
    (fleet.folder / "copy").rename(fleet.folder / "a")
    fleet.up()
    return first_file


def trust_the_empty_disks(fleet):
    def have_rejoined():
        for name in "bc":
            fleet._try("trust-disk", f"--dir={name}", "--yes")
        return fleet._try("status").stdout.count("follower") == 12

    wait_until("every replica has rejoined, and none leads", have_rejoined)


@pytest.mark.parametrize("is_apart", [False, True])
def test_trust_disk_refuses_that_copy_and_it_serves_the_cluster_from_before(
    tmp_path, monkeypatch, is_apart
):
    monkeypatch.setenv("TOLLGATE_PROCESS_PER_REPLICA", str(is_apart).lower())
    with Fleet(BINARY, tmp_path) as fleet:
        first_file = lose_all_but_an_old_copy(fleet)

        def status_has(*words):
            status = fleet._try("status").stdout
            return all(it in status for it in words)

        too_old = "from before the shards were doubled"
        wait_until("the status names the cause", lambda: status_has(too_old, "12 of 12 replicas"))
        assert "before a doubling" in fleet.refusal(1, "trust-disk", "--dir=a", "--yes")

        # The empty disks cannot tell what the longest log holds, so they take the order.
        trust_the_empty_disks(fleet)
        wait_until("they name the cause", lambda: status_has(too_old, "Every replica on a, b, c"))
        assert "rebuilt from peers: it was marked" not in fleet.logs()
        assert "skipped an op" not in fleet.logs()

        # These are the steps of docs/disks.md.
        empty(fleet, "bc")
        servers, replicas = ("replicas/*", "replicas") if is_apart else ("server", "server")
        for pattern in ["cluster.toml", f"{servers}/cluster.toml", f"{servers}/doubled-*"]:
            for path in list(tmp_path.glob(f"a/{pattern}")):
                (shutil.rmtree if path.is_dir() else Path.unlink)(path)
        folders = list(tmp_path.glob(f"a/{replicas}/[23].*"))
        assert len(folders) == 2
        for folder in folders:
            shutil.rmtree(folder)
        (tmp_path / "cluster.toml").write_text(first_file)
        fleet.up()
        wait_until("every replica waits", lambda: status_has("trust-disk", "6 of 6 replicas"))
        fleet.trust_disks()
        with fleet.client() as ledger:
            assert [ledger.wallet(it).final for it in WALLETS] == [5] * 4


def test_a_later_disk_still_serves_after_the_empty_ones_were_trusted(tmp_path):
    """Bug 701."""
    with Fleet(BINARY, tmp_path) as fleet:
        lose_all_but_an_old_copy(fleet)
        trust_the_empty_disks(fleet)
        fleet.drain("c")
        shutil.rmtree(tmp_path / "c")
        (tmp_path / "later").rename(tmp_path / "c")
        fleet.start("c")

        def advises_the_override():
            status = fleet._try("status").stdout
            return "Every replica on c: Most" in status and "Take that disk out" not in status

        wait_until("the status advises trust-disk for it", advises_the_override)
        fleet.trust_disks()
        with fleet.client() as ledger:
            assert [ledger.wallet(it).final for it in WALLETS] == [105] * 4
