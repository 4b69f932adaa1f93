"""What a retention keeps and refuses, also when it is set late or is raised. And the dates of what is kept."""

import csv
import json
import re
import time
from pathlib import Path

from testbed import hardware

from .caller import STEADY, alone, events, expect, new_key, until

SMALL_SNAPSHOTS = ["snapshot_bytes=131072"]
# This is far more than a probe takes, and far less than its clocks are wrong by.
DATE_SLACK_S = 3600


def restart_with_retention(it, seconds):
    it.cluster.stop()
    path = it.cluster.folder / "cluster.toml"
    text = re.sub(r"(?m)^retention_hours = .*\n", "", path.read_text())
    text = re.sub(r"(?m)^revision = (\d+)", lambda old: f"revision = {int(old[1]) + 1}", text)
    path.write_text(text.replace("[settings]\n", f"[settings]\nretention_hours = {seconds / 3600}\n"))
    it.heal()


def make_history(it, payer, payee):
    """A shard forgets only as it has traffic."""
    it.insist("POST", "/v1/transfers/batch", [it.payment(payer, payee, 1) for _ in range(500)])


def first_transfer_after(it, cursor, wallet):
    """The first event of a wallet's stream that is about a transfer, or else the stream's problem."""
    stream = it.send("GET", f"/v1/events?cursor={cursor}&wallet={wallet}")
    if stream.status != 200:
        return json.load(stream)
    return next(event for event in events(stream) if "key" in event or "code" in event)


@alone("D27", retention_s=0, settings=SMALL_SNAPSHOTS, is_slow=True)
def what_came_before_a_retention_is_kept_for_one_more(it):
    payer, payee, busy, retention_s = it.wallet(0, 100), it.wallet(0), it.wallet(0, 10**9), 10
    cursor = it.insist("GET", "/v1/status")["cursor"]
    keys = ["plain", new_key(ahead_s=-86_400), new_key()]
    requests = [it.payment(payer, payee, 1) | {"key": key} for key in keys]
    for request in requests:
        expect(it.insist("POST", "/v1/transfers", request), status="completed")
    # They are older than the retention when it begins, and are far from the end of the history.
    for _ in range(retention_s + 2):
        make_history(it, busy, busy + 4000)
        time.sleep(1)
    began = time.monotonic()
    restart_with_retention(it, retention_s)

    def is_forgotten():
        make_history(it, busy, busy + 4000)
        resends = [it.insist("POST", "/v1/transfers", request) for request in requests]
        kept, first = {event["key"] for event in it.history(payee)}, first_transfer_after(it, cursor, payee)
        if (age_s := time.monotonic() - began) < retention_s:
            assert all(resend.get("status") == "completed" for resend in resends), (age_s, resends)
            assert kept == set(keys) and first.get("code") != "cursor_expired", (age_s, kept, first)
        return first.get("code") == "cursor_expired" and all("code" in resend for resend in resends)

    until(is_forgotten, "all of it was forgotten", 120)
    expect(it.insist("GET", f"/v1/wallets/{payee}"), final=3)


@alone("D27", retention_s=10, settings=SMALL_SNAPSHOTS, is_slow=True)
def history_outlasts_a_key_that_was_old_when_it_was_used(it):
    payer, payee, busy = it.wallet(0, 100), it.wallet(0), it.wallet(0, 10**9)
    cursor, began = it.insist("GET", "/v1/status")["cursor"], time.monotonic()

    def is_paid():
        request = it.payment(payer, payee, 1) | {"key": new_key(ahead_s=-7)}
        return it.insist("POST", "/v1/transfers", request).get("status") == "completed"

    def is_forgotten():
        make_history(it, busy, busy + 4000)
        is_gone = not list(it.history(payee)) or first_transfer_after(it, cursor, payee).get("code") == "cursor_expired"
        assert not is_gone or time.monotonic() - began >= 10, "it was forgotten early"
        return is_gone

    until(is_paid, "an old key was taken")
    until(is_forgotten, "it was forgotten", 120)


