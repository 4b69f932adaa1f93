"""Payrolls whose payer's shard has lost its events, so that their rows are made from credits."""

import json
import shutil
from contextlib import contextmanager

import pytest
from conftest import BINARY
from released.cluster import build
from released.fleet import Fleet
from test_last_recovery import keep_events, post, read_run
from test_open_bugs import StillOpen, expect
from test_wallets import finals, restored

from tollgate import new_key

LAST_RUN = ["recover", "part.jsonl", "--past-gaps"]
LONG = "j" * 64
of_both_releases = pytest.mark.parametrize(
    "release", [None, "fc1cbfc0"], ids=["this release", "the last release"]
)


@contextmanager
def losing(tmp_path, release, kept_shards):
    """Wallets 2 and 4 have 100. The backup is from before the block, and the events from after."""
    with Fleet(build(release) if release else BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-4", "6-7")
        for wallet in (2, 4):
            post(lost, "issues", key="funds", to=wallet, amount=100)
        lost.run("backup", "backup")
        yield lost
        lost.run("export", "lost")
    keep_events(tmp_path, lambda it: it["shard"] in kept_shards)


def send(fleet, owner, payee, name="jan", payer=2, **more):
    """Sends a run with one row of 30, and gives the answer's status code."""
    run = {"name": name, "rows": [{"from": payer, "to": payee, "amount": 30}]}
    with fleet.connect() as http:
        return http.post(
            "/v1/runs", json=run | more | ({"owner": owner} if owner else {})
        ).status_code


@of_both_releases
def test_a_payroll_is_not_paid_again_after_a_namesake_has_taken_its_lost_holds_key(
    tmp_path, release
):
    """Bug 614. The events have the owner's shard and the payee's."""
    with losing(tmp_path, release, kept_shards=[0, 1]) as lost:
        assert send(lost, 1, 3) == 200

    with restored(tmp_path) as new:
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert send(new, 4, 6) == 200
        assert read_run(new, "jan")[2] == [("2:jan.to3", "completed")]
        assert send(new, 1, 3, again=True) == 200
        assert finals(new.client(), 3, 6) == [30, 30]


@of_both_releases
def test_a_recovered_row_does_not_count_for_a_namesake(tmp_path, release):
    """Bug 614. A payment of the last release does not name its run, so the namesake is refused."""
    with losing(tmp_path, release, kept_shards=[0, 1]) as lost:
        assert send(lost, 1, 3) == 200

    with restored(tmp_path) as new:
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert send(new, 4, 3) == 409
        answer = send(new, 4, 3, again=True)
        assert (answer, finals(new.client(), 3)) == ((409, [30]) if release else (200, [60]))


def test_a_recovered_run_is_found_by_its_namesakes(tmp_path):
    """Bug 614. Its keys have its owner in them, because it came second."""
    with losing(tmp_path, None, kept_shards=[0, 1]) as lost:
        assert [send(lost, 4, 6), send(lost, 1, 3)] == [200, 200]

    with restored(tmp_path) as new:
        for _ in range(2):
            new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert [send(new, None, 3), send(new, 7, 3), send(new, None, 7)] == [409] * 3
        assert finals(new.client(), 3, 7) == [30, 0]


@pytest.mark.parametrize("name", ["jan", LONG], ids=["plain keys", "hashed keys"])
def test_rows_whose_hold_is_lost_with_their_run_are_not_paid_again(tmp_path, name):
    """Bug 600. Only the payee's shard has the payroll."""
    with losing(tmp_path, None, kept_shards=[0]) as lost:
        assert send(lost, 1, 3, name) == 200

    with restored(tmp_path) as new:
        assert new.report(*LAST_RUN)["lost_holds"] == []
        new.run("set", "--reset", "recovering")
        assert read_run(new, name)[0] == "completed"
        assert [send(new, 1, 3, name, payer=4), send(new, 1, 3, "Jan")] == [409, 409]
        assert send(new, 1, 3, name, payer=4, amend=1) == 200
        assert finals(new.client(), 2, 3, 4) == [70, 30, 100]


@pytest.mark.parametrize(
    ("name", "is_named"),
    [("jan", False), (LONG, True), (LONG, False)],
    ids=["guessed", "named", "neither"],
)
def test_nor_are_such_rows_of_the_last_release(tmp_path, name, is_named):
    """Bug 600. They do not name their run, and a long name's keys are hashes."""
    with losing(tmp_path, "fc1cbfc0", kept_shards=[0]) as lost:
        assert send(lost, 2, 3, name) == 200

    with restored(tmp_path) as new:
        said = new.refusal(3, *LAST_RUN, "--json").splitlines()
        [hold] = next(json.loads(it) for it in said if it.startswith("{"))["lost_holds"]
        if name == "jan":
            assert hold == {"id": "2:jan.hold1", "run": "jan", "owner": 2}
        if is_named:
            new.run(*LAST_RUN, f"--trust-hold={hold['id']}={name}@2")
        new.run("set", "--reset", "recovering")
        assert send(new, 2, 3, name, payer=4) == 409, "it is paid again"
        is_known = is_named or name == "jan"
        assert send(new, 2, 3, name) == (200 if is_known else 409)
        assert send(new, 2, 3, name, payer=4, amend=1) == (200 if is_known else 409)
        assert finals(new.client(), 2, 3, 4) == [70, 30, 100]


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="no fix, bug 600")
def test_an_unnamed_row_of_the_last_release_is_noticed_under_another_name(tmp_path):
    """No event has the run's owner, and the operator has not named it."""
    with losing(tmp_path, "fc1cbfc0", kept_shards=[0]) as lost:
        assert send(lost, 1, 3, LONG) == 200

    with restored(tmp_path) as new:
        assert "lost hold" in new.refusal(3, *LAST_RUN)
        new.run("set", "--reset", "recovering")
        expect(send(new, 1, 3, "retyped") == 409, "it is paid again")


