"""Raising and lowering holds, and listing them, through HTTP, Python and the command line."""

import json
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, Dev
from python_stubs import both_clients
from released.fleet import Fleet
from test_wallets import restored

from tollgate import Authorization, Payment, TollgateError


@both_clients
def test_a_hold_is_raised_and_lowered_or_else_stays(dev, connect):
    ledger, payer, shop = connect(dev.url, deadline_s=PATIENCE_S), dev.wallet(0, 100), dev.wallet(1)

    def change(key, old, amount, **more):
        return ledger.authorize(key=key, payer=payer, amount=amount, replaces=old.id, **more)

    first = ledger.authorize(key="room", payer=payer, amount=60)
    ledger.transfer(key="night", payer=payer, payee=shop, amount=10, hold=first.id, keep=True)
    assert change("too-much", first, 91).reason == "insufficient_funds"
    assert change("capped", first, 51, may_grow=False).reason == "exceeds_hold"
    assert [(it.id, it.remaining) for it in ledger.holds(payer)] == [(first.id, 50)]
    raised = change("bar", first, 90)
    assert (raised.status, raised.replaces) == ("active", first.id)
    assert [raised] == [change("bar", first, 90)] == ledger.holds(payer)
    assert (ledger.hold(first.id).status, ledger.lookup(raised.id).replaces) == ("voided", first.id)
    assert change("late", first, 1).reason == "hold_not_active"
    with pytest.raises(TollgateError, match=f"that replaces {first.id}"):
        ledger.authorize(key="bar", payer=payer, amount=90)

    ledger.set_frozen(payer, True)
    assert change("frozen", raised, 20).reason == "payer_frozen"
    lowered = change("less", raised, 20, may_grow=False)
    assert (ledger.wallet(payer).final, ledger.wallet(payer).held) == (90, 20)
    latest = [(it.type, it.id, it.replaces) for it in dev.client().history(payer)][:2]
    assert latest == [("held", lowered.id, raised.id), ("released", raised.id, first.id)]


def test_a_group_spends_what_a_lowered_hold_frees(dev):
    ledger, payer, shop = dev.client(), dev.wallet(0, 100), dev.wallet(1)
    old = ledger.authorize(key="all", payer=payer, amount=100)
    for amount, held in [(71, 100), (70, 30)]:
        lower = Authorization(key=f"h{amount}", payer=payer, amount=30, replaces=old.id)
        ledger.group([lower, Payment(key=f"p{amount}", payer=payer, payee=shop, amount=amount)])
        assert [it.remaining for it in ledger.holds(payer)] == [held]
    assert ledger.wallet(shop).final == 70


def test_the_money_is_never_free_between_two_holds_even_in_a_failover(dev):
    ledger, payer, thief = dev.client(), dev.wallet(0, 100), dev.wallet(1)
    holds = [ledger.authorize(key="0", payer=payer, amount=100)]

    def renew():
        for number in range(1, 100):
            if number == 50:
                dev.fault("kill-leader", 0)
            hold = Authorization(key=f"{number}", payer=payer, amount=100, replaces=holds[-1].id)
            holds.append(ledger.authorize(**vars(hold)))

    with ThreadPoolExecutor() as pool:
        renewing, tries = pool.submit(renew), 0
        while not renewing.done():
            grab = {"key": f"grab-{(tries := tries + 1)}", "amount": 1, "wait_for_funds": False}
            assert ledger.transfer(payer=payer, payee=thief, **grab).status == "rejected"
            assert [it.remaining for it in ledger.holds(payer)] == [100]
        renewing.result()
    assert tries > 1 and {it.status for it in holds} == {"active"}


def test_bad_replacements_are_refused_and_use_no_key(dev):
    payer, other = dev.wallet(0, 100), dev.wallet(0, 100)
    for path, more, words in [
        ("holds", {"replaces": f"{other}:a"}, "another wallet"),
        ("holds", {"replaces": f"{payer}:k"}, "key of its own"),
        ("holds", {"replaces": "a"}, "replaces"),
        ("holds", {"may_grow": False}, "needs `replaces`"),
        ("transfers", {"to": other, "replaces": f"{payer}:a"}, "only a hold"),
    ]:
        body = {"key": "k", "from": payer, "amount": 5} | more
        answer = httpx.post(f"{dev.url}/v1/{path}", json=body)
        assert answer.status_code == 422 and words in answer.json()["detail"]
    assert dev.client().authorize(key="k", payer=payer, amount=5).status == "active"


