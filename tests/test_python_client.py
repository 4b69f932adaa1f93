"""The Python client and its examples, against a real cluster."""

import json
import re
import ssl
import sys
import time
import uuid
from dataclasses import replace
from itertools import islice

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, ROOT, dev_cluster

from tollgate import Client, Outcome, Payment, TollgateError, new_key

CLIENT = ROOT / "clients/python"
# Nothing listens on this port.
DEAD_GATEWAY = "http://127.0.0.1:1"
# Long enough to hear that a shard is down, which a gateway says within 5 s.
OUTAGE_DEADLINE_S = 8
UNDECIDED = {"unreachable", "unavailable", "funds_pending"}


class Lossy(httpx.HTTPTransport):
    """Delivers the first request and loses its answer. Then it works, or cannot connect."""

    def __init__(self, recovers: bool):
        super().__init__()
        self.recovers, self.requests = recovers, 0

    def handle_request(self, request):
        self.requests += 1
        if self.requests == 1:
            super().handle_request(request).read()
            raise httpx.ReadError("lost")
        if not self.recovers:
            raise httpx.ConnectError("down")
        return super().handle_request(request)


class Breaking(httpx.HTTPTransport):
    """Breaks every response off after 1,000 bytes, wherever in a message that is."""

    def handle_request(self, request):
        response = super().handle_request(request)

        def broken():
            try:
                yield from islice(
                    (bytes([byte]) for part in response.stream for byte in part), 1000
                )
            finally:
                response.close()
            raise httpx.ReadError("broken")

        return httpx.Response(response.status_code, headers=response.headers, content=broken())


class Renaming(httpx.HTTPTransport):
    """Makes one gateway look like many, of which `hint` is said to be beside every leader."""

    def __init__(self, hint: str):
        super().__init__()
        self.hint, self.hangs, self.asked = hint, False, []

    def handle_request(self, request):
        name = request.url.host
        self.asked.append(name)
        request.url = request.url.copy_with(host="127.0.0.1")
        request.headers["host"] = "127.0.0.1"
        request.extensions["timeout"] = httpx.Timeout(PATIENCE_S).as_dict()
        response = super().handle_request(request)
        if self.hangs and name == self.hint:
            response.close()
            time.sleep(PATIENCE_S)
            raise httpx.ReadTimeout("hung")
        hint = response.headers["tollgate-leader"]
        response.headers["tollgate-leader"] = hint.replace("127.0.0.1", self.hint)
        return response


class Watching(httpx.HTTPTransport):
    """Shows `watch` the keys of each batch before it is sent."""

    def __init__(self, watch):
        super().__init__()
        self.watch = watch

    def handle_request(self, request):
        self.watch([row["key"] for row in json.loads(request.content)["transfers"]])
        return super().handle_request(request)


def payroll(dev, rows: int) -> list[Payment]:
    """Payments that need only shard 1."""
    payer, payee = dev.wallet(1, rows), dev.wallet(1)
    return [Payment(key=f"p{n}", payer=payer, payee=payee, amount=1) for n in range(rows)]


def words(results) -> list[str]:
    return [each.status if isinstance(each, Outcome) else each.code for each in results]


def test_keys_are_uuidv7():
    assert uuid.UUID(new_key()).version == 7


def test_a_wallets_life_keeps_every_digit(dev):
    ledger, wallet, amount = dev.client(), 2**64 - 1, 2**53 + 1
    ledger.open_wallets([wallet])
    assert ledger.issue(key="in", to=wallet, amount=amount).amount == amount
    assert (ledger.wallet(wallet).id, ledger.wallet(wallet).final) == (wallet, amount)
    assert ledger.redeem(key="much", payer=wallet, amount=amount + 1).reason == "insufficient_funds"
    with pytest.raises(TollgateError, match="conflict") as refused:
        ledger.redeem(key="in", payer=wallet, amount=amount)
    assert not refused.value.may_have_happened
    with pytest.raises(TollgateError, match="wallet_not_empty"):
        ledger.close_wallet(wallet)
    ledger.redeem(key="out", payer=wallet, amount=amount)
    ledger.close_wallet(wallet)
    assert [event.type for event in ledger.history(wallet)] == ["completed", "rejected", "credited"]


def test_a_closed_wallet_keeps_no_other_from_opening(dev):
    ledger, closed, last = dev.client(), dev.wallet(0), 2**64 - 2
    ledger.close_wallet(closed)
    # The last wallet is the first of a second request.
    with pytest.raises(TollgateError, match="wallet_closed"):
        ledger.open_wallets([closed] * 100_000 + [last])
    assert ledger.wallet(last).final == 0


