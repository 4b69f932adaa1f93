"""Atomic groups on real processes, through HTTP, the Python client and the command line."""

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
from contextlib import suppress
from itertools import count

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, ROOT, dev_cluster
from python_stubs import both_clients
from released.fleet import Fleet
from test_tokens import Secure

from tollgate import Authorization, Payment, TollgateError, new_key

FAMILIES = 3840
_rows = count(10**6, 100)


def family(ledger, *funds, of=0):
    """New wallets of one family, with so much money each."""
    first = next(_rows) * FAMILIES + of
    wallets = [first + place * FAMILIES for place in range(len(funds))]
    ledger.open_wallets(wallets)
    for wallet, amount in zip(wallets, funds, strict=True):
        if amount:
            ledger.issue(key="funds", to=wallet, amount=amount)
    return wallets


def pay(payer, payee, amount, key="k", **more):
    return Payment(key=key, payer=payer, payee=payee, amount=amount, **more)


def finals(ledger, *wallets):
    return [it.final for it in ledger.wallets(wallets)]


def ends(outcomes):
    return [(it.status, it.reason, it.caused_by) for it in outcomes]


def refusal(ledger, members):
    with pytest.raises(TollgateError) as refused:
        ledger.group(members)
    return refused.value


def test_the_guide_works(dev):
    guide = (ROOT / "docs/groups.md").read_text().replace("127.0.0.1:7400", dev.url)
    script = re.search(r"```sh\n(.*?)```", guide, re.S)[1].replace("tollgate ", f"{BINARY} ")
    dev.run("bash", "-ec", script.replace("curl -s", "curl -s --fail-with-body"))
    found = dev.client().wallets([71, 3911, 72])
    assert [(it.final, it.held) for it in found] == [(0, 0), (30, 10), (100, 0)]


@both_clients
@pytest.mark.parametrize("tier", ["instant", "fast", "safe"])
def test_members_are_paid_in_order_and_only_once(dev, connect, tier):
    ledger, plain = connect(dev.url, deadline_s=PATIENCE_S), dev.client()
    (lender, buyer), [shop] = family(plain, 100, 5), family(plain, 0, of=1)
    members = [
        pay(lender, buyer, 60, tier=tier),
        pay(buyer, shop, 50, tier=tier),
        Authorization(key="rest", payer=buyer, amount=15),
    ]
    for _ in range(2):
        loan, purchase, hold = ledger.group(members)
        assert purchase.status == "completed" or (purchase.status, tier != "safe") == ("debited", 1)
        given = ("fast", "group") if tier == "instant" else (tier, None)
        assert (purchase.tier, purchase.downgraded) == given
        assert (hold.hold_status, hold.group, hold.member, hold.member_count) == (
            ("active", loan.id, 2, 3)
        )
    assert ledger.settle(purchase).status == "completed"
    assert finals(plain, lender, buyer, shop) == [40, 15, 50]
    assert [it.group for it in plain.history(shop)] == [loan.id] == [plain.hold(hold.id).group]


def test_settling_a_member_never_sends_it_alone(dev):
    class Reading(httpx.HTTPTransport):
        def handle_request(self, request):
            assert request.method == "GET"
            return super().handle_request(request)

    ledger = dev.client()
    [member] = ledger.group([pay(*family(ledger, 5), *family(ledger, 0, of=1), 5, tier="fast")])
    assert member.status == "debited"
    assert dev.client(transport=Reading()).settle(member).status == "completed"


def test_one_members_fault_rejects_them_all(dev):
    ledger = dev.client()
    bonus, cash, closed, frozen = family(ledger, 30, 40, 0, 9)
    [shop] = family(ledger, 0, of=1)
    ledger.close_wallet(closed)
    ledger.set_frozen(frozen, True)
    faults = {
        "insufficient_funds": {"payer": bonus, "payee": shop, "amount": 1},
        "payee_closed": {"payer": cash, "legs": [(shop, 1), (closed, 1)]},
        "payer_frozen": {"payer": frozen, "payee": shop, "amount": 1},
        "hold_not_active": {"payer": cash, "payee": shop, "amount": 1, "hold": f"{cash}:none"},
        "unknown_payment": {"payer": cash, "refund_of": f"{shop}:none", "amount": 1},
    }
    for reason, fault in faults.items():
        culprit = Payment(key=f"{reason}-1", **fault)
        last = Authorization(key=f"{reason}-2", payer=cash, amount=1)
        members = [pay(bonus, shop, 30, reason), culprit, last]
        failed = ("rejected", "group_failed", f"{culprit.payer}:{culprit.key}")
        for _ in range(2):
            assert ends(ledger.group(members)) == [failed, ("rejected", reason, None), failed]
        alone = ledger.transfer(key=reason, payer=bonus, payee=shop, amount=30)
        assert ends([alone, ledger.lookup(alone.id)]) == [failed] * 2
        assert next(ledger.history(bonus)).caused_by is not None or reason == "insufficient_funds"
    assert finals(ledger, bonus, cash, shop) == [30, 40, 0]


