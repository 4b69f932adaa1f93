"""Floors, ceilings, `up_to` and `force` on real processes."""

import csv
import json
import os
import random
import re
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, ROOT, dev_cluster
from python_stubs import both_clients
from released.fleet import Fleet
from test_groups import FAULTS, family, finals, pay, refusal
from test_statements import pause
from test_tokens import Secure

from tollgate import Payment, TollgateError, new_key

ALL = 10**9


def send(ledger, payer, payee, amount, **more):
    return ledger.transfer(key=new_key(), payer=payer, payee=payee, amount=amount, **more)


@contextmanager
def restored(tmp_path, *flags):
    for name in ["secrets", *"abc"]:
        shutil.rmtree(tmp_path / name)
    (tmp_path / "cluster.toml").unlink()
    with Fleet(BINARY, tmp_path) as new:
        new.init("--restore=backup", *flags)
        for name in new.machines:
            new.run("restore", "backup", f"--machine={name}", f"--dir={name}")
        new.up()
        new.wait_until_healthy()
        yield new


def test_the_guide_works(dev):
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / "docs/wallets.md").read_text(), re.S)
    exec("".join(blocks), {"ledger": dev.client()})
    assert finals(dev.client(), 81, 82, 83) == [100, -70, 70]
    assert dev.client().audit()["balanced"]


@both_clients
@pytest.mark.parametrize("tier", ["instant", "fast", "safe"])
def test_a_floor_bounds_payments_holds_and_redemptions(dev, connect, tier):
    ledger, plain = connect(dev.url, deadline_s=PATIENCE_S), dev.client()
    payer, payee = dev.wallet(0, 10), dev.wallet(1)
    assert ledger.set_bounds(payer, min=-50).min == -50
    hold = plain.authorize(key="cart", payer=payer, amount=20)
    assert send(ledger, payer, payee, 41, tier=tier).reason == "insufficient_funds"
    assert ledger.settle(send(ledger, payer, payee, 39, tier=tier)).status == "completed"
    assert plain.redeem(key="much", payer=payer, amount=2).reason == "insufficient_funds"
    assert plain.redeem(key="last", payer=payer, amount=1).status == "completed"
    assert ledger.set_bounds(payer, min=5).final == -30
    assert send(ledger, payer, payee, 1, tier=tier).reason == "insufficient_funds"
    assert send(plain, payer, payee, 20, hold=hold.id).status == "completed"
    with pytest.raises(TollgateError):
        plain.close_wallet(payer)
    send(plain, payee, payer, 50)
    plain.close_wallet(payer)


@pytest.mark.parametrize("shard", [0, 1])
def test_a_ceiling_turns_away_payments_and_legs_but_not_refunds(dev, shard):
    ledger, payer, capped, other = dev.client(), dev.wallet(0, 99), dev.wallet(shard), dev.wallet(2)
    ledger.set_bounds(capped, max=10)
    assert send(ledger, payer, capped, 10).status == "completed"
    for tier in ("instant", "fast", "safe"):
        assert ledger.settle(send(ledger, payer, capped, 1, tier=tier)).reason == "payee_limit"
    assert ledger.issue(key="more", to=capped, amount=1).reason == "payee_limit"
    order = send(ledger, capped, other, 10)
    split = ledger.transfer(key="split", payer=payer, legs=[(capped, 6), (capped, 6), (other, 1)])
    assert [it.reason for it in split.legs] == [None, "payee_limit", None]
    ledger.transfer(key="back", payer=other, refund_of=order.id, amount=10)
    assert finals(ledger, payer, capped, other) == [82, 16, 1]
    assert ledger.set_bounds(capped, max=None).max is None
    assert send(ledger, payer, capped, 1).status == "completed"