def test_many_wallets_are_read_in_order(dev):
    ledger, ids = dev.client(), range(2**63, 2**63 + 1_500)
    ledger.open_wallets(ids)
    ledger.issue(key="in", to=ids[0], amount=7)
    *wallets, unknown, again = ledger.wallets([*ids, 2**63 - 1, ids[0]])
    assert ([wallet.id for wallet in wallets], unknown, again.final) == (list(ids), None, 7)
    assert ledger.wallets([]) == []


def test_a_conflict_shows_the_earlier_payment(dev):
    ledger, order = dev.client(), dict(key="k", payer=dev.wallet(0, 10), payee=dev.wallet(1))
    paid = ledger.transfer(**order, amount=1)
    with pytest.raises(TollgateError, match="conflict") as refused:
        ledger.transfer(**order, amount=2)
    for error in [refused.value, *ledger.batch([Payment(**order, amount=2)])]:
        assert (error.existing.id, error.existing.amount) == (paid.id, 1)


def test_every_tier_settles_even_if_the_first_gateway_is_dead(dev):
    ledger, alice, bob = Client([DEAD_GATEWAY, dev.url]), dev.wallet(0, 100), dev.wallet(1)
    for tier, status in [("instant", "tentative"), ("fast", "debited"), ("safe", "completed")]:
        outcome = ledger.transfer(key=tier, payer=alice, payee=bob, amount=10, tier=tier)
        assert (outcome.status, ledger.settle(outcome).status) == (status, "completed")
    assert ledger.wallet(bob).final == 30


@pytest.mark.parametrize(
    "hint, asked", [("b", "abab" + "ba" + "a"), ("stranger", "aaaa" + "a" + "a")]
)
def test_a_hint_is_followed_only_to_a_given_gateway_and_only_while_that_answers(dev, hint, asked):
    gateways, payers = Renaming(hint), [dev.wallet(0, 100), dev.wallet(1, 100)]
    bob, urls = dev.wallet(2), [dev.url.replace("127.0.0.1", name) for name in "ab"]
    ledger = Client(urls, transport=gateways, deadline_s=PATIENCE_S)
    for number, shard in enumerate([0, 0, 1, 1, 0, 1]):
        gateways.hangs = number >= 4
        ledger.transfer(key=f"k{number}", payer=payers[shard], payee=bob, amount=1)
    assert "".join(gateways.asked) == asked
    assert dev.client().wallet(bob).final == 6


def test_a_payment_that_names_its_funding_is_tried_again_and_never_rejected(dev):
    ledger, alice, bob, carol = dev.client(), dev.wallet(0, 100), dev.wallet(1), dev.wallet(2)
    dev.fault("lose-majority", 1)
    salary = ledger.transfer(key="salary", payer=alice, payee=bob, amount=80, tier="fast")
    dev.fault("lose-majority", 0)
    dev.fault("heal", 1)
    assert ledger.wallet(bob).final == 0
    rent = dict(key="rent", payer=bob, payee=carol, amount=50, after=[salary.id])
    with pytest.raises(TollgateError, match="funds_pending"):
        dev.client(deadline_s=2).transfer(**rent)
    dev.fault("heal", 0)
    assert ledger.transfer(**rent).status == "completed"


def test_an_overdraft_that_waits_for_no_funds_is_rejected_while_a_shard_is_away(dev):
    ledger, bob, carol = dev.client(), dev.wallet(1, 1), dev.wallet(1)
    dev.fault("lose-majority", 0)
    debit = dict(payer=bob, amount=50, wait_for_funds=False)
    answers = [
        ledger.transfer(key="card", payee=carol, **debit),
        ledger.redeem(key="cash", **debit),
        ledger.authorize(key="hold", **debit),
        *ledger.batch([Payment(key="row", payee=carol, **debit)]),
    ]
    assert [it.reason for it in answers] == ["insufficient_funds"] * 4
    dev.fault("heal", 0)


def test_an_overdraft_ends_at_the_deadline_while_a_shard_is_away_and_says_that_nothing_moved(dev):
    ledger, bob, carol = dev.client(), dev.wallet(1, 1), dev.wallet(1)
    dev.fault("lose-majority", 0)
    assert ledger.wallet(bob).final == 1
    yacht = dict(key="yacht", payer=bob, payee=carol, amount=50)
    with pytest.raises(TollgateError, match="shard 0 does not answer") as refused:
        dev.client(deadline_s=2).transfer(**yacht)
    assert (refused.value.code, refused.value.may_have_happened) == ("funds_pending", False)
    dev.fault("heal", 0)
    assert ledger.transfer(**yacht).reason == "insufficient_funds"


