"""Open bugs, on real processes. Each test is expected to fail, and only in `expect`."""

import json
import shutil
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster
from released.cluster import wait_until
from released.fleet import Fleet

from tollgate import new_key

KEY = "--store-key=store.key"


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


def store(fleet, name):
    return (fleet.folder / name).as_uri()


def deposit(fleet, wallet):
    with fleet.client() as ledger:
        ledger.open_wallets([wallet])
        return ledger.issue(key=new_key(), to=wallet, amount=5).id


@open_bug(548)
def test_set_does_not_name_a_store_that_was_given_up(fleet):
    found(fleet, "--shards=1", f"--store={store(fleet, 'former')}", KEY)
    fleet.run("store", "attach", store(fleet, "present"), KEY)

    settings = fleet.run("set")
    expect(store(fleet, "former") not in settings, settings)


@open_bug(548)
def test_the_status_does_not_deny_the_store_while_no_shard_has_a_leader(fleet):
    found(fleet, "--shards=1", f"--store={store(fleet, 'store')}", KEY, names="abc")
    wait_until("the store is current", lambda: fleet._try("store", "status").returncode == 0)
    fleet.kill()
    fleet.start("a")
    wait_until("machine a answers", lambda: fleet._try("store", "status").returncode == 3)

    status = fleet.refusal(3, "store", "status")
    expect("store attach" not in status, status)


class SkewedS3(BaseHTTPRequestHandler):
    """Refuses everything, as S3 does if the caller's clock is wrong."""

    def refuse(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
        self.send_response(403)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = refuse


@open_bug(548)
def test_a_wrong_clock_is_not_blamed_on_the_credentials(fleet, monkeypatch):
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
        monkeypatch.setenv(name, "dummy")
    monkeypatch.setenv("no_proxy", "*")
    (fleet.folder / "store.key").write_text("00" * 32)
    with HTTPServer(("127.0.0.1", 0), SkewedS3) as s3:
        threading.Thread(target=s3.serve_forever, daemon=True).start()
        url = f"s3://bucket/ledger?endpoint=http://127.0.0.1:{s3.server_port}"
        said = fleet.refusal(1, "store", "fetch", url, "fetched", KEY)
        s3.shutdown()

    assert "Skewed" in said or "refuses the credentials" in said, said
    expect("Skewed" in said, said)


@open_bug(549)
def test_history_is_served_after_its_store_has_moved_twice(tmp_path):
    first, second, third = (tmp_path / it for it in ["first", "second", "third"])
    (kept := tmp_path / "cluster").mkdir()

    def is_served(dev):
        statement = [BINARY, "statement", "1", f"--url={dev.url}"]
        return paid in subprocess.run(statement, capture_output=True, text=True).stdout

    def pay_until_forgotten(dev):
        def issue(key):
            body = {"key": key, "to": 1, "amount": 5}
            return httpx.post(f"{dev.url}/v1/issues", json=body, timeout=PATIENCE_S).json()

        # On a busy machine a key can be too old when it first arrives.
        tries = ((key, issue(key)) for key in (new_key() for _ in range(20)))
        key, answer = next(it for it in tries if it[1].get("status") == "completed")
        wait_until("its key is too old", lambda: issue(key).get("code") == "expired")
        return answer["id"]

    shape = ["--shards=1", "--replicas=1", "--machines=1", "--set=retention_hours=0.001"]
    with dev_cluster(*shape, f"--store={first.as_uri()}", kept=kept) as dev:
        dev.run(BINARY, "wallet", "open", "1")
        paid = pay_until_forgotten(dev)
        pay_until_forgotten(dev)  # An event is a little younger than its key.
    shutil.copytree(first, second)
    with dev_cluster(kept=kept) as dev:
        dev.run(BINARY, "store", "attach", second.as_uri())
        pay_until_forgotten(dev)
    shutil.rmtree(first)
    with dev_cluster(kept=kept) as dev:
        wait_until("the second store serves the payment", lambda: is_served(dev))
        dev.run(BINARY, "store", "attach", third.as_uri())

    with dev_cluster(kept=kept) as dev:
        deadline = time.monotonic() + 5
        while not is_served(dev):
            expect(time.monotonic() < deadline, "the statement lacks the payment")
            time.sleep(0.2)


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
