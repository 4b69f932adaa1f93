"""`recover` on real processes: its last run, and what it must not be misled by."""

import json
import re
import signal
import socket
import subprocess

import pytest
from conftest import BINARY
from released.cluster import build
from released.fleet import Fleet
from test_groups import pay
from test_wallets import finals, restored


def post(fleet, path, **body):
    with fleet.connect() as http:
        body = {name.removesuffix("_"): value for name, value in body.items()}
        return http.post(f"/v1/{path}", json=body).raise_for_status().json()


@pytest.mark.parametrize("release", [None, "fc1cbfc0"], ids=["this release", "the last release"])
def test_the_last_run_lends_what_a_gap_has_lost_and_takes_no_other_input(tmp_path, release):
    """Bug 541."""
    with Fleet(build(release) if release else BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-3")
        lost.run("backup", "backup")
        post(lost, "issues", key="gone", to=1, amount=100)
        post(lost, "holds", key="gone-too", from_=1, amount=30)
        post(lost, "transfers", key="fuel", from_=1, to=2, amount=30, hold="1:gone-too")
        post(lost, "transfers", key="rent", from_=1, to=2, amount=70)
        post(lost, "transfers", key="on", from_=2, to=3, amount=100)
        lost.run("export", "lost")
    lines = (tmp_path / "lost/events.jsonl").read_text().splitlines(keepends=True)
    kept = [it for it in lines if not json.loads(it).get("key", "").startswith("gone")]
    (tmp_path / "part.jsonl").write_text("".join(kept))

    with restored(tmp_path) as new:
        assert "--past-gaps" in new.refusal(3, "recover", "part.jsonl")
        assert finals(new.client(), 1, 2, 3) == [0, 0, 0]
        for _ in range(2):
            assert "wallet 1 lacks 100" in new.refusal(3, "recover", "part.jsonl", "--past-gaps")
        assert "restore again" in new.refusal(3, "recover", "lost")
        new.run("set", "--reset", "recovering")
        assert finals(new.client(), 1, 2, 3) == [-100, 0, 100]
        assert "balanced" in new.run("backup", "after")


def test_a_run_is_recovered_although_the_retention_is_newer_than_the_backup(tmp_path):
    """Bug 551."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-2")
        post(lost, "issues", key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        post(lost, "runs", name="jan", owner=1, rows=[{"from": 1, "to": 2, "amount": 30}])
        lost.run("export", "lost")

    with restored(tmp_path, "--set=retention_hours=24") as new:
        assert new.report("recover", "lost")["refused"] == []
        assert finals(new.client(), 1, 2) == [70, 30]


def test_a_reference_puts_no_row_into_a_run(tmp_path):
    """Bug 536."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-4")
        lost.run("backup", "backup")
        for wallet in (1, 3):
            post(lost, "issues", key="funds", to=wallet, amount=100)
        run = post(lost, "runs", name="jan", owner=1, rows=[{"from": 1, "to": 2, "amount": 30}])
        post(lost, "holds", key="h", from_=3, amount=5, reference="payroll run jan of 1 #1")
        post(lost, "transfers", key="c", from_=3, to=4, amount=5, hold="3:h")
        lost.run("export", "lost")

    with restored(tmp_path) as new:
        assert "lacks 3:c" in new.refusal(3, "recover", "lost", "--past-gaps")
        new.run("set", "--reset", "recovering")
        with new.connect() as http:
            rows = http.get("/v1/runs/jan?owner=1").json()["rows"]
        assert [it["id"] for it in rows] == [it["id"] for it in run["rows"]]