def test_a_lost_answer_to_a_payment_above_the_cap_ends_in_a_status(dev):
    alice, bob = dev.wallet(0, 10**9), dev.wallet(1)
    large = dict(key="k", payer=alice, payee=bob, amount=10**9, tier="instant", downgrade=False)
    with pytest.raises(TollgateError, match="capped") as refused:
        dev.client().transfer(**large)
    assert not refused.value.may_have_happened
    outcome = dev.client(transport=Lossy(recovers=True)).transfer(**large)
    assert (outcome.status, outcome.reason) == ("rejected", "cancelled")


def test_a_lost_answer_is_asked_for_again_and_pays_once(dev):
    lossy, alice, bob = Lossy(recovers=True), dev.wallet(0, 100), dev.wallet(1)
    outcome = dev.client(transport=lossy).transfer(key="k", payer=alice, payee=bob, amount=10)
    assert outcome.status == "completed" and lossy.requests > 1
    assert dev.client().wallet(bob).final == 10


def test_doubt_outlasts_later_tries_that_surely_failed(dev):
    payment = dict(key="k", payer=dev.wallet(0, 100), payee=dev.wallet(1), amount=10)
    for client, doubt in [
        (lambda: dev.client(transport=Lossy(recovers=False), deadline_s=1), True),
        (lambda: Client(DEAD_GATEWAY, deadline_s=0.3), False),
    ]:
        with pytest.raises(TollgateError) as failure:
            client().transfer(**payment)
        assert failure.value.may_have_happened == doubt
        assert client().batch([Payment(**payment)])[0].may_have_happened == doubt


@pytest.mark.parametrize("tier", ["instant", "fast"])
def test_a_failure_to_follow_a_payment_does_not_say_that_it_was_not_made(dev, tier):
    payer, payee = dev.wallet(0, 100), dev.wallet(1)
    paid = dev.client().transfer(key="k", payer=payer, payee=payee, amount=10, tier=tier)
    # As it is told whenever the answer does not already find the payment further along.
    paid = replace(paid, status="tentative" if paid.ticket else "debited")
    cut_off = Client(DEAD_GATEWAY, deadline_s=0)
    for follow in [lambda: cut_off.settle(paid), lambda: cut_off.lookup(paid.id)]:
        with pytest.raises(TollgateError) as failure:
            follow()
        assert failure.value.may_have_happened
    assert dev.client().settle(paid).status == "completed"


def test_a_batch_goes_on_through_a_failover(dev):
    ledger, alice, bob = dev.client(), dev.wallet(2, 10_000), dev.wallet(3)
    payments = [Payment(key=f"p{n}", payer=alice, payee=bob, amount=n % 3) for n in range(1_500)]
    dev.fault("pause-leader", 2)
    results = ledger.batch(payments)
    ends = [each.status if isinstance(each, Outcome) else each.code for each in results]
    assert ends == ["invalid_input", "completed", "completed"] * 500
    assert ledger.wallet(bob).final == 1_500
    assert len(list(ledger.history(bob))) == 1_000


def test_a_row_for_a_dead_shard_holds_up_no_later_chunk(dev):
    def heal_at_the_last_row(keys):
        if "p1999" in keys:
            dev.fault("heal", 0)

    stuck = Payment(key="stuck", payer=dev.wallet(0, 1), payee=dev.wallet(1), amount=1)
    rows = [stuck, *payroll(dev, 2_000)]
    dev.fault("lose-majority", 0)
    results = dev.client(transport=Watching(heal_at_the_last_row)).batch(rows)
    assert set(words(results)) == {"completed"}


def test_a_row_is_not_sent_while_its_funding_in_an_earlier_chunk_is_undecided(dev):
    wallets = [dev.wallet(0, 10), *(dev.wallet(1) for _ in range(4))]
    chain = [
        Payment(key="k", payer=payer, payee=payee, amount=10, after=[f"{funder}:k"])
        for funder, payer, payee in zip([1, *wallets], wallets, wallets[1:], strict=False)
    ]
    rows = [*chain[:2], *payroll(dev, 1_000), *chain[2:]]
    dev.fault("lose-majority", 0)
    results = words(dev.client(deadline_s=1).batch(rows))
    assert set(results[:2] + results[-2:]) <= UNDECIDED
    results = words(dev.client(deadline_s=OUTAGE_DEADLINE_S).batch(rows))
    assert results[:2] + results[-2:] == ["unavailable", *["funds_pending"] * 3]
    dev.fault("heal", 0)
    assert set(words(dev.client().batch(rows))) == {"completed"}


