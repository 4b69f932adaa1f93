"""Answers that could mislead, through HTTP, the Python client and the command line."""

import json
import os
import subprocess
import time

import pytest
from conftest import BINARY, dev_cluster

from tollgate import TollgateError


def run(dev, line, **env):
    env = os.environ | {"TOLLGATE_URL": dev.url} | env
    ran = subprocess.run([BINARY, *line.split()], env=env, capture_output=True, text=True)
    return ran.returncode, ran.stdout + ran.stderr


def test_a_hold_that_is_met_as_a_transfer_says_how_it_stands(cluster):
    ledger, alice, bob = cluster.client(), cluster.wallet(0, 100), cluster.wallet(1)
    for key in ["active", "voided", "captured", "expired", "rejected"]:
        amount, lifetime_ms = 500 if key == "rejected" else 5, 1 if key == "expired" else None
        ledger.authorize(key=key, payer=alice, amount=amount, expires_in_ms=lifetime_ms)
    ledger.void(f"{alice}:voided")
    paid = ledger.transfer(key="k", payer=alice, payee=bob, amount=5, hold=f"{alice}:captured")
    assert (paid.kind, paid.hold_status) == ("payment", None)
    while ledger.hold(f"{alice}:expired").status == "active":
        time.sleep(0.05)

    for key in ["active", "voided", "captured", "expired", "rejected"]:
        found = ledger.lookup(f"{alice}:{key}")
        assert (found.kind, found.hold_status) == ("hold", key)
        with pytest.raises(TollgateError, match=f"which is {key}") as conflict:
            ledger.transfer(key=key, payer=alice, payee=bob, amount=5)
        assert conflict.value.existing.hold_status == key
    assert {event.kind for event in ledger.history(alice)} == {"issue", "hold", "payment"}


def test_a_refused_opening_says_whether_it_may_have_opened_some(cluster):
    ledger, taken = cluster.client(), cluster.wallet(0)
    for ids, is_partial in [([taken, 4], False), ([taken, 5], True)]:
        with pytest.raises(TollgateError, match="asset_mismatch") as refusal:
            ledger.open_wallets(ids, asset="EUR")
        assert refusal.value.may_have_happened == is_partial
        assert ("may be open" in refusal.value.detail) == is_partial
        code, said = run(cluster, f"wallet open {ids[0]} {ids[1]} --asset EUR")
        assert (code, "may be open" in said) == (3, is_partial)
    assert ledger.wallets([4]) == [None]

    # The first request opens these, and the second is refused whole.
    with pytest.raises(TollgateError, match="asset_mismatch") as refusal:
        ledger.open_wallets([8] * 100_000 + [taken], asset="EUR")
    assert refusal.value.may_have_happened


@pytest.mark.parametrize("per_second", [1, 10**6, 10**9])
def test_a_time_in_another_unit_is_refused(cluster, per_second):
    ledger, wallet, now = cluster.client(), cluster.wallet(0, 5), int(time.time()) * per_second
    for read in [
        lambda: ledger.balance_at(wallet, now),
        lambda: list(ledger.history(wallet, to_ms=now)),
        lambda: list(ledger.history(wallet, from_ms=now)),
    ]:
        with pytest.raises(TollgateError, match=f"{now} is not a time in Unix milliseconds"):
            read()


def test_an_audit_blames_the_token_that_may_not_take_it():
    with dev_cluster("--shards=2", "--replicas=1", "--secure") as dev:
        root = (dev.dir / "secrets/root.token").read_text().strip()
        ca = {"TOLLGATE_CA": str(dev.dir / "secrets/ca.pem")}
        _, said = run(dev, "token create finance --scopes read", TOLLGATE_TOKEN=root, **ca)
        answer = run(dev, "audit", TOLLGATE_TOKEN=said.split()[0], **ca)
    assert answer == (1, "error: cannot audit: the token lacks the audit scope\n")


def test_an_audit_without_a_shard_gives_no_sums(dev):
    dev.fault("lose-majority", 1)
    code, said = run(dev, "audit --json")
    assert (code, list(json.loads(said))) == (1, ["balanced", "findings"])
