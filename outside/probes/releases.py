"""Real binaries of other releases, where `other_versions_are_turned_away` only imitates them."""

import itertools
import re
import shutil
import subprocess

from testbed.cluster import Cluster

from .caller import SHARDS, Caller, alone, expect
from .disks import digests, expect_no_commit, refuses
from .traffic import Traffic

FIRST_RELEASED_FORMAT = 13


@alone("D39 F13", needs_other_release=True, is_slow=True)
def other_releases_are_turned_away(it):
    ours = it.cluster
    for number, binary in enumerate(it.other_releases):
        wallet, (dead, stranger, _) = it.wallet(0, 5), ours.shards[0]
        # Its commands get no answer from our replicas.
        words = [binary, "redeem", f"--from={wallet}", "--amount=1", "--key=other"]
        done = subprocess.run(words, env=ours.environment(), capture_output=True, text=True)
        assert done.returncode and "version" in done.stderr, done
        # It does not touch our folder.
        stranger.kill()
        before, stranger.command[0] = digests(stranger.folder), binary
        assert "format" in refuses(stranger) and digests(stranger.folder) == before, "it touched our folder"
        # On a folder of its own, it is no peer to make a majority with.
        dead.kill()
        stranger.folder.rename(aside := ours.folder / "aside")
        ours.binary, own_binary = binary, ours.binary
        ours.format(stranger)
        stranger.start()
        expect_no_commit(it, wallet, wallet + SHARDS * 1000)
        assert stranger.child.poll() is None, "the other release did not run"
        stranger.kill()
        # Nor do we touch its folder, unless that is of a format which opens in place.
        before, ours.binary, stranger.command[0] = digests(stranger.folder), own_binary, own_binary
        if not is_released(stranger):
            assert "format" in refuses(stranger) and digests(stranger.folder) == before, "we touched its folder"
        stranger.folder.rename(ours.folder / f"other-{number}")
        aside.rename(stranger.folder)
        it.heal()
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=5)
        upgrade(it, binary, ours.folder / f"upgrade-{number}")


def upgrade(it, binary, folder):
    """A restore of its backup is the way to upgrade, and must give just what that holds."""
    other = Caller(cluster := Cluster(binary, folder, SHARDS, 3, [], False, it.cluster.shared))
    try:
        cluster.found()
        other.heal()
        payer, payee = other.wallet(0, 100), other.wallet(1)
        request = other.payment(payer, payee, 30)
        expect(other.insist("POST", "/v1/transfers", request), status="completed")
        assert other.run("backup", backup := folder / "backup") == 0
        cluster.power_off()
        switch(cluster, it.cluster.binary)
        cluster.restore(backup)
        other.heal()
        expect(other.insist("POST", "/v1/transfers", request), status="completed")
        for wallet, balance in ((payer, 70), (payee, 30)):
            expect(other.insist("GET", f"/v1/wallets/{wallet}"), final=balance)
        expect(other.insist("POST", "/v1/checkpoints"), balanced=True, issued=100)
    finally:
        cluster.power_off()


@alone("D95", needs_other_release=True, is_slow=True)
def a_released_cluster_that_was_killed_opens_in_place(it):
    for number, (binary, has_rebooted) in enumerate(itertools.product(it.other_releases, (False, True))):
        folder, settings = it.cluster.folder / f"in-place-{number}", ["snapshot_bytes=65536"]
        other = Caller(cluster := Cluster(binary, folder, SHARDS, 3, settings, False, it.cluster.shared))
        try:
            cluster.found()
            if not is_released(cluster.servers[0]):
                continue
            other.heal()
            with Traffic(other, pause_s=0) as traffic:
                # The replicas are left with different snapshots, logs and checkpoints, and with money in escrow.
                cluster.shards[0][2].kill()
                traffic.wait_for_more(2000)
                other.lose_shard()
                cluster.power_off() if has_rebooted else cluster.stop()
                switch(cluster, it.cluster.binary)
                other.heal()
                traffic.wait_for_more(500)
                # One replica must now be filled from what the other release wrote.
                (emptied := cluster.shards[0][0]).kill()
                shutil.rmtree(emptied.folder)
                other.heal()
            traffic.check()
        finally:
            cluster.power_off()


def is_released(server):
    return int(re.search(r"format (\d+)", (server.folder / "server").read_text())[1]) >= FIRST_RELEASED_FORMAT


def switch(cluster, binary):
    cluster.binary = binary
    for process in cluster.processes:
        process.command[0] = binary