def test_a_row_that_names_nothing_waits_for_an_earlier_chunk_only_if_it_is_short(dev):
    employer, bob, shop = dev.wallet(0, 5), dev.wallet(1, 10), dev.wallet(1)
    salary = Payment(key="salary", payer=employer, payee=bob, amount=5)
    tea = Payment(key="tea", payer=bob, payee=shop, amount=1)
    rent = Payment(key="rent", payer=bob, payee=shop, amount=14)
    rows = [salary, *payroll(dev, 999), tea, rent]
    dev.fault("lose-majority", 0)
    results = words(dev.client(deadline_s=OUTAGE_DEADLINE_S).batch(rows))
    assert results[-2:] == ["completed", "funds_pending"]
    dev.fault("heal", 0)
    assert set(words(dev.client().batch(rows))) == {"completed"}


@pytest.mark.parametrize("chunks", [(0, 0, 1), (0, 1, 1), (0, 1, 2)])
def test_a_payers_later_row_does_not_overtake_one_that_waits_for_its_funding(dev, chunks):
    employer, bob, shop = dev.wallet(0, 5), dev.wallet(1, 10), dev.wallet(1)
    salary = Payment(key="salary", payer=employer, payee=bob, amount=5)
    rent = Payment(key="rent", payer=bob, payee=shop, amount=15, after=[f"{employer}:salary"])
    coffee = Payment(key="coffee", payer=bob, payee=shop, amount=10)
    rows = []
    for chunk, payment in zip(chunks, [salary, rent, coffee], strict=True):
        if chunk * 1_000 > len(rows):
            rows += payroll(dev, chunk * 1_000 - len(rows))
        rows.append(payment)

    def send(client):
        results = words(client.batch(rows))
        return [results[rows.index(payment)] for payment in (salary, rent, coffee)]

    dev.fault("lose-majority", 0)
    assert set(send(dev.client(deadline_s=1))) <= UNDECIDED
    patient = dev.client(deadline_s=OUTAGE_DEADLINE_S)
    assert send(patient) == ["unavailable", "funds_pending", "funds_pending"]
    dev.fault("heal", 0)
    assert send(dev.client()) == ["completed", "completed", "rejected"]


def test_no_chunk_overtakes_one_whose_whole_request_failed(dev):
    first_keys = []

    def fail_once(keys):
        first_keys.append(keys[0])
        if len(first_keys) == 1:
            raise httpx.ConnectError("down")

    results = dev.client(transport=Watching(fail_once)).batch(payroll(dev, 1_001))
    assert first_keys[:2] == ["p0", "p0"] and set(words(results)) == {"completed"}


@pytest.mark.parametrize("status, end", [(400, "funds_pending"), (500, "completed")])
def test_a_request_that_fails_whole_decides_no_funding(dev, status, end):
    class FailsOnce(httpx.HTTPTransport):
        has_failed = False

        def handle_request(self, request):
            if self.has_failed:
                return super().handle_request(request)
            self.has_failed = True
            if status == 400:
                return httpx.Response(status)
            problem = {"code": "internal", "detail": "", "status": status, "effect": "unknown"}
            headers = {"content-type": "application/problem+json"}
            return httpx.Response(status, json=problem, headers=headers)

    bank, employer, worker = dev.wallet(0, 10), dev.wallet(1), dev.wallet(1)
    funding = Payment(key="k", payer=bank, payee=employer, amount=10)
    salary = Payment(key="k", payer=employer, payee=worker, amount=10, after=[f"{bank}:k"])
    rows = [funding, *payroll(dev, 999), salary]
    assert words(dev.client(transport=FailsOnce()).batch(rows))[-1] == end
    assert set(words(dev.client().batch(rows))) == {"completed"}


def test_a_row_whose_token_is_refused_decides_no_funding(dev):
    check_that_a_refusal_decides_no_funding(dev, 401, "unauthenticated")


def test_a_row_whose_key_is_dated_too_far_ahead_decides_no_funding(dev):
    check_that_a_refusal_decides_no_funding(dev, 422, "invalid_key")


def test_nor_does_it_after_a_try_whose_answer_was_lost(dev):
    check_that_a_refusal_decides_no_funding(dev, 422, "invalid_key", "unknown", new_key())


