"""Every disk is lost after a doubling, and only a copy from before it is left (bug 558)."""

import shutil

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
    """Gives the cluster file from before the doubling."""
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
    empty(fleet, "abc")
    (fleet.folder / "copy").rename(fleet.folder / "a")
    fleet.up()
    return first_file


def test_trust_disk_refuses_that_copy_and_it_serves_the_cluster_from_before(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        first_file = lose_all_but_an_old_copy(fleet)

        def status_has(*words):
            status = fleet._try("status").stdout
            return all(it in status for it in words)

        too_old = "from before the shards were doubled"
        wait_until("the status names the cause", lambda: status_has(too_old, "12 of 12 replicas"))
        assert "before a doubling" in fleet.refusal(1, "trust-disk", "--dir=a", "--yes")

        # The empty disks cannot tell what the longest log holds, so they take the order.
        def have_elected():
            for name in "bc":
                fleet._try("trust-disk", f"--dir={name}", "--yes")
            return fleet._try("status").stdout.count("follower") == 8

        wait_until("every shard has followers", have_elected)
        wait_until("its leaders name the cause", lambda: status_has(too_old))
        assert "rebuilt from peers: it was marked" not in fleet.logs()
        assert "skipped an op" not in fleet.logs()

        # These are the steps of docs/disks.md.
        empty(fleet, "bc")
        for name in ["cluster.toml", "server/cluster.toml", "server/doubled-1"]:
            (tmp_path / "a" / name).unlink()
        for folder in tmp_path.glob("a/server/[23].*"):
            shutil.rmtree(folder)
        (tmp_path / "cluster.toml").write_text(first_file)
        fleet.up()
        wait_until("every replica waits", lambda: status_has("trust-disk", "6 of 6 replicas"))
        fleet.trust_disks()
        with fleet.client() as ledger:
            assert [ledger.wallet(it).final for it in WALLETS] == [5] * 4
