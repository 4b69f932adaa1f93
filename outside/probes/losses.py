"""Machines that do not return from a power cut: `tollgate lost`, and the setting `lost_after_ms`."""

import asyncio
import shutil
import time
from itertools import chain

from testbed import disks

from .caller import STEADY, Caller, alone, expect, until
from .histories import SETUP, keep_in_use, pay, power_off, put_in, redemption, start
from .stores_rules import LAG_S
from .traffic import Traffic

LOST_AFTER_S = 6
BY_THEMSELVES = f"lost_after_ms={LOST_AFTER_S * 1000}"
# Longer than that, the grace and an election. A slower machine makes a probe see less, and never makes it fail.
WAIT_S = 12


def without(it, *machines):
    return [server for server in it.cluster.servers if server.machine not in machines]


def declare_lost(it, survivor, *machines):
    return it.cluster.operate("lost", *machines, f"--dir={it.cluster.folder / survivor}")


def expect_refusal(done, reason):
    assert done.returncode == 1 and reason in done.stdout + done.stderr, done


def expect_waiting(it, wallet):
    end = time.monotonic() + WAIT_S
    while time.monotonic() < end:
        expect(it.ask("GET", f"/v1/wallets/{wallet}"), code="unavailable")
        time.sleep(0.2)


def wait_until_up(it, servers):
    """An order is for servers that run."""

    def are_up():
        replicas = (replica for shard in it.status()["shards"] for replica in shard["replicas"])
        return all(replica["role"] for replica, server in zip(replicas, chain(*it.cluster.shards)) if server in servers)

    until(lambda: it.cluster.operate("status", "--json").stdout and are_up(), "they had started")


def cut_power(it, *dead):
    power_off(it.cluster.servers)
    start(it, survivors := without(it, *dead))
    wait_until_up(it, survivors)


@alone("D81 D84", replicas=5, settings=STEADY)
def shards_go_on_without_lost_machines_and_take_them_back(it):
    with Traffic(it) as traffic:
        # A machine without power has no gateway either. One that answers shows that its machine has returned.
        for gateway in it.cluster.gateways:
            if gateway.machine in ("m1", "m2"):
                gateway.kill()
        cut_power(it, "m1", "m2")
        until(lambda: "tollgate lost m1 m2" in it.cluster.operate("status").stdout, "the status named the command")
        assert (done := declare_lost(it, "m3", "m1", "m2")).returncode == 0, done
        traffic.wait_for_more()
        # The survivors remember the order.
        cut_power(it, "m1", "m2")
        traffic.wait_for_more()
        it.heal()
        # A majority now needs both of those that returned.
        power_off([server for server in it.cluster.servers if server.machine in ("m3", "m4")])
        traffic.wait_for_more()
    traffic.check()


@alone("D83 D84", replicas=5, settings=[*STEADY, BY_THEMSELVES])
def survivors_give_up_each_machine_in_turn_but_never_two(it):
    with Traffic(it) as traffic:
        for dead in ("m0", "m3", "m0"):
            cut_power(it, dead)
            traffic.wait_for_more()
            it.heal()
        cut_power(it, "m0", "m1")
        expect_waiting(it, traffic.wallets[0])
        it.heal()
    traffic.check()


@alone("D81 D84", replicas=5, settings=STEADY)
def a_lost_machine_returns_with_the_power_cut_that_takes_another(it):
    with Traffic(it) as traffic:
        for dead in ("m0", "m1"):
            cut_power(it, dead)
            assert (done := declare_lost(it, "m3", dead)).returncode == 0, done
            traffic.wait_for_more()
        it.heal()
    traffic.check()


@alone("D82", replicas=5, settings=STEADY)
def a_machine_is_not_declared_lost_against_the_evidence(it):
    wallet = it.wallet(0, 5)
    cut_power(it, "m1", "m2")
    expect_refusal(declare_lost(it, "m3", "m1"), "m2 either")
    expect_refusal(declare_lost(it, "m3", "m1", "m2", "m0"), "still hears")
    expect_refusal(declare_lost(it, "m3", "m1", "m2", "m99"), "m99")
    power_off(wiped := [server for server in it.cluster.servers if server.machine == "m0"])
    for server in wiped:
        shutil.rmtree(server.folder)
    start(it, wiped)
    wait_until_up(it, wiped)
    expect_refusal(declare_lost(it, "m3", "m1", "m2"), "lost or doubted")
    expect_waiting(it, wallet)
    it.heal()
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=5)