@pytest.mark.parametrize("stranger", [4, 5], ids=["on the same shard", "on another"])
def test_a_payee_of_another_family_returns_only_its_member(dev, stranger):
    ledger = dev.client()
    payer, fees = family(ledger, 100, 0)
    members = [pay(payer, fees + stranger, 90, "a"), pay(payer, fees, 10, "b")]
    assert ends(ledger.group(members)) == [
        ("refunded", "unknown_payee", None),
        ("completed", None, None),
    ]
    assert finals(ledger, payer, fees) == [90, 10]


def test_a_purchase_from_two_wallets_is_captured_and_refunded_as_groups(dev):
    ledger = dev.client()
    wallets, [shop] = family(ledger, 30, 70), family(ledger, 0, of=1)
    holds = ledger.group(Authorization(key="cart", payer=it, amount=30) for it in wallets)
    paid = ledger.group(pay(it.payer, shop, 20, hold=it.id) for it in holds)

    def refund(key, *amounts):
        return ledger.group(
            Payment(key=f"{key}-{it.member}", payer=shop, refund_of=it.id, amount=amount)
            for it, amount in zip(paid, amounts, strict=True)
        )

    assert [it.reason for it in refund("a", 15, 15)] == [None, None]
    assert [it.reason for it in refund("b", 5, 6)] == ["group_failed", "exceeds_payment"]
    assert [it.reason for it in refund("c", 5, 5)] == [None, None]
    assert [(it.final, it.held) for it in ledger.wallets(wallets)] == [(30, 0), (70, 0)]


def test_a_members_id_that_was_used_outside_its_group_pays_nothing_new(dev):
    ledger = dev.client()
    one, two, payee = family(ledger, 100, 100, 0)
    ledger.transfer(key="alone", payer=two, payee=payee, amount=1)
    error = refusal(ledger, [pay(one, payee, 1, "new"), pay(two, payee, 1, "alone")])
    assert (error.code, error.existing.id) == ("conflict", f"{two}:alone")
    group = [pay(one, payee, 1, "new"), pay(two, payee, 1, "new")]
    assert [it.status for it in ledger.group(group)] == ["completed"] * 2
    extra = pay(two, payee, 1, "extra")
    ledger.cancel(key="off", payer=two, payee=payee, amount=1)
    off = pay(two, payee, 1, "off")
    for other in (group[:1], group[::-1], [group[0], extra], [group[0], off], [*group, extra]):
        assert refusal(ledger, other).code == "conflict"
    assert [it.member for it in ledger.batch(group)] == [0, 1]
    assert ledger.cancel(key="new", payer=two, payee=payee, amount=1).status == "completed"
    assert finals(ledger, one, two, payee) == [99, 98, 3]


def test_a_cancel_or_a_void_that_comes_first_ends_the_group(dev):
    ledger = dev.client()
    payer, payee = family(ledger, 100, 0)
    ledger.cancel(key="b", payer=payer, payee=payee, amount=1)
    with suppress(TollgateError):
        ledger.void(f"{payer}:d")
    for key, last in [
        ("a", pay(payer, payee, 1, "b")),
        ("c", Authorization(key="d", payer=payer, amount=1)),
    ]:
        body = {"atomic": True, "transfers": [pay(payer, payee, 1, key).to_json(), last.to_json()]}
        results = httpx.post(f"{dev.url}/v1/transfers/batch", json=body).json()["results"]
        assert [it["reason"] for it in results] == ["group_failed", "cancelled"]
        assert ledger.group([pay(payer, payee, 1, key), last])[0].caused_by == f"{payer}:{last.key}"
    assert finals(ledger, payer) == [100]