@both_clients
@pytest.mark.parametrize("tier", ["instant", "fast", "safe"])
def test_a_sweep_takes_what_was_acknowledged_and_only_once(dev, connect, tier):
    ledger, plain = connect(dev.url, deadline_s=PATIENCE_S), dev.client()
    buyer, shop, bank = dev.wallet(0, 100), dev.wallet(1), dev.wallet(2)
    plain.set_bounds(shop, min=-500)
    assert send(ledger, shop, bank, ALL, up_to=True).reason == "insufficient_funds"
    sweep = dict(key="day", payer=shop, payee=bank, amount=ALL, up_to=True, tier=tier)
    for _ in range(2):
        send(ledger, buyer, shop, 30, tier=tier)
        swept = ledger.settle(ledger.transfer(**sweep))
        assert (swept.status, swept.amount, swept.requested) == ("completed", 30, ALL)
    for other in ({"amount": 30}, {"up_to": False}, {"amount": 30, "up_to": False}):
        with pytest.raises(TollgateError, match="conflict"):
            ledger.transfer(**sweep | other)
    assert plain.cancel(key="day", payer=shop, payee=bank, amount=ALL, up_to=True).amount == 30
    assert send(plain, shop, bank, 7, up_to=True).amount == 7
    assert finals(plain, bank) == [37]


def test_a_sweep_meets_a_ceiling_only_after_the_payments_ahead_of_it():
    """The refund is still asking its payment's shard when the sweep is tried."""
    with dev_cluster("--shards=2", "--replicas=1", "--rtt=20ms") as dev:
        ledger, buyer, shop, bank = dev.client(), dev.wallet(1, 100), dev.wallet(0), dev.wallet(0)
        ledger.set_bounds(bank, max=50)
        sale = send(ledger, buyer, shop, 100)
        assert send(ledger, shop, bank, ALL, up_to=True).reason == "payee_limit"
        refund = Payment(key="back", payer=shop, refund_of=sale.id, amount=60)
        outcomes = ledger.batch([refund, pay(shop, bank, 100, up_to=True)])
        assert [(it.status, it.amount) for it in outcomes] == [("completed", 60), ("completed", 40)]


def test_a_group_obeys_bounds_and_may_force(dev):
    ledger = dev.client()
    one, two, capped = family(ledger, 0, 0, 0)
    ledger.set_bounds(one, min=-10)
    ledger.set_bounds(capped, max=15)
    for key, members, reason in [
        ("floor", [(one, two, 6), (one, two, 5)], "insufficient_funds"),
        ("ceiling", [(one, capped, 10), (two, capped, 6)], "payee_limit"),
        ("fits", [(one, capped, 10), (two, capped, 5)], None),
    ]:
        group = [pay(*it, f"{key}{n}", force=it[0] == two) for n, it in enumerate(members)]
        assert ledger.group(group)[1].reason == reason
    assert finals(ledger, one, two, capped) == [-10, -5, 15]
    assert refusal(ledger, [pay(capped, one, 1, up_to=True)]).status == 422


def test_a_member_that_is_sent_alone_names_its_group(dev):
    ledger = dev.client()
    payer, payee = family(ledger, 10, 0)
    first, culprit = ledger.group([pay(payer, payee, 5, "a"), pay(payer, payee, 50, "b")])
    alone = ledger.transfer(key="a", payer=payer, payee=payee, amount=5)
    assert (alone.group, alone.caused_by) == (first.id, culprit.id)


