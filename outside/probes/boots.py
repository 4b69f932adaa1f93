"""What a container's start brings: a founding, a change of the files' group, and health checks."""

import os
import shutil

from testbed import disks

from .caller import STEADY, alone, expect, until
from .losses import expect_waiting
from .machines import stop


def lose_disk_and_mark(it, up):
    stop(up)
    for log in (folder := it.cluster.folder / up.machine).rglob("*.log"):
        disks.remove_marks(log)
    shutil.rmtree(folder)


def apply_group(server):
    for path in (server.folder, *server.folder.rglob("*")):
        os.chown(path, -1, path.stat().st_gid)


@alone("D90", machines=3)
def empty_disks_begin_nothing_while_an_old_one_is_down(it):
    wallet, (*emptied, survivor) = it.wallet(0, 5), it.cluster.processes
    stop(survivor)
    for up in emptied:
        lose_disk_and_mark(it, up)
    for up in emptied:
        place = f"--cluster={it.cluster.folder}/cluster.toml", f"--dir={it.cluster.folder / up.machine}"
        assert it.run("found", f"--machine={up.machine}", *place, *it.cluster.layout) == 0, "it was not founded"
        up.start()
    until(lambda: it.is_listening(0), "the gateway had started")
    expect_waiting(it, wallet)
    survivor.start()
    expect_waiting(it, wallet)


@alone("D91", settings=STEADY)
def a_change_of_group_stops_no_shard_and_hides_no_rollback(it):
    wallet, (holder, changed, behind) = it.wallet(0, 5), it.cluster.shards[0]
    it.cluster.stop()
    for server in it.cluster.servers:
        apply_group(server)
    it.heal()
    behind.kill()
    changed.kill()
    disks.keep_volume(changed)
    # The shard now needs this disk, for which only its mark speaks.
    apply_group(changed)
    changed.start()
    expect(it.insist("POST", "/v1/issues", {"key": "late", "to": wallet, "amount": 1}), status="completed")
    holder.kill()
    changed.kill()
    disks.revert_volume(changed)
    apply_group(changed)
    changed.start()
    behind.start()
    expect_waiting(it, wallet)
    it.heal()
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=6)


@alone("D92")
def health_covers_the_gateways_and_readiness_the_leaders(it):
    (gateway := it.cluster.gateways[-1]).kill()
    assert it.run("status", "--check") and not it.run("status", "--check", f"--no-gateways={gateway.machine}")
    gateway.start()
    it.heal()
    gateway.pause()
    assert it.run("status", "--check"), "a gateway that hangs was called healthy"
    it.lose_shard()
    assert 1 in it.ask("GET", "/readyz")["unreachable"]
    for server in it.cluster.servers:
        server.pause()
    until(lambda: it.send("GET", "/readyz", token="").status == 503, "the gateway was not ready", 4)
    assert it.is_listening(0)


@alone("P12", shards=9, settings=STEADY, is_shared=False)
def a_restart_just_after_vouch_still_asks_every_shard(it):
    # Bug 329. If the replicas share out the asking, the payee's shard falls to the seat that stays away.
    returning, payer, payee = it.cluster.shards[0][:2], 90, 92
    it.insist("POST", "/v1/wallets", {"ids": [payer, payee]})
    expect(it.issue(payer, 5), status="completed")
    for server in returning:
        server.kill()
        disks.keep_volume(server)
    it.heal()
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 5)), status="completed")
    for server in set(it.cluster.servers) - set(it.cluster.shards[2]):
        server.kill()
    for server in returning:
        disks.revert_volume(server)
        disks.reboot(server)
        server.start()
    for server in returning:
        until(lambda server=server: it.run("vouch", f"--dir={server.folder}") == 0, "it was vouched for")
        server.kill()
        server.start()
    for _ in range(3):
        expect_waiting(it, payer)