@pytest.mark.parametrize("namer", [0, 1])
def test_what_one_member_names_in_after_is_awaited_for_them_all(dev, namer):
    ledger = dev.client()
    (bonus, cash, shop), [employer] = family(ledger, 5, 0, 0), family(ledger, 50, of=1)
    after = [[f"{employer}:wage"] * (place == namer) for place in range(2)]
    members = [pay(bonus, shop, 5, after=after[0]), pay(cash, shop, 50, after=after[1])]
    assert refusal(dev.client(deadline_s=0), members).code == "funds_pending"
    ledger.transfer(key="wage", payer=employer, payee=cash, amount=50)
    assert [it.status for it in ledger.group(members)] == ["completed"] * 2


def test_a_member_that_is_cancelled_while_its_group_waits_names_that_group():
    with dev_cluster("--shards=2", "--replicas=3", "--set=funds_wait_ms=30000") as dev:
        ledger = dev.client()
        (payer, payee), [away] = family(ledger, 5, 0), family(ledger, 0, of=1)
        dev.fault("lose-majority", 1)
        members = [pay(payer, payee, 5, "a"), pay(payer, payee, 1, "b", after=[f"{away}:x"])]
        # It goes on waiting, or else keeps its place.
        assert refusal(dev.client(deadline_s=0), members).transient
        cancelled = ledger.cancel(key="b", payer=payer, payee=payee, amount=1)
        assert (cancelled.reason, cancelled.group, cancelled.member) == (
            ("cancelled", f"{payer}:a", 1)
        )
        assert [it.reason for it in ledger.group(members)] == ["group_failed", "cancelled"]
        events = [it for it in ledger.history(payer) if it.type == "rejected"]
        assert [it.group for it in events] == [f"{payer}:a"] * 2


def test_bad_groups_are_refused_whole(dev):
    ledger = dev.client()
    payer, payee = family(ledger, 100, 0)
    good = pay(payer, payee, 1)
    for members, words in [
        ([], "1 to"),
        ([pay(payer, payee, 1, f"k{n}") for n in range(17)], "1 to 16"),
        ([good, pay(payer + 4, payee, 1)], "one family"),
        ([good, good], "same payer and key"),
        ([good, pay(payer, payee, 0, "b")], "member 1"),
        ([good, pay(payer, payee, 1, "b", tier="instant", downgrade=False)], "never instant"),
        ([good, Payment(key="b", payer=payee, refund_of=f"{payer}:k", amount=1)], "another"),
    ]:
        error = refusal(ledger, members)
        assert (error.status, error.may_have_happened) == (422, False) and words in error.detail
    assert ledger.group([good])[0].status == "completed"


def test_the_command_takes_members_or_a_file(dev):
    def group(*words, text=None):
        command = [BINARY, "group", "--url", dev.url, *words]
        ran = subprocess.run(command, input=text, capture_output=True, text=True)
        return ran.returncode, ran.stdout + ran.stderr

    payer, payee = family(dev.client(), 100, 0)
    code, said = group(f"{payer}:a,{payee},60", f"{payer}:b,hold,41")
    assert code == 3 and f"because of {payer}:b" in said
    rows = [pay(payer, payee, 60, "c").to_json(), pay(payee, payer, 1, "d").to_json()]
    code, said = group("--file=-", "--json", text=json.dumps(rows))
    assert (code, [json.loads(it)["member"] for it in said.splitlines()]) == (0, [0, 1])
    code, said = group(f"{payer}:c,{payee},60")
    assert code == 3 and f"in the group {payer}:c of 2" in said
    assert f"in the group {payer}:c" in dev.run(BINARY, "statement", str(payee))


def test_a_token_must_be_allowed_every_payer():
    with dev_cluster("--secure", "--shards=1", "--replicas=1") as dev:
        secure, mine, theirs = Secure(dev), 1, 1 + FAMILIES
        secure.fund(mine, theirs)
        ledger = secure.client(secure.create("app --scopes transfer --wallets 1-9")["token"])
        assert refusal(ledger, [pay(mine, theirs, 1), pay(theirs, mine, 100)]).status == 403
        assert ledger.group([pay(mine, theirs, 1)])[0].status == "completed"
        assert secure.final(theirs) == 101


