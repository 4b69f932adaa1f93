"""Two shards' disks come from different histories, so that Bob has a credit whose debit Alice no longer has.

The debit is lost in any design, since all who knew of it were away. But the credit must not then be served too.
Alice is on shard 0 and Bob on shard 1. Each shard has servers of its own in both layouts, and so goes back alone.
"""

import contextlib
import itertools
import json
import shutil
import time
from pathlib import Path

from testbed import disks, hardware

from .caller import RECOVERY_LIMIT_S, STEADY, alone, expect, new_key, until

# A checkpoint would be recorded by every shard, and each would then be a witness of the lost history.
SETUP = {"may_cut": True, "is_apart": True, "settings": [*STEADY, "checkpoint_interval_ms=3600000"]}
# Longer than the grace and an election. A slower machine makes a probe see less, and never makes it fail.
WATCH_S = 8
# What a shard says once it has found that its disks do not fit, and will not serve on them.
VERDICTS = {"books_disagree", "missing_commit", "superseded_log"}


def power_off(servers):
    for server in servers:
        server.kill()
    for server in servers:
        disks.reboot(server)


def keep(servers, label):
    for server in servers:
        disks.keep_volume(server, label)


def put_in(servers, label):
    for server in servers:
        disks.revert_volume(server, label)


def keep_in_use(servers, label):
    """Keeping a volume alters its files' change times, so it would pass for a copy unless they were written again."""
    keep(servers, label)
    keep(servers, "present")
    put_in(servers, "present")


def start(it, servers):
    """The gateway starts afresh, since it remembers terms that the disks have forgotten."""
    it.cluster.gateways[0].kill()
    for process in (*servers, it.cluster.gateways[0]):
        process.start()
    until(lambda: it.is_listening(0), "the gateway had started")


def separate(it, shard):
    """A shard that has rebooted elects nobody while it cannot ask shard 2, but it does answer the rest."""
    it.cluster.network.cut(it.cluster.shards[shard], it.cluster.shards[2])


def redemption(wallet, amount):
    return "POST", "/v1/redemptions", {"key": new_key(), "from": wallet, "amount": amount}


def pay(it, payer, payee, amount):
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, amount)), status="completed")


@contextlib.contextmanager
def clocks_ahead(it, servers):
    it.cluster.stop()
    hardware.prepare(it.cluster)
    links = [Path(server.environment["CLOCK_SHIFT"]) for server in servers]
    for link in links:
        link.symlink_to("3600")
    it.heal()
    yield
    for link in links:
        link.unlink()


def begin(it):
    """Alice has 99 and Bob 2 on the volumes that are called old."""
    alice, bob = it.wallet(0, 100), it.wallet(1, 1)
    pay(it, alice, bob, 1)
    power_off(it.cluster.servers)
    keep_in_use(it.cluster.servers, "old")
    it.heal()
    return alice, bob


def refuses_the_credit(it, bob, right):
    """Returns whether Bob's shard serves. If it does, he must have the `right` balance."""
    shown, redeemed = it.ask("GET", f"/v1/wallets/{bob}"), it.ask(*redemption(bob, right + 80))
    assert redeemed.get("status") != "completed", f"Bob has redeemed money that no shard has issued: {redeemed}"
    assert shown.get("final", right) == right, f"Bob was shown money that no shard has issued: {shown}"
    return "final" in shown


def watch(it, bob, right):
    """First as the paths are, and then with all of them mended, until one of the two shards has made up its mind."""
    end = time.monotonic() + WATCH_S
    until(lambda: refuses_the_credit(it, bob, right) or time.monotonic() > end, "the watch had ended")
    it.cluster.network.heal()

    def has_a_verdict():
        troubles = [replica["trouble"] or {} for shard in it.status()["shards"][:2] for replica in shard["replicas"]]
        return refuses_the_credit(it, bob, right) or sum(each.get("code") in VERDICTS for each in troubles) >= 2

    until(has_a_verdict, "Bob's shard served, or one of the two said why it would not")


def recover(it, bob):
    """The disks that fit are put in again. No override may be needed."""
    power_off(it.cluster.servers)
    put_in(it.cluster.shards[1], "fitting")
    it.cluster.stop()
    it.heal()
    expect(it.insist("GET", f"/v1/wallets/{bob}"), final=2)
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True, issued=2)


