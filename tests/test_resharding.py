"""Whoever reads or pays over HTTP, and the backups, while `tollgate reshard` doubles the shards."""

import csv
import json
import os
import random
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import takewhile
from types import SimpleNamespace

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster
from released.cluster import wait_until
from released.fleet import Fleet
from test_webhook import SECRET, Receiver, crash, serving, until

from tollgate import Row, new_key, wallet_number

WALLETS = range(1, 17)
FUNDS = 1_000_000
# An issue of this amount to each wallet ends the story.
LAST = 777_777
CLUSTER = ("--shards=2", "--replicas=3", "--machines=3")


def name(event):
    return event["shard"], event["number"]


def is_change(event):
    return event.get("number") is not None and bool(event.get("debit") or event.get("credit"))


def read(dev, wallets=WALLETS, begun=None, **options):
    """The events that change balances, until the last of each of `wallets`."""
    events, awaited = [], set(wallets)
    with dev.client() as ledger, closing(ledger.events(**options)) as stream:
        for event in stream:
            if begun:
                begun.set()
            if is_change(event.json):
                events.append(event)
                if event.amount == LAST:
                    awaited.discard(event.payee)
            if not awaited:
                return events


def by_wallet(events):
    names = defaultdict(list)
    for event in filter(is_change, events):
        for wallet in {event["debit"], event["credit"]} - {None}:
            names[wallet].append(name(event))
    return names


def totals(export):
    """What the history of an export adds up to, for each wallet."""
    sums = Counter()
    for row in csv.DictReader((export / "history.csv").read_text().splitlines()):
        sums[int(row["wallet"])] += int(row["change"])
    return {wallet: sums[wallet] for wallet in WALLETS}


@contextmanager
def running(dev, *words, **options):
    env = os.environ | {"TOLLGATE_URL": dev.url, "TOLLGATE_WEBHOOK_SECRET": SECRET}
    process = subprocess.Popen([BINARY, *words], env=env, cwd=dev.dir, **options)
    try:
        yield process
    finally:
        crash(process)


def keep_paying(dev, payer, stop, told):
    """It sends nothing twice, so any failure shows."""
    with httpx.Client(base_url=dev.url, timeout=PATIENCE_S) as http:
        while not stop.wait(0.02):
            payee = random.choice([it for it in WALLETS if it != payer])
            tier = random.choice(["instant", "fast", "safe"])
            body = {"key": new_key(), "from": payer, "to": payee, "amount": 1, "tier": tier}
            told.append(http.post("/v1/transfers", json=body).raise_for_status().json())
            http.get("/v1/wallets", params={"ids": "1,2,3,4,5,6,7,8"}).raise_for_status()


