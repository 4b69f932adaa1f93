"""Open bugs, on real processes. Each test is expected to fail, and only in `expect`."""

import json
from itertools import count

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet

from tollgate import new_key


class StillOpen(Exception):
    """It is no AssertionError, so a case that could not be staged fails its test."""


def open_bug(number):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=f"bug {number}")


def expect(holds, seen):
    if not holds:
        raise StillOpen(seen)


@pytest.fixture
def fleet(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        yield fleet


def found(fleet, *flags, names="a", up=()):
    fleet.init(*flags, names=names)
    fleet.up("--found", *up)
    fleet.wait_until_healthy()


def deposit(fleet, wallet):
    with fleet.client() as ledger:
        ledger.open_wallets([wallet])
        return ledger.issue(key=new_key(), to=wallet, amount=5).id


@open_bug(565)
def test_the_status_or_the_alert_tells_that_the_memory_budget_refuses_wallets(fleet):
    found(fleet, "--shards=4", up=["--memory=1GiB"])
    with fleet.connect() as http:
        for first in count(1, 100_000):
            answer = http.post(
                "/v1/wallets", json={"range": {"first": first, "last": first + 99_999}}
            )
            if answer.json().get("code") == "wallet_limit":
                break
            assert first < 20_000_000, answer.text
        lines = [it.split() for it in http.get("/metrics").text.splitlines()]
        advice = http.get("/v1/status").json()["advice"]

    def values(metric):
        return [float(it[-1]) for it in lines if it and it[0].split("{")[0] == metric]

    # This is the rule of TollgateWalletsNearLimit.
    share = max(values("tollgate_wallets")) / min(values("tollgate_wallets_max"))
    expect(share > 0.8 or "budget" in json.dumps(advice), (share, advice))


@open_bug(566)
def test_the_status_advises_replacing_a_machine_that_was_declared_lost(fleet):
    found(fleet, "--shards=1", names="abc")
    deposit(fleet, 1)
    fleet.power_off()
    for name in "ab":
        fleet.start(name)
    wait_until("c is missed", lambda: "tollgate lost c" in fleet._try("status").stdout)
    said = []

    def is_led():
        for name in "ab":
            fleet._try("lost", "c", f"--dir={name}")
        said.append(fleet._try("status").stdout)
        return "1 of 1 shard led" in said[-1]

    wait_until("the shard goes on without c", is_led)
    expect("tollgate replace" in said[-1], said[-1])