def go_back(it):
    """Every volume of the cluster goes back. Bob's true ones are kept."""
    power_off(it.cluster.servers)
    keep(it.cluster.shards[1], "true")
    put_in(it.cluster.servers, "old")


def bring_bob_back_while_alice_has_no_leader(it, put_in_disks):
    alices, bobs = it.cluster.shards[:2]
    power_off(alices + bobs)
    it.cluster.network.heal()
    separate(it, 0)
    put_in_disks(bobs)
    start(it, alices + bobs)


def swap_for_true(servers):
    keep(servers, "fitting")
    put_in(servers, "true")


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def a_disk_that_returns_after_its_stand_in_has_answered_brings_no_credit_back(it):
    """Bug 182. Its peers go back too, and so forget that it was ever replaced."""
    (alice, bob), cluster = begin(it), it.cluster
    leader, *followers = bobs = cluster.shards[1]
    until(lambda: it.status()["shards"][1]["leader"] == 0, "seat 0 led")
    for server in followers:
        server.kill()
    expect(it.insist("POST", "/v1/transfers", it.payment(alice, bob, 80, "fast")), status="debited")
    # Only the leader's disk takes the credit.
    time.sleep(1)
    power_off(cluster.servers)
    keep_in_use(followers, "true")
    disks.set_aside(leader)
    put_in([server for server in cluster.servers if server not in bobs], "old")
    separate(it, 1)
    start(it, cluster.servers)
    expect(it.insist(*redemption(alice, 99)), status="completed")
    power_off(bobs)
    put_in(followers, "true")
    disks.swap_back(leader)
    cluster.network.heal()
    start(it, bobs)
    watch(it, bob, 2)


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def a_shard_that_returns_after_its_old_disks_have_served_brings_no_credit_back(it):
    """Bug 182. His clocks were ahead in the lost history, so that his true disks have the later terms."""
    (alice, bob), cluster = begin(it), it.cluster
    bobs = cluster.shards[1]
    with clocks_ahead(it, bobs):
        for _ in range(3):
            power_off(bobs)
            it.heal()
        pay(it, alice, bob, 80)
        go_back(it)
    start(it, cluster.servers)
    expect(it.insist(*redemption(alice, 99)), status="completed")
    expect(it.insist("GET", f"/v1/wallets/{bob}"), final=2)
    power_off(bobs)
    swap_for_true(bobs)
    start(it, bobs)
    watch(it, bob, 2)
    recover(it, bob)


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def a_log_that_has_gone_on_does_not_pass_for_one_that_has_gone_back(it):
    """Bug 264. Her clocks were ahead in the lost history, so that all she does later has an earlier term."""
    (alice, bob), cluster = begin(it), it.cluster
    with clocks_ahead(it, alices := cluster.shards[0]):
        power_off(alices)
        it.heal()
        pay(it, alice, bob, 80)
        go_back(it)
    separate(it, 1)
    start(it, cluster.servers)
    expect(it.insist(*redemption(alice, 99)), status="completed")
    bring_bob_back_while_alice_has_no_leader(it, swap_for_true)
    watch(it, bob, 2)
    recover(it, bob)


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def a_shard_that_was_founded_again_does_not_pass_for_one_that_has_gone_back(it):
    """Bug 266. The new founding has served, and its terms are lower than those of the last."""
    cluster, alice, bob = it.cluster, it.wallet(0, 100), it.wallet(1)
    power_off(cluster.shards[0])
    it.heal()
    pay(it, alice, bob, 80)
    power_off(cluster.servers)
    for server in cluster.servers:
        disks.set_aside(server)
        cluster.format(server)
    cluster.stop()
    it.heal()
    expect(it.insist(*redemption(it.wallet(0, 5), 5)), status="completed")
    bring_bob_back_while_alice_has_no_leader(it, lambda servers: [disks.swap_back(server) for server in servers])
    watch(it, bob, 0)


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def money_that_was_passed_on_is_not_spent_twice(it):
    """Bug 281. Alice's shard and Bob's go back together, and only Carol's knows of what he has passed on."""
    (alice, bob), cluster = begin(it), it.cluster
    carol, carols = it.wallet(2), cluster.shards[2]
    pay(it, alice, bob, 80)
    pay(it, bob, carol, 80)
    power_off(cluster.servers)
    put_in([server for server in cluster.servers if server not in carols], "old")
    start(it, cluster.servers)
    only_one_redeems(it, redemption(alice, 99), redemption(carol, 80))


