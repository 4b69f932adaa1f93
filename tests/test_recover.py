"""This program recovers a backup of the last release from the events that release recorded."""

import json
import shutil

import pytest
from conftest import BINARY
from released.cluster import build
from released.fleet import Fleet


def pay(key, payer, payee, amount, **more):
    return "/v1/transfers", {"key": key, "from": payer, "to": payee, "amount": amount, **more}


LEGS = [{"to": to, "amount": 10} for to in (2, 4, 5, 7)]
# Wallets 4 and 5 are opened between these, so a resend would pay what has come back.
EARLIER = [
    pay("rent", 1, 2, 60),
    ("/v1/issues", {"key": "funds", "to": 1, "amount": 500}),
    pay("rent-2", 1, 2, 60, reference='=a,"b"\n'),
    ("/v1/transfers", {"key": "order", "from": 1, "legs": LEGS}),
]
LATER = [
    pay("anew", 1, 5, 10),
    pay("onward", 5, 4, 10),
    pay("back", 2, 1, 20, refund_of="1:rent-2"),
    ("/v1/holds", {"key": "cart", "from": 1, "amount": 50, "expires_in_ms": 3_600_000}),
    pay("part", 1, 2, 20, hold="1:cart", keep=True),
]


def answers(fleet, requests):
    with fleet.connect() as http:
        return [http.post(path, json=body).raise_for_status().json() for path, body in requests]


@pytest.mark.parametrize("source", ["lost", "stream"], ids=["an export", "a stream"])
def test_the_events_of_the_last_release_bring_back_every_outcome(source, tmp_path):
    with Fleet(build("f6c168bc"), tmp_path) as old:
        old.found()
        old.run("wallet", "open", "1-2", "7")
        old.run("backup", "backup")
        answers(old, EARLIER)
        old.run("wallet", "open", "4-5")
        answers(old, LATER)
        told = answers(old, EARLIER + LATER)
        old.run("export", "lost")
        with old.connect() as http:
            pages = [http.get(f"/v1/wallets/{it}/history").json() for it in (1, 2, 4, 5, 7)]
        events = [json.dumps(event) for page in pages for event in page["events"]]
        (tmp_path / "stream").write_text("\n".join(events))

    for name in ["secrets", *"abc"]:
        shutil.rmtree(tmp_path / name)
    (tmp_path / "cluster.toml").unlink()
    with Fleet(BINARY, tmp_path) as new:
        new.init("--restore=backup")
        assert "made for backup" in old.refusal(1, "restore", "backup", "--machine=a", "--dir=a")
        for name in new.machines:
            new.run("restore", "backup", f"--machine={name}", f"--dir={name}")
        new.up()
        new.wait_until_healthy()
        needs = ["--past-gaps"] if source == "stream" else []
        assert new.report("recover", source, *needs)["refused"] == []
        new.run("set", "--reset", "recovering")
        for now, before in zip(answers(new, EARLIER + LATER), told, strict=True):
            assert {name: now[name] for name in before} == before
        new.run("export", "now")
        for name in ("balances.csv", "holds.csv"):
            assert (tmp_path / "now" / name).read_text() == (tmp_path / "lost" / name).read_text()
        [excess] = answers(new, [pay("more", 2, 1, 41, refund_of="1:rent-2")])
        assert excess["reason"] == "exceeds_payment"