@pytest.fixture(scope="module")
def story():
    """Two shards become four, and then eight, under payments and readers of every kind."""
    with dev_cluster(*CLUSTER) as dev, dev.client() as ledger, ThreadPoolExecutor(16) as pool:
        it = SimpleNamespace(dev=dev, ledger=ledger, told=[], live={})
        ledger.open_wallets(WALLETS)
        filters = {"all": (WALLETS, {}), "shard": (WALLETS[::2], {"shard": 1})}
        for title, (wallets, options) in (filters | {"wallet": ([7], {"wallet": 7})}).items():
            begun = threading.Event()
            it.live[title] = pool.submit(read, dev, wallets, begun, **options)
            assert begun.wait(PATIENCE_S)
        it.cursor = httpx.get(f"{dev.url}/v1/status").json()["cursor"]
        for wallet in WALLETS:
            ledger.issue(key=new_key(), to=wallet, amount=FUNDS)
        it.hold = ledger.authorize(key="cart", payer=7, amount=50, expires_in_ms=3_600_000)
        it.paid = ledger.transfer(key="order", payer=3, payee=7, amount=10, tier="instant")
        it.rows = [Row(payer=7, payee=payee, amount=5) for payee in (1, 2, 3)]
        ledger.pay_run("salaries", it.rows, owner=7)
        it.early = list(ledger.history(7))
        dev.run(BINARY, "backup", "before")

        stop = threading.Event()
        with (
            serving(Receiver()) as it.receiver,
            running(dev, "webhook", it.receiver.url, "--dir=hook", "--from-start", "--batch=50"),
            (dev.dir / "watched").open("w") as watched,
            running(dev, "watch", "--from-start", "--json", stdout=watched),
        ):
            try:
                payers = [pool.submit(keep_paying, dev, w, stop, it.told) for w in (2, 3, 6, 7)]
                for shards in ("4", "8", "8"):
                    goal = len(it.told) + 40
                    until(lambda goal=goal: len(it.told) > goal or any(p.done() for p in payers))
                    assert f"has {shards} shards" in dev.run(BINARY, "reshard", "--shards", shards)
                    assert len(ledger.status()["shards"]) == int(shards)
            finally:
                stop.set()
                it.ends = [ledger.lookup(told["id"], wait="safe") for told in list(it.told)]
                dev.run(BINARY, "backup", "after")
                for wallet in WALLETS:
                    ledger.issue(key=new_key(), to=wallet, amount=LAST)
            it.failures = [payer.exception() for payer in payers]
            has_all = lambda text: text.count(f'"amount":{LAST}') >= len(WALLETS)  # noqa: E731
            until(lambda: has_all((dev.dir / "watched").read_text()))
            until(lambda: has_all("".join(body.decode() for _, body in it.receiver.accepted)))
        histories = {w: [e.json for e in ledger.history(w)][::-1] for w in WALLETS}
        it.truth = {w: by_wallet(events)[w] for w, events in histories.items()}
        yield it


def assert_whole(story, events, wallets=WALLETS):
    """Each wallet's events came once, in order, and under the names that its history has."""
    seen = by_wallet(events)
    assert {w: seen[w] for w in wallets} == {w: story.truth[w] for w in wallets}


def test_no_payment_or_read_fails_or_is_reverted(story):
    assert story.failures == [None] * 4
    assert {end.status for end in story.ends} == {"completed"}
    assert story.ledger.audit()["balanced"]


def test_open_streams_go_on(story):
    for title, wallets in [("all", WALLETS), ("shard", WALLETS[::2]), ("wallet", [7])]:
        assert_whole(story, [it.json for it in story.live[title].result(PATIENCE_S)], wallets)


def test_a_webhook_and_a_watch_go_on(story):
    assert_whole(story, story.receiver.events())
    assert_whole(story, map(json.loads, (story.dev.dir / "watched").read_text().splitlines()))


def test_an_event_keeps_its_id_for_a_webhook_that_begins_later(story):
    ids = {name(it): it["event_id"] for it in story.receiver.events() if is_change(it)}
    with serving(Receiver()) as late:
        with running(story.dev, "webhook", late.url, "--dir=late", "--from-start", "--batch=7"):
            until(lambda: sum(it.get("amount") == LAST for it in late.events()) >= len(WALLETS))
        assert ids.items() <= {name(it): it["event_id"] for it in late.events()}.items()
        assert_whole(story, late.events())