def check_that_a_refusal_decides_no_funding(dev, status, code, effect="none", key="k"):
    class RefusedOnOneShard(httpx.HTTPTransport):
        """Keeps the funding from its shard, and answers as that would."""

        def handle_request(self, request):
            first, *others = json.loads(request.content)["transfers"]
            if first["from"] != bank:
                return super().handle_request(request)
            results = httpx.post(request.url, json=others, timeout=PATIENCE_S).json()["results"]
            refusal = {"status": status, "code": code, "detail": "", "effect": effect}
            return httpx.Response(200, json={"results": [refusal, *results]})

    bank, employer, worker = dev.wallet(0, 10), dev.wallet(1), dev.wallet(1)
    funding = Payment(key=key, payer=bank, payee=employer, amount=10)
    salary = Payment(key="k", payer=employer, payee=worker, amount=10, after=[f"{bank}:{key}"])
    rows = [funding, *payroll(dev, 999), salary]
    results = words(dev.client(transport=RefusedOnOneShard()).batch(rows))
    assert (results[0], results[-1]) == (code, "funds_pending")
    assert set(words(dev.client().batch(rows))) == {"completed"}


def test_settle_follows_a_ticket_to_its_revert(dev):
    ledger, alice, bob = dev.client(), dev.wallet(0, 100), dev.wallet(1)
    dev.fault("isolate-leader", 0, hold_ms=3_600_000)
    outcome = ledger.transfer(key="k", payer=alice, payee=bob, amount=10, tier="instant")
    dev.fault("kill-leader", 0)
    assert (outcome.status, ledger.settle(outcome).status) == ("tentative", "reverted")
    assert ledger.wallet(alice).final == 100


def test_events_resume_after_each_break(dev):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    for number in range(8):
        dev.client().transfer(key=f"k{number}", payer=alice, payee=bob, amount=1)
    events = dev.client(transport=Breaking()).events(wallet=bob, cursor="start")
    credits = islice((event.id for event in events if event.type == "credited"), 8)
    assert list(credits) == [f"{alice}:k{number}" for number in range(8)]


def test_what_was_pending_when_a_stream_broke_is_withdrawn():
    def stream(_):
        steps = [("pending", "1:a"), ("pending", "1:b"), ("credited", "1:a")]
        data = [json.dumps({"type": type, "id": id, "to": 2, "amount": 5}) for type, id in steps]
        text = "".join(f"id: c\nevent: e\ndata: {it}\n\n" for it in data)
        return httpx.Response(200, text=text, headers={"content-type": "text/event-stream"})

    events = Client(transport=httpx.MockTransport(stream)).events(wallet=2)
    (after_break,) = islice(events, 3, 4)
    assert (after_break.type, after_break.id, after_break.cursor) == ("withdrawn", "1:b", "c")


def test_tls_and_tokens():
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        ca, token = str(dev.dir / "secrets/ca.pem"), (dev.dir / "secrets/root.token").read_text()
        dev.client(ca=ca, token=token.strip()).open_wallets([1])
        with pytest.raises(TollgateError, match="unauthenticated"):
            dev.client(ca=ca, token="guess").wallet(1)


def test_a_token_that_can_only_read_waits_for_a_tentative_payment():
    class Impatient(httpx.HTTPTransport):
        """Has the gateway end each wait at once, and heals the funding's shard after the second."""

        answers = 0

        def handle_request(self, request):
            request.url = request.url.copy_add_param("timeout_ms", "1")
            response = super().handle_request(request)
            self.answers += 1
            if self.answers == 2:
                fault("heal")
            return response

    with dev_cluster("--shards=2", "--replicas=3", "--secure") as dev:
        ca, root = str(dev.dir / "secrets/ca.pem"), (dev.dir / "secrets/root.token").read_text()
        access = ["--ca", ca, "--token", root.strip()]
        ledger, tls = dev.client(ca=ca, token=root), ssl.create_default_context(cafile=ca)

        def fault(action, **options):
            body = {"action": action, "shard": 0} | options
            bearer = {"Authorization": f"Bearer {root.strip()}"}
            options = dict(json=body, headers=bearer, verify=tls, timeout=PATIENCE_S)
            httpx.post(f"{dev.url}/v1/faults", **options).raise_for_status()

        token = dev.run(BINARY, "token", "create", "reader", "--scopes=read", *access).split()[-1]
        ledger.open_wallets([1, 2, 3])
        ledger.issue(key="in", to=2, amount=100)
        ledger.transfer(key="first", payer=2, payee=1, amount=1)
        fault("isolate-leader", hold_ms=3_600_000)
        ledger.transfer(key="salary", payer=2, payee=1, amount=80, tier="instant")
        rent = ledger.transfer(key="rent", payer=1, payee=3, amount=50, tier="instant")
        assert rent.depends_on == ("2:salary",)
        reader = dev.client(token=token, transport=Impatient(verify=tls))
        assert reader.lookup(rent.id, wait="safe").terminal