@alone("D28", retention_s=5, settings=SMALL_SNAPSHOTS, is_slow=True)
def escrow_that_outlasts_its_key_still_has_its_events(it):
    payer, away, busy = it.wallet(0, 10), it.wallet(1), it.wallet(0, 10**9)
    it.lose_shard()
    paid, refunded = (it.insist("POST", "/v1/transfers", it.payment(payer, to, 5, "fast")) for to in (away, 4001))

    def is_forgotten():
        make_history(it, busy, busy + 4000)
        return not list(it.history(payer))

    until(is_forgotten, "the debits were forgotten", 120)
    # Only a snapshot now knows of the escrow.
    it.cluster.stop()
    it.heal()

    def ends():
        return {(event["id"], event["type"]) for wallet in (payer, away) for event in it.history(wallet)}

    wanted = {(paid["id"], "completed"), (paid["id"], "credited"), (refunded["id"], "refunded")}
    until(lambda: ends() == wanted, f"the events were {wanted}")
    for wallet in (payer, away):
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=5)


@alone("D30", retention_s=86_400, is_slow=True)
def a_raised_retention_takes_no_key_from_the_future(it):
    payer, payee = it.wallet(0, 100), it.wallet(0)
    until(lambda: it.pay(payer, payee, 1, key=new_key(-2 * 86_400)).get("code") == "expired", "the horizon had a date")
    restart_with_retention(it, 30 * 86_400)
    answer = it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1) | {"key": new_key(ahead_s=29 * 86_400)})
    assert answer.get("status") != "completed", "a key that is dated 29 days ahead was paid"
    expect(answer, code="invalid_key", effect="none")


def expect_true_dates(it, wrong, ahead_s=hardware.YEAR_S):
    """Those servers' clocks are so far ahead from their start."""
    cluster, payer, payee = it.cluster, it.wallet(0, 100), it.wallet(1)
    cluster.stop()
    if ahead_s >= hardware.YEAR_S:
        # The usual certificates last a year, so those servers would take them for expired.
        assert it.run("cert", "rotate", "--unchecked", "--valid-for=730d", f"--secrets={cluster.folder}/secrets") == 0
    hardware.prepare(cluster)
    for server in wrong:
        Path(server.environment["CLOCK_SHIFT"]).symlink_to(str(ahead_s))
    it.heal()
    until(lambda: all(shard["leader"] == 0 for shard in it.status()["shards"]), "seat 0 led every shard")
    expect(paid := it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1)), status="completed")
    assert it.run("backup", backup := cluster.folder / "backup") == 0
    assert it.run("export", out := cluster.folder / "export", "--from", backup) == 0
    dates = {"backup": json.loads((backup / "manifest.json").read_text())["backup"]["at_ms"]}
    until(lambda: it.insist("GET", "/v1/status")["checkpoint"], "the gateway had summed a checkpoint")
    dates["checkpoint"] = it.insist("GET", "/v1/status")["checkpoint"]["at_ms"]
    dates |= {event["type"]: event["at_ms"] for event in it.history(payer) if event["id"] == paid["id"]}
    rows = csv.DictReader((out / "history.csv").open())
    dates |= {f"exported {row['step']}": int(row["at_ms"]) for row in rows if row["id"] == paid["id"]}
    for what, at_ms in dates.items():
        assert abs(at_ms / 1000 - time.time()) < DATE_SLACK_S, f"it was misdated: {what}, {dates}"


@alone("D79", settings=STEADY, is_slow=True)
def a_leaders_wrong_clock_misdates_nothing(it):
    expect_true_dates(it, it.cluster.shards[0][:1])


@alone("D79", settings=STEADY, is_slow=True)
def nor_does_it_with_the_usual_certificates(it):
    expect_true_dates(it, it.cluster.shards[0][:1], ahead_s=300 * 86_400)


@alone("D79", settings=STEADY, is_slow=True, open_bug=(213, "it was misdated"))
def most_clocks_being_wrong_misdates_nothing(it):
    expect_true_dates(it, it.cluster.shards[0][:2])