def test_a_cursor_from_any_moment_misses_and_repeats_nothing(story):
    dev = story.dev
    for cursor in ("start", story.cursor):
        assert_whole(story, [it.json for it in read(dev, cursor=cursor)])
    for title, wallets, options in [
        ("all", WALLETS, {}),
        ("all", [7], {"wallet": 7}),
        ("shard", WALLETS[::2], {"shard": 1}),
        ("wallet", [7], {"wallet": 7}),
    ]:
        events = list(takewhile(lambda it: it.amount != LAST, story.live[title].result()))
        for cut in range(1, len(events), len(events) // 6):
            rest = read(dev, wallets, cursor=events[cut - 1].cursor, **options)
            assert_whole(story, [it.json for it in events[:cut] + rest], wallets)


def test_a_cursor_among_the_inherited_events_can_be_narrowed_to_a_wallet(story):
    events = list(takewhile(lambda it: it.amount != LAST, read(story.dev, cursor="start")))
    for cut in range(1, len(events), len(events) // 6):
        for wallet in (3, 6, 7):
            rest = read(story.dev, [wallet], wallet=wallet, cursor=events[cut - 1].cursor)
            assert_whole(story, [it.json for it in events[:cut] + rest], [wallet])
            again = (
                read(story.dev, [wallet], wallet=wallet, cursor=rest[0].cursor) if rest[1:] else []
            )
            assert [name(it.json) for it in again] == [name(it.json) for it in rest[1:]]


def test_readers_of_single_shards_share_the_old_events(story):
    parts = [read(story.dev, [s or 8, (s or 8) + 8], shard=s, cursor="start") for s in range(8)]
    names = Counter(name(it.json) for part in parts for it in part)
    assert names.keys() >= {it for each in story.truth.values() for it in each}
    assert max(names.values()) == 1


def test_keys_tickets_holds_refunds_and_runs_survive(story):
    ledger = story.ledger
    assert [it.json for it in ledger.history(7)][-len(story.early) :] == [
        it.json for it in story.early
    ]
    before = ledger.wallet(7).final
    assert ledger.transfer(key="order", payer=3, payee=7, amount=10).status != "tentative"
    assert ledger.settle(story.paid).status == "completed"
    ledger.pay_run("salaries", story.rows, owner=7)
    assert ledger.wallet(7).final == before
    assert ledger.hold(story.hold.id).remaining == 50


def test_backups_and_exports_have_each_event_once(story, tmp_path):
    dev = story.dev
    with running(dev, "backup", "more", "--base=before", stderr=subprocess.PIPE) as refused:
        assert b"without --base" in refused.communicate()[1]
    dev.run(BINARY, "backup", "latest", "--base=after")
    dev.run(BINARY, "export", "whole", "--from=latest")
    dev.run(BINARY, "export", "period", "--until=2090-01-01")
    for folder in (dev.dir / "whole", dev.dir / "period"):
        events = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
        seen = by_wallet(events)
        assert {w: sorted(seen[w]) for w in WALLETS} == {w: sorted(story.truth[w]) for w in WALLETS}
        assert totals(folder) == {w: story.ledger.wallet(w).final for w in WALLETS}


def test_a_later_backup_recovers_from_a_stream_that_spans_the_doublings(story, tmp_path):
    dev, flags = story.dev, ["--dev", "--replicas=1", "--machines=1", f"--dir={tmp_path}"]
    dev.run(BINARY, "restore", "after", *flags)
    with dev_cluster(kept=tmp_path) as restored, restored.client() as ledger:
        restored.run(BINARY, "recover", dev.dir / "watched")
        restored.run(BINARY, "set", "--reset", "recovering")
        finals = lambda it: [it.wallet(w).final for w in WALLETS]  # noqa: E731
        assert finals(ledger) == finals(story.ledger)
        seen = by_wallet(it.json for it in read(restored, cursor="start"))
        assert {w: seen[w][:-1] for w in WALLETS} == {w: story.truth[w][:-1] for w in WALLETS}


@pytest.mark.parametrize("flags", [CLUSTER, CLUSTER[:2]], ids=["shared", "apart"])
def test_a_dev_cluster_takes_faults_and_resumes_once_it_is_doubled(tmp_path, flags):
    for start in range(2):
        with dev_cluster(*flags, kept=tmp_path) as dev, dev.client() as ledger:
            dev.run(BINARY, "reshard")
            dev.fault("kill-leader", 3)
            ledger.open_wallets([3])
            ledger.issue(key=new_key(), to=3, amount=1)
            dev.fault("heal", 3)
            dev.wait_until_whole()
            assert (len(ledger.status()["shards"]), ledger.wallet(3).final) == (4, start + 1)


def test_a_tentative_answer_names_the_shard_that_its_term_belongs_to():
    def pay(key):
        order = {"key": key, "from": 3, "to": 2, "amount": 1, "tier": "instant", "downgrade": False}
        answer = httpx.post(f"{dev.url}/v1/transfers", json=order, timeout=PATIENCE_S).json()
        return answer["status"] == "tentative" and answer

    with dev_cluster(*CLUSTER) as dev, dev.client() as ledger:
        ledger.open_wallets([2, 3])
        ledger.issue(key="in", to=3, amount=9)
        for shard in (1, 3):
            end = time.monotonic() + PATIENCE_S
            # A new leader refuses instant payments for a moment.
            while not (answer := pay(new_key())):
                assert time.monotonic() < end
                time.sleep(0.05)
            assert answer["shard"] == shard
            dev.run(BINARY, "reshard")


def test_a_recovery_takes_a_cluster_file_from_before_a_doubling(tmp_path):
    with dev_cluster("--shards=1", "--replicas=1") as dev:
        dev.wallet(1, FUNDS)
        (tmp_path / "old.toml").write_bytes((dev.dir / "cluster.toml").read_bytes())
        dev.run(BINARY, "reshard")
        dev.run(BINARY, "export", "events")
        words = [BINARY, "recover", dev.dir / "events", "--cluster"]
        old, new = (
            subprocess.run([*words, file], capture_output=True, text=True)
            for file in (tmp_path / "old.toml", dev.dir / "cluster.toml")
        )
        assert "doubled" not in old.stderr and old.returncode == new.returncode


def test_an_owners_wallets_are_of_one_family_and_nobody_elses():
    pairs = [(0, 0), (7, 0), (7, 255), (3847, 0)]
    assert [wallet_number(*it) for it in pairs] == [3840, 3847, 983047, 986887]
    for wrong in [(-1, 0), (1, 256), (2**57, 0)]:
        with pytest.raises(ValueError, match="owner"):
            wallet_number(*wrong)


def test_an_earlier_backup_takes_the_events_from_after_a_doubling(story, tmp_path):
    story.dev.run(BINARY, "restore", "before", "--dev", "--replicas=1", f"--dir={tmp_path}")
    with dev_cluster(kept=tmp_path) as restored, restored.client() as ledger:
        assert (len(ledger.status()["shards"]), ledger.wallet(16).final) == (2, FUNDS)
        watched = story.dev.dir / "watched"

        def recover(events):
            with running(restored, "recover", events, "--json", stdout=subprocess.PIPE) as command:
                return json.loads(command.communicate()[0])

        # An upper half's numbers do not begin at 1, and still its first event is missed.
        lines = watched.read_text().splitlines(keepends=True)
        first = next(it for it in lines if json.loads(it).get("shard") == 3 and '"term"' in it)
        (tmp_path / "cut").write_text("".join(it for it in lines if it != first))
        number = json.loads(first)["number"]
        assert recover(tmp_path / "cut")["gaps"] == [{"shard": 3, "first": number, "last": number}]
        report = recover(watched)
        assert (report["gaps"], report["refused"], report["in_doubt"]) == ([], [], [])
        restored.run(BINARY, "set", "--reset", "recovering")
        for wallet in WALLETS:
            assert ledger.wallet(wallet).final == story.ledger.wallet(wallet).final


def test_halves_that_have_forgotten_old_events_still_stream_and_export():
    flags = (*CLUSTER, "--set=retention_hours=0.001")
    with dev_cluster(*flags) as dev, dev.client() as ledger:
        ledger.open_wallets(WALLETS)
        old = [ledger.issue(key=new_key(), to=wallet, amount=FUNDS) for wallet in WALLETS]
        dev.run(BINARY, "reshard")

        def has_forgotten():
            for wallet in WALLETS:
                ledger.issue(key=new_key(), to=wallet, amount=1)
            return not {it.id for it in old} & {it.id for w in WALLETS for it in ledger.history(w)}

        until(has_forgotten)
        dev.run(BINARY, "export", "all")
        assert totals(dev.dir / "all") == {w: ledger.wallet(w).final for w in WALLETS}
        begun = threading.Event()
        with ThreadPoolExecutor() as pool:
            events = pool.submit(read, dev, begun=begun, cursor="start")
            assert begun.wait(PATIENCE_S)
            for wallet in WALLETS:
                ledger.issue(key=new_key(), to=wallet, amount=LAST)
            assert max(Counter(it.id for it in events.result(PATIENCE_S)).values()) == 1


def test_a_doubling_can_follow_a_recovery_at_once(story, tmp_path):
    flags = ["--dev", "--replicas=3", "--machines=3", f"--dir={tmp_path}"]
    story.dev.run(BINARY, "restore", "before", *flags)
    with dev_cluster("--set=heartbeat_ms=400", kept=tmp_path) as restored:
        restored.wait_until_whole()
        restored.run(BINARY, "set", "--reset", "recovering")
        assert "has 4 shards" in restored.run(BINARY, "reshard")


@contextmanager
def held_in_a_pause():
    """A cluster whose pause lasts, since shard 1's leader cannot commit. `pay` goes there."""
    # Shard 0 waits for one election timeout, and until then no follower misses that leader.
    flags = ("--shards=2", "--replicas=3", "--machines=6", "--set=election_timeout_ms=10000")
    with dev_cluster(*flags) as dev:
        payer, payee = dev.wallet(1, funds=1), dev.wallet(1)
        body = {"key": new_key(), "from": payer, "to": payee, "amount": 1, "tier": "fast"}
        dev.pay = lambda: httpx.post(f"{dev.url}/v1/transfers", json=body, timeout=PATIENCE_S)
        dev.logs = lambda: "".join(it.read_text() for it in dev.dir.rglob("server-*.log"))
        dev.wait_until_whole()
        dev.fault("isolate-leader", 1)
        with running(dev, "reshard") as command:
            until(lambda: "pausing for a doubling" in dev.logs() or command.poll() is not None)
            yield dev


def lose_shard_0_in_a_pause(has_voted):
    with held_in_a_pause() as dev, dev.client() as ledger:
        # Shard 1 has yet to hear of it, and the status tells only if the cluster is unhealthy.
        dev.fault("wipe-follower", 0)
        until(lambda: any(it["code"] == "paused" for it in ledger.status()["advice"]))
        if has_voted:
            dev.fault("isolate-leader", 0)
            dev.fault("heal", 1)
            until(lambda: "every shard has drained" in dev.logs())
        dev.fault("lose-majority", 0)
        if "calling the doubling off" in dev.logs() or "are being doubled" in dev.logs():
            raise RuntimeError("shard 0 has ended the pause before it was killed")
        dev.fault("heal", 1)
        time.sleep(4)
        it = SimpleNamespace(answer=dev.pay(), advice=ledger.status()["advice"])
        dev.fault("heal", 0)
        until(lambda: dev.pay().is_success)
        return it


@pytest.fixture(scope="module")
def stranded():
    return lose_shard_0_in_a_pause(has_voted=True)


def test_the_status_names_the_shards_that_wait_in_a_pause(stranded):
    [paused] = [it for it in stranded.advice if it["code"] == "paused"]
    assert [it["subject"] for it in paused["findings"]] == ["Shard 1"]


def test_the_other_shards_go_on_if_shard_0_loses_its_majority_in_a_pause():
    assert lose_shard_0_in_a_pause(has_voted=False).answer.is_success


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 498")
def test_even_if_they_have_all_voted_for_the_doubling(stranded):
    assert stranded.answer.is_success


@pytest.mark.parametrize("families", [2, 4])
def test_a_change_of_families_waits_for_the_end_of_a_pause(families):
    with held_in_a_pause() as dev, dev.client() as ledger:
        until(lambda: "has asked for a pause" in dev.logs())
        with running(dev, "set", f"families={families}") as command:
            time.sleep(1)
            assert command.poll() is None
            dev.fault("heal", 1)
            command.wait(PATIENCE_S)
        until(lambda: len(ledger.status()["shards"]) == 4)
        reports = map(json.loads, dev.run(BINARY, "set", "--json").splitlines())
        [in_force] = [it for it in reports if it["name"] == "families"]
        # Four shards do not divide two families.
        assert (command.returncode == 0) == (in_force["value"] == str(families)) == (families == 4)


def test_idle_halves_soon_save_snapshots_of_their_own(tmp_path):
    """Bug 695."""
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init("--shards=1")
        fleet.up("--found")
        fleet.wait_until_healthy()
        fleet.run("reshard")

        def links():
            return [it.stat().st_nlink for it in tmp_path.glob("?/server/*/snapshot")]

        wait_until("no two share a snapshot", lambda: links() == [1] * 6)