def test_a_token_is_stripped_and_appears_in_no_error():
    def echo(request):
        assert request.headers["authorization"] == "Bearer secret"
        return httpx.Response(200, json={"count": 1, "created_count": 1})

    Client(token="secret\n", transport=httpx.MockTransport(echo)).open_wallets([1])
    for token in ("secret\nsecret", "secret\0", "secret\u00e9"):
        with pytest.raises(ValueError) as refusal:
            Client(token=token)
        assert "secret" not in repr(refusal.value)


def test_the_readme_does_what_it_says(dev):
    code = re.search(r"```python\n(.*?)```", (CLIENT / "README.md").read_text(), re.S)[1]
    printed = dev.run(sys.executable, "-c", code.replace("http://127.0.0.1:7400", dev.url))
    assert printed.split() == ["tentative", "completed"]


def test_the_checkout_is_paid_once_with_or_without_a_revert(dev):
    plain = dev.run(sys.executable, CLIENT / "examples/checkout.py")
    assert "paid: shipping" in plain and "reverted" not in plain
    troubled = dev.run(sys.executable, CLIENT / "examples/checkout.py", "--revert")
    assert "reverted (leader_lost)" in troubled and "paid: shipping" in troubled
    assert dev.client().wallet(9002).final == 80


def test_the_payroll_sent_twice_pays_once(dev):
    first, second = (dev.run(sys.executable, CLIENT / "examples/payroll.py") for _ in range(2))
    assert first == second and "200 of 200" in first
    assert dev.client().wallet(8001).final == 2_010


@pytest.mark.parametrize("in_batch", [False, True])
def test_nothing_is_called_tentative_while_an_earlier_try_may_be_on_its_way(in_batch):
    """That try could revive the payment after a new term had written it off."""
    statuses = [None, "tentative", "tentative", "debited"]

    def gateway(request):
        if not (status := statuses.pop(0)):
            raise httpx.ReadTimeout("held up")
        answer = {"id": "1:a", "key": "a", "from": "1", "to": "2", "amount": "5", "tier": "instant"}
        answer |= dict.fromkeys(["downgraded", "reason", "caused_by", "term"])
        answer |= {"status": status, "ticket": "t", "depends_on": []}
        return httpx.Response(200, json={"results": [answer]} if in_batch else answer)

    ledger = Client(DEAD_GATEWAY, transport=httpx.MockTransport(gateway), deadline_s=PATIENCE_S)
    order = {"key": "a", "payer": 1, "payee": 2, "amount": 5, "tier": "instant"}
    results = ledger.batch([Payment(**order)]) if in_batch else [ledger.transfer(**order)]
    assert words(results) == ["debited"]


@pytest.mark.parametrize("in_batch", [False, True])
def test_a_ticket_is_kept_back_only_in_doubt_and_then_also_at_the_deadline(in_batch):
    def pay(first_try):
        failures = [first_try]

        def gateway(request):
            if failures:
                raise failures.pop()
            answer = {"id": "1:a", "key": "a", "from": "1", "to": "2", "amount": "5", "ticket": "t"}
            answer |= dict.fromkeys(["downgraded", "reason", "caused_by", "term"])
            answer |= {"status": "tentative", "tier": "instant", "depends_on": []}
            return httpx.Response(200, json={"results": [answer]} if in_batch else answer)

        deadline_s = PATIENCE_S if isinstance(first_try, httpx.ConnectError) else 0.5
        ledger = Client(DEAD_GATEWAY, transport=httpx.MockTransport(gateway), deadline_s=deadline_s)
        order = {"key": "a", "payer": 1, "payee": 2, "amount": 5, "tier": "instant"}
        try:
            return ledger.batch([Payment(**order)])[0] if in_batch else ledger.transfer(**order)
        except TollgateError as error:
            return error

    assert pay(httpx.ConnectError("refused")).ticket == "t"
    error = pay(httpx.ReadTimeout("held up"))
    assert isinstance(error, TollgateError) and error.may_have_happened and error.transient