def test_a_late_change_undoes_no_later_one_and_bad_input_changes_nothing(dev):
    wallet, other, http = dev.wallet(0, 5), dev.wallet(1), httpx.Client(base_url=f"{dev.url}/v1")

    def change(id=wallet, **body):
        return http.patch(f"/wallets/{id}", json=body)

    first = change(min=-5, bounds_version=0).json()["bounds_version"]
    assert change(min=-5, bounds_version=0).json()["min"] == -5
    version = dev.client().wallet(wallet).bounds_version
    assert change(max=9, bounds_version=version).json()["bounds_version"] > version >= first
    assert change(max=None, bounds_version=version).status_code == 409
    assert change(4, min=-1).status_code == 404
    for body in [{}, {"min": 1.5}, {"max": -1}, {"min": 2**63}, {"min": 1, "frozen": True}]:
        assert change(**body).status_code == 422, body
    payment = {"key": "bad", "from": wallet, "up_to": True}
    for more in [
        {"to": other, "amount": 1, "force": True},
        {"to": other, "amount": 1, "hold": f"{wallet}:h"},
        {"refund_of": f"{other}:k", "amount": 1},
        {"legs": [{"to": other, "amount": 1}] * 2},
        {"to": other, "amount": 1, "up_to": False, "force": True, "hold": f"{wallet}:h"},
    ]:
        assert http.post("/transfers", json=payment | more).status_code == 422, more
    found = dev.client().wallet(wallet)
    assert (found.final, found.min, found.max, found.frozen) == (5, -5, 9, False)


def test_a_request_that_changes_nothing_and_names_no_version_stops_a_late_one(dev):
    wallet = dev.wallet(0)
    late = {"min": -1000, "bounds_version": dev.client().set_bounds(wallet, min=-10).bounds_version}
    url = f"{dev.url}/v1/wallets/{wallet}"
    assert [httpx.patch(url, json=it).status_code for it in ({"min": -10}, late)] == [200, 409]


def test_debts_show_in_histories_statements_and_the_command(dev):
    def run(words):
        return dev.run(BINARY, *words.split())

    ledger, payer, payee = dev.client(), dev.wallet(0, 10), dev.wallet(1)
    assert "min -40  max 90" in run(f"wallet bound {payer} --min -40 --max 90")
    run(f"transfer --from {payer} --to {payee} --amount 25 --key a")
    between = pause()
    run(f"transfer --from {payer} --to {payee} --amount 100 --key b --force")
    swept = json.loads(
        run(f"transfer --from {payee} --to {payer} --amount 999 --key c --up-to --json")
    )
    assert (swept["amount"], swept["requested"]) == (125, 999)
    assert "max" not in run(f"wallet bound {payer} --max none")
    run("audit")
    assert ledger.balance_at(payer, between).final == -15
    history = list(ledger.history(payer, order="oldest"))
    assert [it.balance_after for it in history if it.json["debit"]] == [-15, -115]
    assert (history[-1].balance_after, history[-1].json["requested"]) == (10, 999)
    assert "-115" in run(f"statement {payer}")
    events = (it.json for it in ledger.events(cursor="start", types=["bounded"]))
    ours = (it for it in events if it.get("wallet") == payer)
    assert [(it["min"], it["max"]) for it in (next(ours), next(ours))] == [(-40, 90), (-40, None)]
    command = [BINARY, "wallet", "bound", "--url", dev.url, str(payer)]
    assert subprocess.run(command, capture_output=True).returncode != 0


def test_force_and_bounds_need_their_scopes():
    with dev_cluster("--secure", "--shards=1", "--replicas=1") as dev:
        secure = Secure(dev)
        secure.fund(1, 2)
        secure.client(secure.root).set_frozen(1, True)
        plain, lone, both = (
            secure.client(secure.create(f"app{n} --scopes {scopes}")["token"])
            for n, scopes in enumerate(["transfer,issue", "force", "transfer,force"])
        )
        for attempt in [
            lambda: send(plain, 1, 2, 500, force=True),
            lambda: plain.group([pay(1, 2, 1, "a"), pay(1, 2, 500, force=True)]),
            lambda: send(lone, 2, 1, 1),
            lambda: both.set_bounds(1, min=-1, bounds_version=0),
        ]:
            with pytest.raises(TollgateError, match="forbidden"):
                attempt()
        assert plain.batch([pay(1, 2, 500, force=True)])[0].code == "forbidden"
        assert send(lone, 1, 2, 500, force=True).force
        assert secure.final(1) == -400