@alone("B1 B13 P1 P12", **SETUP, is_slow=True)
def money_that_was_passed_on_does_not_return_with_the_third_shard(it):
    """Bug 290. Her shard goes back too, and its true volumes return after Alice has spent the money again."""
    (alice, bob), cluster = begin(it), it.cluster
    carol, others = it.wallet(2), cluster.shards[1] + cluster.shards[2]
    # So that their true disks have the later terms.
    with clocks_ahead(it, others):
        power_off(others)
        it.heal()
        pay(it, alice, bob, 80)
        pay(it, bob, carol, 80)
        power_off(cluster.servers)
    keep(others, "true")
    put_in(cluster.servers, "old")
    start(it, cluster.servers)
    expect(it.insist(*(hers := redemption(alice, 99))), status="completed")
    power_off(others)
    put_in(others, "true")
    start(it, others)
    only_one_redeems(it, hers, redemption(carol, 80))


def only_one_redeems(it, *requests):
    redeemed, end = set(), time.monotonic() + 2 * WATCH_S
    while time.monotonic() < end:
        redeemed |= {request[2]["from"] for request in requests if it.ask(*request).get("status") == "completed"}
        assert len(redeemed) < 2, "Alice and Carol have redeemed the same money"
        time.sleep(0.2)


def issue_under_new_leaders(it, wallet, count):
    """Returns the keys."""
    keys = [new_key() for _ in range(count)]
    for key in keys:
        for server in it.cluster.shards[0]:
            server.kill()
        it.heal()
        expect(it.insist("POST", "/v1/issues", {"key": key, "to": wallet, "amount": 1}), status="completed")
    return keys


def transfers_after(it, cursor, wallet):
    """Yields the cursor and the event of each transfer in a wallet's stream, and its problem if it has one."""
    stream = it.send("GET", f"/v1/events?cursor={cursor}&wallet={wallet}")
    deadline = time.monotonic() + RECOVERY_LIMIT_S
    if stream.status != 200:
        yield cursor, json.load(stream)
    for line in stream:
        assert time.monotonic() < deadline, "the stream gave neither the next transfer nor a problem"
        if line.startswith(b"id:"):
            cursor = line[3:].strip().decode()
        elif line.startswith(b"data:") and (event := json.loads(line[5:])).keys() & {"key", "code"}:
            yield cursor, event


def cursors_of(it, wallet, keys):
    """These must be the wallet's first transfers."""
    read = list(itertools.islice(transfers_after(it, "start", wallet), len(keys)))
    assert [event.get("key") for _, event in read] == keys, read
    return [cursor for cursor, _ in read]


@alone("F9 D13", **SETUP, is_slow=True)
def only_the_cursors_of_a_lost_history_expire(it):
    """Bug 258. Each cursor is from a term of its own, which the leader must look for in its archive."""
    wallet, servers = it.wallet(0), it.cluster.servers
    kept = issue_under_new_leaders(it, wallet, 5)
    power_off(servers)
    keep_in_use(servers, "old")
    lost = issue_under_new_leaders(it, wallet, 2)
    cursors = cursors_of(it, wallet, kept + lost)
    power_off(servers)
    put_in(servers, "old")
    it.cluster.stop()
    later = issue_under_new_leaders(it, wallet, 6)
    for cursor, key in zip(cursors, kept[1:] + later[:1]):
        expect(next(transfers_after(it, cursor, wallet))[1], key=key)
    for cursor in cursors[len(kept) :]:
        expect(next(transfers_after(it, cursor, wallet))[1], code="cursor_expired")


def found_again(it):
    """Returns the term of shard 0."""
    power_off(it.cluster.servers)
    for server in it.cluster.servers:
        shutil.rmtree(server.folder)
        it.cluster.format(server)
    it.cluster.stop()
    it.heal()
    return it.status()["shards"][0]["term"]


@alone("F9 D13", replicas=1, is_slow=True)
def a_cursor_expires_though_its_term_is_given_again(it):
    """Bug 258. A lone replica begins with the same term each time that it is founded."""
    term, wallet = found_again(it), it.wallet(0)
    (cursor,) = cursors_of(it, wallet, [it.issue(wallet, 1)["key"]])
    assert found_again(it) == term, "the hard case did not come up"
    it.insist("POST", "/v1/wallets", {"id": wallet})
    for _ in range(5):
        expect(it.issue(wallet, 1), status="completed")
    expect(next(transfers_after(it, cursor, wallet))[1], code="cursor_expired")