def test_a_withdrawn_row_that_has_come_back_is_recovered(tmp_path):
    """It is withdrawn at its unused second key, and the revision that pays it is lost."""
    first, row = ({"from": 2, "to": to, "amount": 30} for to in (3, 6))
    with losing(tmp_path, None, kept_shards=[0, 1, 2]) as lost:
        post(lost, "runs", name="jan", owner=1, rows=[first])
        post(lost, "runs", name="jan", owner=1, rows=[first, row | {"amount": 500}], amend=1)
        post(lost, "transfers/cancel", **row | {"amount": 500, "key": "jan.to6"})
        post(lost, "runs", name="jan", owner=1, rows=[first], amend=2)
        lost.run("export", "before")
        post(lost, "runs", name="jan", owner=1, rows=[first, row], amend=3)
    lines = (tmp_path / "before/events.jsonl").read_text().splitlines()
    last = max(it["number"] for it in map(json.loads, lines) if it["shard"] == 1)
    keep_events(tmp_path, lambda it: it["shard"] != 1 or it["number"] <= last)

    with restored(tmp_path) as new:
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert read_run(new, "jan")[2][1:] == [("2:jan.to6.try2", "completed")]


def bounce_and_retry(tmp_path, release, name):
    """A token that cannot read wallet 9 pays it before and after it opens. Gives both IDs."""
    with losing(tmp_path, release, kept_shards=[0, 1, 2]) as lost:
        token = lost.report("token", "create", "firm", "--scopes=read,transfer", "--wallets=1,2")
        run = {"name": name, "owner": 1, "rows": [{"from": 2, "to": 9, "amount": 30}]}
        with lost.connect(token["token"]) as http:
            [first] = http.post("/v1/runs", json=run).json()["rows"]
            lost.run("wallet", "open", "9")
            [second] = http.post("/v1/runs", json=run).json()["rows"]
        assert (first["reason"], second["status"]) == ("unknown_payee", "completed")
    return first["id"], second["id"]


@pytest.mark.parametrize(
    ("release", "name", "kept_shards"),
    [(None, "jan", [1]), (None, LONG, [0, 1]), (None, LONG, [0]), ("fc1cbfc0", "jan", [0, 1])],
    ids=["its record", "both", "its retry", "the last release"],
)
def test_an_attempt_that_was_retried_is_not_guessed_to_have_paid(
    tmp_path, release, name, kept_shards
):
    """Bug 620. The payer's shard has lost all that came after the first debit."""
    first, _ = bounce_and_retry(tmp_path, release, name)
    lines = (tmp_path / "lost/events.jsonl").read_text().splitlines()
    last = min(
        it["number"] for it in map(json.loads, lines) if it.get("id") == first and it["shard"] == 2
    )
    keep_events(
        tmp_path,
        lambda it: it["shard"] in kept_shards or (it["shard"] == 2 and it["number"] <= last),
    )

    with restored(tmp_path) as new:
        new.run("wallet", "open", "9")
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert send(new, 1, 9, name) == 200
        assert finals(new.client(), 2, 9) == [70, 30]