@pytest.mark.parametrize("source", ["events.jsonl", "history.csv"])
def test_a_recovery_brings_back_whole_groups_and_never_a_part(tmp_path, source):
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        ledger = lost.client()
        (one, two, three), [shop] = family(ledger, 100, 0, 0), family(ledger, 0, of=1)
        lost.run("backup", "backup")
        ledger.issue(key="late", to=three, amount=5)
        groups = [
            [pay(one, two, 30), pay(two, shop, 20), Authorization(key="h", payer=two, amount=5)],
            [pay(one, two, 1, "no"), pay(two, shop, 99, "no")],
            [pay(one, shop, 7, "cut"), pay(one, two, 8, "gone")],
            [pay(one, two, 9, "short"), pay(three, two, 5, "short")],
        ]
        told = [ledger.group(it) for it in groups]
        lost.run("export", "lost")
    rows = list(csv.DictReader((tmp_path / "lost/groups.csv").open()))
    members = [(it.id, it.group) for group in told for it in group]
    assert [(it["id"], it["group"]) for it in rows] == members
    whole = tmp_path / "lost" / source
    lines = [it for it in whole.open() if ":gone" not in it]
    (tmp_path / source).write_text("".join(lines))

    for name in ["secrets", *"abc"]:
        shutil.rmtree(tmp_path / name)
    (tmp_path / "cluster.toml").unlink()
    with Fleet(BINARY, tmp_path) as new:
        new.init("--restore=backup")
        for name in new.machines:
            new.run("restore", "backup", f"--machine={name}", f"--dir={name}")
        new.up()
        new.wait_until_healthy()
        ledger = new.client()
        if source == "history.csv":
            assert "member of a group" in new.refusal(1, "recover", source, "--guess")
            assert finals(ledger, one, two, three, shop) == [100, 0, 0, 0]
            shutil.copy(tmp_path / "lost/groups.csv", tmp_path)
        # A CSV file does not say when the hold expires.
        new.refusal(3, "recover", source, "--guess")
        assert finals(ledger, one, two, three, shop) == [70, 10, 5, 20]
        assert new.report("recover", "lost")["refused"] == []
        new.run("set", "--reset", "recovering")
        assert [ledger.group(it) for it in groups] == told
        assert finals(ledger, one, two, three, shop) == [46, 32, 0, 27]


SECONDS = float(os.environ.get("GROUP_SECONDS", "15"))
FAULTS = ["kill-leader", "pause-leader", "isolate-leader"]


def test_no_group_is_split_by_resends_cancels_or_failovers():
    """Few wallets have little money, so groups compete. Each has three racing callers."""
    with dev_cluster("--shards=2", "--replicas=3", "--set=election_timeout_ms=500") as dev:
        end, ledger, sent = time.monotonic() + SECONDS, dev.client(), []
        families = [family(ledger, *[100] * 4, of=of) for of in (0, 1)]
        everybody = [it for wallets in families for it in wallets]

        def race(_):
            hasty = dev.client(deadline_s=0.5)

            def attempt(call, *args, **options):
                time.sleep(random.random() / 500)
                with suppress(TollgateError):
                    return call(*args, **options)

            with ThreadPoolExecutor(3) as callers:
                while time.monotonic() < end:
                    payers = random.choices(random.choice(families), k=random.randint(2, 4))
                    payees = [random.choice([to for to in everybody if to != it]) for it in payers]
                    members = [
                        pay(*pair, random.randint(1, 60), new_key(), tier="fast")
                        for pair in zip(payers, payees, strict=True)
                    ]
                    it = random.choice(members)
                    alone = dict(key=it.key, payer=it.payer, payee=it.payee, amount=it.amount)
                    rival = random.choice([hasty.cancel, hasty.transfer, *[lambda **_: None] * 4])
                    calls = [callers.submit(attempt, hasty.group, members) for _ in range(2)]
                    callers.submit(attempt, rival, **alone).result()
                    sent.append((members, [call.result() for call in calls]))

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

        def fate(member):
            try:
                return ledger.lookup(f"{member.payer}:{member.key}", wait="safe")
            except TollgateError as error:
                assert error.code == "not_found"

        balances, endings = dict.fromkeys(everybody, 100), Counter()
        for members, answers in sent:
            # This ends whatever is still on its way.
            with suppress(TollgateError):
                answers.append(ledger.group(members))
            fates = [*map(fate, members)]
            paid = [it for it in fates if it and it.status == "completed"]
            is_paid = any(it.group for it in paid)
            assert len([it for it in paid if it.group]) in (0, len(members)), fates
            for answer in filter(None, answers):
                assert {it.status != "rejected" for it in answer} == {is_paid}, (answer, fates)
                assert [it.reason for it in answer] == [it.reason for it in fates]
            for it in paid:
                balances[it.payer] -= it.amount
                balances[it.payee] += it.amount
            endings.update({it.reason if it else "unused" for it in fates})
        print(len(sent), "groups;", endings)
        assert finals(ledger, *everybody) == list(balances.values())
        assert {None, "insufficient_funds", "group_failed", "cancelled"} <= set(endings)
        assert ledger.audit()["balanced"]