def hold_many(dev: Dev, payer: int, count: int) -> list[str]:
    """The later ones expire sooner."""
    rows = [
        Authorization(key=f"h{n}", payer=payer, amount=1, expires_in_ms=10**10 - 10**6 * n)
        for n in range(count)
    ]
    ledger = dev.client()
    return [it.id for at in range(0, count, 16) for it in ledger.group(rows[at : at + 16])][::-1]


def test_a_wallets_holds_are_listed_in_pages_by_expiry(dev):
    ledger, payer, neighbour = dev.client(), dev.wallet(0, 2_000), dev.wallet(0, 5)
    ids, others = hold_many(dev, payer, 1_100), hold_many(dev, neighbour, 2)
    assert [it.id for it in ledger.holds(payer)] == ids
    printed = dev.run(BINARY, "hold", "list", str(payer), "--json")
    assert [json.loads(it)["id"] for it in printed.splitlines()] == ids

    def page(wallet, **query):
        return httpx.get(f"{dev.url}/v1/wallets/{wallet}/holds", params=query).json()

    cursor = page(payer, limit=2)["next"]
    ledger.void(ids[1]), ledger.void(ids[2])
    assert [it["id"] for it in page(payer, cursor=cursor)["holds"]] == ids[3:103]
    whole = page(neighbour, limit=2)
    assert ([it["id"] for it in whole["holds"]], whole["next"]) == (others, None)
    assert page(dev.wallet(1)) == {"holds": [], "next": None}
    assert page(neighbour, cursor=cursor)["code"] == "invalid_cursor"
    assert (page(payer, limit=0)["code"], page(77)["code"]) == ("invalid_input", "not_found")


def test_the_command_replaces_a_hold(dev):
    payer = dev.wallet(0, 100)
    authorize = [BINARY, "hold", "authorize", f"--from={payer}"]
    dev.run(*authorize, "--key=a", "--amount=60")
    said = dev.run(*authorize, "--key=b", "--amount=100", f"--replaces={payer}:a")
    assert f"replacing {payer}:a" in said and "100 remaining" in said
    dev.run(*authorize, "--key=c", "--amount=5", f"--replaces={payer}:b", "--no-grow")
    assert dev.client().lookup(f"{payer}:c").replaces == f"{payer}:b"
    assert f"replacing {payer}:b" in dev.run(BINARY, "wallet", "history", str(payer), "--limit=1")


def test_replacements_come_back_from_a_backup_and_its_later_events(tmp_path):
    def change(ledger, key, old, amount, **more):
        return ledger.authorize(key=key, payer=1, amount=amount, replaces=f"1:{old}", **more)

    def changes(ledger):
        return [
            change(ledger, "b", "a", 90),
            change(ledger, "no", "b", 101),
            change(ledger, "c", "b", 100),
            change(ledger, "d", "c", 30, may_grow=False),
        ]

    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        ledger = lost.client()
        ledger.open_wallets([1, 2])
        ledger.issue(key="funds", to=1, amount=100)
        ledger.authorize(key="a", payer=1, amount=60)
        backed_up = change(ledger, "b", "a", 90)
        lost.run("backup", "backup")
        changes(ledger)
        ledger.transfer(key="freed", payer=1, payee=2, amount=70)
        told = changes(ledger)
        lost.run("export", "lost")
    assert "1:d,1,30,30," in (tmp_path / "lost/holds.csv").read_text()

    with restored(tmp_path) as new:
        ledger = new.client()
        assert ledger.holds(1) == [backed_up]
        assert new.report("recover", "lost")["refused"] == []
        new.run("set", "--reset", "recovering")
        assert changes(ledger) == told and ledger.holds(1) == told[-1:]
        assert ledger.wallet(2).final == 70