def lose_a_later_refund(tmp_path, name, key, bounces, first_attempt):
    """A row bounces so often, and then pays. The owner's shard loses its events, and the payer's
    those from the last refund on. The first attempt is "backed up" or "lost"."""
    row = {"from": 2, "to": 9, "amount": 30} | ({"key": key} if key else {})
    run, ids = {"name": name, "owner": 1, "rows": [row]}, []
    with losing(tmp_path, None, kept_shards=[]) as lost:
        token = lost.report("token", "create", "firm", "--scopes=read,transfer", "--wallets=1,2")
        with lost.connect(token["token"]) as http:
            for attempt in range(1, bounces + 1):
                if attempt == bounces and first_attempt == "backed up":
                    shutil.rmtree(tmp_path / "backup")
                    lost.run("backup", "backup")
                [bounced] = http.post("/v1/runs", json=run).json()["rows"]
                assert bounced["reason"] == "unknown_payee"
                ids.append(bounced["id"])
            lost.run("wallet", "open", "9")
            assert http.post("/v1/runs", json=run).json()["rows"][0]["status"] == "completed"
    events = map(json.loads, (tmp_path / "lost/events.jsonl").read_text().splitlines())
    last = min(it["number"] for it in events if it.get("id") == ids[-1] and it["shard"] == 2)

    def is_kept(event):
        is_lost = first_attempt == "lost" and event.get("id") == ids[0]
        return event["shard"] == 0 or (
            event["shard"] == 2 and event["number"] <= last and not is_lost
        )

    keep_events(tmp_path, is_kept)


def recovered_finals(tmp_path):
    with restored(tmp_path) as new:
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        return finals(new.client(), 2, 9)


@pytest.mark.parametrize(
    ("name", "key", "bounces", "first_attempt"),
    [
        ("jan", None, 2, "backed up"),
        ("jan", LONG, 3, "backed up"),
        ("jan", "own", 2, "lost"),
        ("jan", LONG, 2, "lost"),
        (new_key(), None, 2, "lost"),
    ],
    ids=["plain keys", "own keys that are hashed", "own keys", "lost hashed keys", "dated keys"],
)
def test_nor_is_a_later_attempt_that_was_retried(tmp_path, name, key, bounces, first_attempt):
    """Bug 637."""
    lose_a_later_refund(tmp_path, name, key, bounces, first_attempt)
    assert recovered_finals(tmp_path) == [70, 30]


@pytest.mark.parametrize(
    "files",
    [
        [[{"from": 6}]],
        [[{"amount": 20}]],
        [[{"key": "own"}]],
        [[{"to": 3}]],
        [[], [{"from": 6}]],
        [[{"from": 6, "to": 12}], [{"from": 6, "amount": 20}]],
        [[{"to": 12}], [{"from": 6}, {"to": 12}]],
    ],
    ids=["payer", "amount", "key", "payee", "withdrawn first", "bounced again", "put back"],
)
def test_nor_is_an_attempt_that_an_amendment_has_replaced(tmp_path, files):
    """Bug 643. The run's record is lost, so only the last payment tells of the first one's end."""
    row = {"from": 2, "to": 9, "amount": 30}
    with losing(tmp_path, None, kept_shards=[]) as lost:
        token = lost.report("token", "create", "firm", "--scopes=read,transfer", "--wallets=1,2,6")
        post(lost, "issues", key="funds", to=6, amount=100)
        run = {"name": "jan", "owner": 1}
        with lost.connect(token["token"]) as http:
            [bounced] = http.post("/v1/runs", json=run | {"rows": [row]}).json()["rows"]
            for revision, changes in enumerate(files, 1):
                if revision == len(files):
                    lost.run("wallet", "open", "9")
                amended = run | {"rows": [row | it for it in changes], "amend": revision}
                answer = http.post("/v1/runs", json=amended).json()
        assert (bounced["reason"], answer["rows"][0]["status"]) == ("unknown_payee", "completed")
    lose_the_run_and_the_refund(tmp_path, bounced["id"])

    with restored(tmp_path) as new:
        new.run(*LAST_RUN)
        new.run("set", "--reset", "recovering")
        assert sum(finals(new.client(), 3, 9)) == answer["rows"][0]["amount"]


def lose_the_run_and_the_refund(tmp_path, payment):
    """Keeps the payees' shard, and that of wallet 2 through the debit of this payment."""
    events = map(json.loads, (tmp_path / "lost/events.jsonl").read_text().splitlines())
    last = min(it["number"] for it in events if it.get("id") == payment and it["shard"] == 2)
    keep_events(
        tmp_path, lambda it: it["shard"] == 0 or (it["shard"] == 2 and it["number"] <= last)
    )