@alone("D85", replicas=5, **SETUP)
def a_lost_machine_and_one_old_volume_lose_nothing(it):
    """The commit was on three disks. One is lost and one goes back, so it is left on a single one."""
    alice, (lost, old, _, *behind) = it.wallet(0, 100), it.cluster.shards[0]
    power_off([old])
    keep_in_use([old], "old")
    it.heal()
    power_off(behind)
    expect(it.insist(*redemption(alice, 70)), status="completed")
    power_off(it.cluster.servers)
    put_in([old], "old")
    cut_power(it, lost.machine)
    assert (done := declare_lost(it, old.machine, lost.machine)).returncode == 0, done
    expect(it.insist("GET", f"/v1/wallets/{alice}"), final=30)


def lose_the_debit(it):
    """Three disks had Alice's payment of 80. Two go back in a power cut, and the third is about to be lost."""
    alice, bob = it.wallet(0, 99), it.wallet(1, 2)
    power_off(it.cluster.shards[0][3:])
    for server in it.cluster.shards[0][1:3]:
        asyncio.run(disks.snapshot_volume(server))
    pay(it, alice, bob, 80)
    power_off(it.cluster.servers)
    put_in(it.cluster.shards[0][1:3], "")
    return alice, bob


@alone("D82 D85", replicas=5, **SETUP | {"settings": [*SETUP["settings"], BY_THEMSELVES]})
def the_only_holder_of_a_known_commit_is_not_declared_lost(it):
    alice, _ = lose_the_debit(it)
    cut_power(it, "m0")
    expect_waiting(it, alice)
    expect_refusal(declare_lost(it, "m1", "m0"), "none of its surviving disks holds")


@alone("D84 D85", replicas=5, **SETUP)
def a_lost_machine_and_two_old_volumes_create_no_money(it):
    """Bob's shard is away when the order is given. With `vouch` in its place, both would have the 80."""
    alice, bob = lose_the_debit(it)
    start(it, survivors := it.cluster.shards[0][1:])
    wait_until_up(it, survivors)
    assert (done := declare_lost(it, "m1", "m0")).returncode == 0, done
    start(it, chain(*it.cluster.shards[1:]))
    expect_waiting(it, alice)
    until(lambda: "missing_commit" in it.cluster.operate("status", "--json").stdout, "the survivors said why")
    # The lost disk has the debit, and its override is the documented remedy.
    it.cluster.heal()
    wait_until_up(it, it.cluster.servers)
    until(lambda: "declared_lost" in it.cluster.operate("status", "--json").stdout, "it had heard of the order")
    assert (done := it.cluster.override(0, 0)).returncode == 0, done
    it.heal()
    for wallet, balance in ((alice, 19), (bob, 82)):
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=balance)
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)


@alone("D150", replicas=5, **SETUP | {"settings": [*SETUP["settings"], BY_THEMSELVES]})
def survivors_give_up_a_machine_only_if_they_hold_all_that_the_store_has(it: Caller) -> None:
    """No other shard hears of a redemption. Three disks had it, of which two go back and the third is lost."""
    folder, servers = it.cluster.folder, it.cluster.shards[0]
    assert it.run("store", "attach", f"file://{folder}/store", f"--store-key={folder}/store.key") == 0
    alice = it.wallet(0, 100)
    cut_power(it, "m0")
    expect(it.insist("GET", f"/v1/wallets/{alice}"), final=100)
    it.heal()
    power_off(servers[3:])
    for server in servers[1:3]:
        asyncio.run(disks.snapshot_volume(server))
    expect(it.insist(*redemption(alice, 70)), status="completed")
    time.sleep(LAG_S)
    until(lambda: it.run("store", "status") == 0, "the store had it")
    power_off(it.cluster.servers)
    put_in(servers[1:3], "")
    cut_power(it, "m0")
    expect_waiting(it, alice)