def test_an_interrupted_recovery_leaves_no_scratch(tmp_path):
    """Bug 552. The store is a socket that never answers."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("backup", "backup")
    (scratch := tmp_path / "scratch").mkdir()

    with restored(tmp_path) as new, socket.create_server(("127.0.0.1", 0)) as store:
        url = f"s3://bucket/ledger?endpoint=http://127.0.0.1:{store.getsockname()[1]}"
        secrets = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
        variables = new._env() | secrets | {"TMPDIR": str(scratch)}
        command = subprocess.Popen([BINARY, "recover", url], cwd=tmp_path, env=variables)
        store.settimeout(60)
        with store.accept()[0]:
            assert list(scratch.iterdir())
            command.send_signal(signal.SIGTERM)
            assert command.wait(60) != 0
        assert list(scratch.iterdir()) == []


def keep_events(tmp_path, is_kept):
    """Saves some events of the export `lost` as `part.jsonl`."""
    lines = (tmp_path / "lost/events.jsonl").read_text().splitlines(keepends=True)
    (tmp_path / "part.jsonl").write_text("".join(it for it in lines if is_kept(json.loads(it))))


def bound(fleet, wallet, version, **bounds):
    with fleet.connect() as http:
        body = bounds | {"bounds_version": version}
        http.patch(f"/v1/wallets/{wallet}", json=body).raise_for_status()


def read_run(fleet, name):
    with fleet.connect() as http:
        run = http.get(f"/v1/runs/{name}?owner=1").raise_for_status().json()
    return run["status"], run["revision"], [(it["id"], it["status"]) for it in run["rows"]]


def test_a_row_that_came_back_changes_no_run(tmp_path):
    """Bug 582. The last release sends a row although its payee's ceiling has no room."""
    first, second = ({"from": 1, "to": to, "amount": 30} for to in (2, 3))
    with Fleet(build("fc1cbfc0"), tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-4")
        post(lost, "issues", key="funds", to=1, amount=500)
        lost.run("backup", "backup")
        for payee in (2, 3):
            bound(lost, payee, 0, max=10)
        paid = second | {"to": 4}
        for name, rows in [("jan", [first]), ("jan", [first]), ("feb", [paid, second])]:
            run = post(lost, "runs", name=name, owner=1, rows=rows)
            assert run["rows"][-1]["status"] == "refunded"
        post(lost, "runs", name="feb", owner=1, rows=[paid], amend=run["revision"])
        bound(lost, 2, 1, max=100)
        post(lost, "runs", name="jan", owner=1, rows=[first])
        before = [read_run(lost, it) for it in ("jan", "feb")]
        lost.run("export", "lost")

    with restored(tmp_path) as new:
        holds = [f"--trust-hold=1:{it}.hold{nth}" for it in ("jan", "feb") for nth in (1, 2, 3)]
        new.run("recover", "lost", "--past-gaps", *holds)
        new.run("set", "--reset", "recovering")
        assert [read_run(new, it) for it in ("jan", "feb")] == before


def test_the_backup_of_an_empty_cluster_takes_any_export(tmp_path):
    """Bug 583."""
    (other := tmp_path / "other").mkdir()
    with Fleet(BINARY, other) as lost:
        lost.found()
        lost.run("wallet", "open", "1-2")
        post(lost, "issues", key="funds", to=1, amount=100)
        post(lost, "transfers", key="rent", from_=1, to=2, amount=30)
        lost.run("export", tmp_path / "lost")
    with Fleet(BINARY, tmp_path) as empty:
        empty.found()
        empty.restart("a")
        empty.wait_until_healthy()
        empty.run("backup", "backup")

    with restored(tmp_path) as new:
        assert new.report("recover", "lost")["gaps"] == []
        assert new.report("recover", "lost")["recovered"] == 0
        assert finals(new.client(), 1, 2) == [70, 30]


def test_a_key_that_a_shard_has_forgotten_and_taken_again_costs_only_that_payment(tmp_path):
    """Bug 584. The payee's shard has the credit of the first payment, whose debit is lost."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-3")
        post(lost, "issues", key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        post(lost, "transfers", key="twice", from_=1, to=2, amount=30)
        post(lost, "transfers", key="other", from_=1, to=3, amount=5)
        lost.run("export", "lost")
    events = [json.loads(it) for it in (tmp_path / "lost/events.jsonl").read_text().splitlines()]
    [credit] = [it for it in events if it["type"] == "credited" and it["key"] == "twice"]
    credit["amount"] = 31
    (tmp_path / "part.jsonl").write_text("".join(json.dumps(it) + "\n" for it in events))

    with restored(tmp_path) as new:
        assert "1:twice" in new.refusal(3, "recover", "part.jsonl")
        assert "another transfer has its ID" in new.refusal(
            3, "recover", "part.jsonl", "--past-gaps"
        )
        assert finals(new.client(), 1, 2, 3) == [65, 30, 5]


@pytest.mark.parametrize("release", [None, "fc1cbfc0"], ids=["this release", "the last release"])
def test_an_overdraft_that_has_ended_funds_nothing(tmp_path, release):
    """Bug 601. The events lack the debit of the payment that has funded the hold."""
    with Fleet(build(release) if release else BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-2", "4")
        post(lost, "issues", key="funds", to=2, amount=100)
        bound(lost, 1, 0, min=-100)
        bound(lost, 1, 1, min=0)
        lost.run("backup", "backup")
        post(lost, "transfers", key="funding", from_=2, to=1, amount=90)
        post(lost, "holds", key="card", from_=1, amount=90)
        post(lost, "transfers", key="fuel", from_=1, to=4, amount=90, hold="1:card")
        lost.run("export", "lost")
    keep_events(tmp_path, lambda it: it.get("key") != "funding" or it["type"] == "credited")

    with restored(tmp_path) as new:
        assert "1:card: its payer lacks the money" in new.refusal(3, "recover", "part.jsonl")
        assert finals(new.client(), 1, 2, 4) == [0, 100, 0]
        new.run("recover", "part.jsonl", "--past-gaps")
        assert finals(new.client(), 1, 2, 4) == [0, 10, 90]


@pytest.mark.parametrize("name", ["jan", "j" * 64], ids=["plain keys", "hashed keys"])
@pytest.mark.parametrize("amount", [30, 20], ids=["a like row", "another row"])
def test_a_recovered_retry_counts_for_one_row(tmp_path, name, amount):
    """Bug 615. The owner's shard has lost the run, whose row was paid under its second key."""
    first, row = {"from": 1, "to": 4, "amount": 10}, {"from": 1, "to": 2, "amount": 30}

    def send(fleet, *rows):
        with fleet.connect() as http:
            revision = http.get(f"/v1/runs/{name}?owner=3").json().get("revision")
        amendment = {"amend": revision} if revision else {}
        return post(fleet, "runs", name=name, owner=3, rows=[first, *rows], **amendment)

    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-4")
        post(lost, "issues", key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        send(lost)
        send(lost, row | {"amount": 500})
        assert send(lost, row)["rows"][1]["id"].endswith(".try2")
        lost.run("export", "lost")
    keep_events(tmp_path, lambda it: it["shard"] != 0)

    with restored(tmp_path) as new:
        holds = re.findall(r"from hold (\S+)", new.refusal(3, "recover", "part.jsonl"))
        new.run("recover", "part.jsonl", "--past-gaps", *(f"--trust-hold={it}" for it in holds))
        new.run("set", "--reset", "recovering")
        for _ in range(2):
            run = send(new, row, row | {"amount": amount})
            assert len({it["id"] for it in run["rows"]}) == 3
            assert finals(new.client(), 1, 2) == [60 - amount, 30 + amount]


def test_the_last_run_refuses_all_of_a_group_that_lacks_a_member(tmp_path):
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1", "4")
        post(lost, "issues", key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        lost.client().group([pay(1, 4, 7, it) for it in ("cut", "gone")])
        post(lost, "transfers", key="later", from_=1, to=4, amount=5)
        lost.run("export", "lost")
    keep_events(tmp_path, lambda it: it.get("key") != "gone")

    with restored(tmp_path) as new:
        assert "1:cut: the events lack other members" in new.refusal(
            3, "recover", "part.jsonl", "--past-gaps"
        )
        assert finals(new.client(), 1, 4) == [95, 5]


def test_a_reused_key_keeps_the_payers_payment_although_that_has_no_end(tmp_path):
    """Bug 617. The payee's shard has a lost payment's credit, and the payer's a later debit."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-2", "5")
        post(lost, "issues", key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        post(lost, "transfers", key="twice", from_=1, to=2, amount=100)
        lost.run("export", "lost")
    events = [json.loads(it) for it in (tmp_path / "lost/events.jsonl").read_text().splitlines()]
    debit, *ends = [it for it in events if it["shard"] == 1 and it.get("key") == "twice"]
    assert debit["type"] == "debited"
    debit.update(to=5, amount=60)
    kept = [it for it in events if it not in ends]
    (tmp_path / "part.jsonl").write_text("".join(json.dumps(it) + "\n" for it in kept))

    with restored(tmp_path) as new:
        said = new.refusal(3, "recover", "part.jsonl", "--past-gaps")
        assert "another transfer has its ID (it paid 100 to wallet 2)" in said
        assert finals(new.client(), 1, 2, 5) == [40, 0, 60]
        again = new.refusal(3, "recover", "part.jsonl", "--past-gaps")
        assert "0 outcomes recovered" in again
        assert "1 refused" in again


@pytest.mark.parametrize("is_streamed", [False, True], ids=["an export", "the HTTP stream"])
def test_a_key_that_was_written_again_leaves_no_gap(tmp_path, is_streamed):
    """Bug 629. A rejection stands in for that event, which takes 16,385 keys and a retention."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-2")
        lost.run("backup", "backup")
        post(lost, "transfers", key="short", from_=1, to=2, amount=5)
        post(lost, "issues", key="later", to=1, amount=100)
        lost.run("export", "lost")
    events = [json.loads(it) for it in (tmp_path / "lost/events.jsonl").read_text().splitlines()]
    (index,) = [index for index, it in enumerate(events) if it["type"] == "rejected"]
    place = {name: events[index][name] for name in ["shard", "number", "at_ms"]}
    kept = {"type": "kept", "transfer": "1:far"} | place
    events[index] = {"type": "cursor", "cursor": "x", "kept": kept} if is_streamed else kept
    (tmp_path / "saved.jsonl").write_text("".join(f"{json.dumps(it)}\n" for it in events))

    with restored(tmp_path) as new:
        assert new.report("recover", "saved.jsonl")["gaps"] == []
        assert finals(new.client(), 1) == [100]
