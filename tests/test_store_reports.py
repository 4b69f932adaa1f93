"""What the commands and the status say of a store is so, or says that it is not known. Bug 548."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet

from tollgate import new_key

KEY = "--store-key=store.key"


@pytest.fixture
def fleet(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        yield fleet


def store(fleet, name="store"):
    return (fleet.folder / name).as_uri()


def found(fleet, *flags, names):
    fleet.init("--shards=1", f"--store={store(fleet)}", KEY, *flags, names=names)
    fleet.up("--found")
    fleet.wait_until_healthy()
    with fleet.client() as ledger:
        ledger.open_wallets([1])
        ledger.issue(key=new_key(), to=1, amount=5)
    await_current(fleet)


def await_current(fleet):
    wait_until("the store is current", lambda: fleet._try("store", "status").returncode == 0)


def test_a_store_that_was_given_up_is_not_named_and_says_so_to_its_reader(fleet):
    def fetch(name):
        copy = f"fetched-{new_key()}"
        return fleet._try("store", "fetch", store(fleet, name), copy, KEY).stderr

    found(fleet, names="a")
    assert f'"{store(fleet)}"  (cluster file)' in fleet.run("set")
    fleet.run("store", "attach", store(fleet, "next"), KEY)

    settings = fleet.run("set")
    assert f'"{store(fleet)}"' not in settings
    assert f'"{store(fleet, "next")}"  (tollgate store attach)' in settings
    later = f"Later payments are in {fleet.folder / 'next'}"
    wait_until("the first store names the next", lambda: later in fetch("store"))
    assert "stopped shipping" not in fetch("next")

    fleet.run("store", "detach")
    assert "store." not in fleet.run("set")
    wait_until("the next store says that it has ended", lambda: "nothing later" in fetch("next"))

    fleet.run("store", "attach", store(fleet), KEY)
    assert "stopped shipping" not in fetch("store")


def test_the_status_does_not_deny_the_store_while_no_shard_has_a_leader(fleet):
    found(fleet, names="abc")
    fleet.kill()
    fleet.start("a")
    wait_until("machine a answers", lambda: fleet._try("store", "status").returncode == 3)

    status = fleet.refusal(3, "store", "status")
    assert "store attach" not in status and "no leader" in status


def test_a_new_leader_goes_on_with_the_lag_of_the_last(fleet):
    def lag_ms():
        return json.loads(fleet._try("store", "status", "--json").stdout or "{}").get("lag_ms", 0)

    found(fleet, names="a")
    (fleet.folder / "store").rename(fleet.folder / "away")
    wait_until("the store lags", lambda: lag_ms() > 8_000)
    seen_at = time.monotonic()
    fleet.restart("a")

    passed_ms = 1_000 * (time.monotonic() - seen_at)
    assert lag_ms() > 7_000 + passed_ms
    (fleet.folder / "away").rename(fleet.folder / "store")
    await_current(fleet)


def test_the_status_names_the_store_that_keeps_a_machine_from_being_taken_for_lost(fleet):
    found(fleet, "--set=lost_after_ms=600000", names="abcde")
    fleet.power_off()
    (fleet.folder / "store").rename(fleet.folder / "away")
    for name in "abcd":
        fleet.start(name)

    def is_named():
        status = " ".join(fleet._try("status").stdout.split())
        return "`lost_after_ms` waits" in status and f"the store {fleet.folder / 'store'}" in status

    wait_until("the status names the store", is_named)
    (fleet.folder / "away").rename(fleet.folder / "store")
    wait_until("the store is read", lambda: not is_named())


class RefusingS3(BaseHTTPRequestHandler):
    def refuse(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = f"<Error><Code>{self.server.code}</Code><Token-0>hidden</Token-0></Error>".encode()
        self.send_response(403)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = refuse


@pytest.mark.parametrize(
    ("code", "cause"),
    [
        ("RequestTimeTooSkewed", "clock"),
        ("InvalidObjectState", "archived"),
        ("SignatureDoesNotMatch", "refuses the credentials"),
        ("AllAccessDisabled", "refuses the request"),
    ],
)
def test_a_refusal_is_given_with_its_own_cause(fleet, monkeypatch, code, cause):
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
        monkeypatch.setenv(name, "dummy")
    monkeypatch.setenv("no_proxy", "*")
    (fleet.folder / "store.key").write_text("00" * 32)
    with HTTPServer(("127.0.0.1", 0), RefusingS3) as s3:
        s3.code = code
        threading.Thread(target=s3.serve_forever, daemon=True).start()
        url = f"s3://bucket/ledger?endpoint=http://127.0.0.1:{s3.server_port}"
        said = fleet.refusal(1, "store", "fetch", url, "fetched", KEY)
        s3.shutdown()

    assert code in said and cause in said and "hidden" not in said
    assert ("credentials" in said) == ("credentials" in cause)