@pytest.mark.parametrize("source", ["lost", "lost/events.jsonl"])
def test_bounds_and_debts_come_back_from_a_backup_and_its_later_events(tmp_path, source):
    def books(ledger):
        return [(it.final, it.min, it.max) for it in ledger.wallets([1, 2, 3, 4])]

    def payments(ledger):
        return [
            ledger.transfer(key="loan", payer=2, payee=3, amount=80),
            ledger.transfer(key="fine", payer=4, payee=3, amount=7, force=True),
            ledger.transfer(key="day", payer=3, payee=1, amount=ALL, up_to=True),
        ]

    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        ledger = lost.client()
        ledger.open_wallets([1, 2, 3, 4])
        ledger.set_bounds(1, min=-30, max=200)
        send(ledger, 1, 2, 30)
        lost.run("backup", "backup")
        ledger.set_bounds(2, min=-50)
        told = payments(ledger)
        ledger.set_bounds(2, min=0)
        ledger.set_bounds(1, max=10)
        assert send(ledger, 4, 1, 1, force=True).reason == "payee_limit"
        expected = books(ledger)
        assert expected == [(57, -30, 10), (-50, 0, None), (0, 0, None), (-7, 0, None)]
        lost.run("export", "lost")
    rows = csv.DictReader((tmp_path / "lost/bounds.csv").open())
    assert ("1", "-30", "10") in [(it["wallet"], it["min"], it["max"]) for it in rows]

    with restored(tmp_path) as new:
        ledger = new.client()
        assert books(ledger)[:2] == [(-30, -30, 200), (30, 0, None)]
        assert "events.jsonl" in new.refusal(1, "recover", "lost/history.csv")
        for _ in range(2):
            assert new.report("recover", source)["refused"] == []
            assert books(ledger) == expected
        new.run("set", "--reset", "recovering")
        assert payments(ledger) == told
        assert books(ledger) == expected and ledger.audit()["balanced"]


@pytest.mark.parametrize("is_told", [False, True], ids=["in doubt", "known to be credited"])
def test_restored_escrow_passes_a_ceiling_only_if_it_was_credited(tmp_path, is_told):
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        ledger = lost.client()
        ledger.open_wallets([1, 2])
        ledger.issue(key="funds", to=1, amount=100)
        lost.run("backup", "backup")
        payment = send(ledger, 1, 2, 100)
        lost.run("export", "lost")
    events = (tmp_path / "lost/events.jsonl").read_text().splitlines(keepends=True)
    [payer_shard] = [it["shard"] for it in map(json.loads, events) if it["type"] == "debited"]
    own = [it for it in events if json.loads(it)["shard"] == payer_shard]
    (tmp_path / "debit.jsonl").write_text("".join(own[:-1]))

    with restored(tmp_path) as new:
        ledger = new.client()
        ledger.set_bounds(2, max=50)
        assert f"no event tells the end of {payment.id}" in new.refusal(3, "recover", "debit.jsonl")
        ledger.issue(key="own", to=2, amount=7)
        with pytest.raises(TollgateError, match="recovering"):
            ledger.transfer(key="day", payer=2, payee=1, amount=ALL, up_to=True)
        report = new.report("recover", "lost" if is_told else "debit.jsonl", "--past-gaps")
        assert (report["refused"], len(report["guessed"])) == ([], 0 if is_told else 1)
        new.run("set", "--reset", "recovering")
        ended = ledger.lookup(payment.id, wait="safe")
        assert ended.reason == (None if is_told else "payee_limit")
        assert finals(ledger, 1, 2) == ([0, 107] if is_told else [100, 7])


def test_an_ordinary_recovery_lends_only_what_a_wallet_may_have_owed(tmp_path):
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        ledger = lost.client()
        ledger.open_wallets([1, 2])
        lost.run("backup", "backup")
        ledger.set_bounds(1, min=-10)
        ledger.issue(key="late", to=1, amount=100)
        send(ledger, 1, 2, 110)
        ledger.set_bounds(1, min=0)
        send(ledger, 1, 2, 5, force=True)
        lost.run("export", "lost")
    lines = [it for it in (tmp_path / "lost/events.jsonl").open() if ":late" not in it]
    (tmp_path / "part.jsonl").write_text("".join(lines))

    with restored(tmp_path) as new:
        assert "are missing" in new.refusal(3, "recover", "part.jsonl")
        assert finals(new.client(), 1) == [0]
        assert new.report("recover", "lost")["refused"] == []
        assert finals(new.client(), 1, 2) == [-15, 115]


SECONDS = float(os.environ.get("BOUNDS_SECONDS", "15"))
FLOORS, CEILINGS = [-80, -30, 0, 20], [60, 120]


def test_bounds_hold_through_races_and_failovers():
    """Floors and ceilings move within known limits, while every payment is sent twice at once."""
    with dev_cluster("--shards=2", "--replicas=3", "--set=election_timeout_ms=500") as dev:
        end, ledger, sent = time.monotonic() + SECONDS, dev.client(), []
        fixed, moving, forced = ([dev.wallet(it, 50) for it in (0, 1)] for _ in range(3))
        everybody = fixed + moving + forced
        for wallet in everybody:
            ledger.set_bounds(wallet, min=-30, max=60)

        def race(_):
            hasty = dev.client(deadline_s=0.5)

            def attempt(call, *args, **options):
                with suppress(TollgateError):
                    return call(*args, **options)

            with ThreadPoolExecutor(2) as callers:
                while time.monotonic() < end:
                    payer, payee = random.sample(everybody, 2)
                    if payer in moving and random.random() < 0.3:
                        bounds = dict(min=random.choice(FLOORS), max=random.choice(CEILINGS))
                        attempt(hasty.set_bounds, payer, **bounds)
                    it = dict(key=new_key(), payer=payer, payee=payee, amount=random.randint(1, 60))
                    it["tier"] = random.choice(["instant", "fast", "safe"])
                    if random.random() < 0.4:
                        it["force" if payer in forced else "up_to"] = True
                    calls = [callers.submit(attempt, hasty.transfer, **it) for _ in range(2)]
                    sent.append((it, [call.result() for call in calls]))

        with ThreadPoolExecutor() as pool:
            racers = pool.map(race, range(4))
            while time.monotonic() < end:
                time.sleep(1)
                shard = random.randrange(2)
                # The shard may have no leader just now.
                with suppress(httpx.HTTPStatusError):
                    dev.fault(random.choice(FAULTS), shard)
                time.sleep(1)
                dev.fault("heal", shard)
            list(racers)
        dev.wait_until_whole()

        balances, endings = dict.fromkeys(everybody, 50), Counter()
        for request, answers in sent:
            fate = ledger.transfer(**request | {"tier": "safe"})
            for it in filter(None, answers):
                if it.status != "pending":
                    assert it.amount == fate.amount, (it, fate)
                    assert (it.status == "rejected") == (fate.status == "rejected"), (it, fate)
            if fate.status == "completed":
                balances[fate.payer] -= fate.amount
                balances[fate.payee] += fate.amount
            is_part = fate.status == "completed" and fate.amount < request["amount"]
            endings[fate.reason or ("part" if is_part else "forced" if fate.force else "paid")] += 1
        print(len(sent), "payments;", endings)
        assert finals(ledger, *everybody) == list(balances.values())
        for wallet in everybody:
            floor, ceiling = (min(FLOORS), max(CEILINGS)) if wallet in moving else (-30, 60)
            for it in ledger.history(wallet):
                if it.json["debit"] == wallet and not it.json.get("force"):
                    assert it.balance_after >= (0 if "up_to" in it.json else floor), it
                if it.json["credit"] == wallet and it.json["from"] != wallet:
                    assert it.balance_after <= ceiling, it
        assert {"paid", "part", "forced", "payee_limit", "insufficient_funds"} <= set(endings)
        assert ledger.audit()["balanced"]
