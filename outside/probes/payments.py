"""Batches, the closing of wallets, and caps in a cascade."""

import time
from concurrent.futures import ThreadPoolExecutor

from .caller import PATIENT, STEADY, alone, expect, until


@alone("D6", settings=STEADY, is_slow=True)
def each_row_of_a_batch_is_answered_as_if_alone(it):
    def stage():
        payer, near, away, closed, poor = it.wallet(0, 10**6), it.wallet(0), it.wallet(1), it.wallet(1), it.wallet(2)
        expect(it.insist("DELETE", f"/v1/wallets/{closed}"), closed=True)
        first = it.payment(payer, away, 1)
        return [
            first, first, first | {"amount": 2}, it.payment(payer, near, 1), it.payment(payer, closed, 1),
            it.payment(payer, 4000, 1), it.payment(payer, 4001, 1), it.payment(4002, near, 1),
            it.payment(closed, near, 1), it.payment(poor, near, 1),
            it.payment(payer, near, 5000, "instant") | {"downgrade": False}, it.payment(payer, near, 5000, "instant"),
            it.payment(payer, payer, 1), it.payment(payer, near, 0), it.payment(payer, near, 1.5),
            it.payment(payer, near, "seven"), it.payment(0, near, 1), it.payment(payer, near, 1, "slow"),
            it.payment(payer, near, 1) | {"key": "no spaces"}, it.payment(payer, near, 1) | {"colour": "red"},
            it.payment(payer, near, 1) | {"after": ["nonsense"]}, it.payment(payer, near, 1) | {"after": ["1:k"] * 9},
            {"from": payer, "to": near, "amount": 1}, {"key": "short"}, 7, it.payment(payer, near, 3),
        ]  # fmt: skip

    def gist(answer):
        names = ("status", "code", "effect", "cap", "reason", "tier", "downgraded", "amount", "kind")
        return {name: answer.get(name) for name in names}, sorted(answer)

    it.wait_for_first_seats()
    rows = stage()
    singly = [it.ask("POST", "/v1/transfers", row) for row in rows]
    batch = it.ask("POST", "/v1/transfers/batch", stage())
    differences = [(row, a, b) for row, a, b in zip(rows, singly, batch["results"], strict=True) if gist(a) != gist(b)]
    assert not differences, differences


@alone("D7", settings=[*PATIENT, "funds_wait_ms=4000"], is_slow=True)
def later_rows_stay_behind_one_that_waits_for_its_funding(it):
    funder, payer, payee = it.wallet(1, 10), it.wallet(0, 10), it.wallet(0)
    it.stall(1)
    rows = [it.payment(funder, payer, 10), it.payment(payer, payee, 20), it.payment(payer, payee, 10)]
    rows[1]["after"] = [f"{funder}:{rows[0]['key']}"]
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(it.ask, "POST", "/v1/transfers/batch", rows)
        time.sleep(0.5)
        it.resume()
        results = batch.result()["results"]
    expect(results[1], status="completed")
    expect(results[2], status="rejected")


@alone("D7", is_slow=True)
def later_rows_do_not_overtake_one_that_was_not_sent(it):
    funder, payer, payee = it.wallet(1, 10), it.wallet(0, 10), it.wallet(0)
    it.lose_shard()
    rows = [it.payment(funder, payer, 10), it.payment(payer, payee, 20), it.payment(payer, payee, 10)]
    rows[1]["after"] = [f"{funder}:{rows[0]['key']}"]
    expect(it.ask("POST", "/v1/transfers/batch", rows)["results"][1], code="funds_pending")
    it.heal()
    statuses = [it.insist("POST", "/v1/transfers", row)["status"] for row in rows]
    assert statuses == ["completed", "completed", "rejected"], f"the later row took the money: {statuses}"


@alone("D9", settings=[*PATIENT, "pending_timeout_ms=600000"], is_slow=True)
def a_wallet_with_a_payment_under_way_stays_open(it):
    def expect_open(wallet):
        expect(it.insist("DELETE", f"/v1/wallets/{wallet}"), code="wallet_not_empty")

    funder, spender, payee, payer = it.wallet(1, 10), it.wallet(0), it.wallet(0), it.wallet(0, 10)
    it.stall(1)
    # It has spent all its pending value, so it has nothing of any kind.
    expect(it.pay(funder, spender, 10, "instant"), status="tentative")
    until(lambda: it.ask("GET", f"/v1/wallets/{spender}")["pending"], "it was shown as pending")
    expect(it.pay(spender, payee, 10, "instant"), status="tentative")
    expect_open(spender)
    # This one will be refunded. After the restart, no leader has seen it sent.
    it.lose_shard()
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, 4001, 10, "fast")), status="debited")
    for server in it.cluster.shards[0]:
        server.kill()
    for server in it.cluster.shards[0]:
        server.start()
    expect_open(payer)
    it.heal()
    until(lambda: it.insist("GET", f"/v1/wallets/{payer}")["final"] == 10, "it was refunded")


@alone("D9", settings=[*PATIENT, "funds_wait_ms=4000"], is_slow=True)
def a_wallet_whose_payment_waits_stays_open(it):
    """The payment waits for the word of a shard that is paused."""
    payer, payee = it.wallet(0), it.wallet(0)
    it.wait_for_first_seats()
    for server in it.cluster.shards[1]:
        server.pause()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(it.pay, payer, payee, 1)
        time.sleep(0.5)
        closing = it.ask("DELETE", f"/v1/wallets/{payer}")
        it.resume()
        # On a busy machine the closing may come before the payment.
        assert closing.get("code") == "wallet_not_empty" or waiting.result().get("reason") == "payer_closed"


@alone("D41", settings=[*PATIENT, "pending_timeout_ms=600000"], is_slow=True)
def lower_caps_undo_nothing(it):
    funder, spender, payee, other = it.wallet(1, 100), it.wallet(0), it.wallet(0), it.wallet(0, 10**6)
    it.stall(1)
    expect(gift := it.pay(funder, spender, 80, "instant"), status="tentative")
    until(lambda: it.ask("GET", f"/v1/wallets/{spender}")["pending"], "it was shown as pending")
    expect(onward := it.pay(spender, payee, 50, "instant"), status="tentative")
    with ThreadPoolExecutor() as pool:
        command = pool.submit(it.run, "set", *(f"caps.{cap}=0" for cap in ("amount", "total", "count", "incoming")))
        until(lambda: it.pay(other, payee, 1, "instant", downgrade=False).get("cap"), "the caps bound shard 0")
        it.resume()
        assert command.result() == 0
    for answer in (gift, onward):
        path = f"/v1/transfers/{answer['id']}?wait=safe&ticket={answer['ticket']}"
        expect(it.insist("GET", path), status="completed")


@alone("D73", settings=[*PATIENT, "caps.total=1000", "pending_timeout_ms=600000"], is_shared=False, is_slow=True)
def no_shard_reverts_more_than_its_cap_in_a_cascade(it):
    """Two shards that cannot commit pay a third twice its cap, and it is asked to spend all of that onward."""
    sources = [1, 2]
    funders, spender, payee = [it.wallet(shard, 10**6) for shard in sources], it.wallet(0), it.wallet(0)
    it.stall(*sources)

    def offer(payers, to):
        rows = [it.payment(payer, to, 100, "instant") | {"downgrade": False} for payer in payers for _ in range(20)]
        results = it.ask("POST", "/v1/transfers/batch", rows)["results"]
        return [result for result in results if result["status"] == "tentative"]

    gifts = offer(funders, spender)
    assert len(gifts) == 20, len(gifts)
    until(lambda: it.ask("GET", f"/v1/wallets/{spender}")["pending"] == 2000, "it was shown as pending")
    onward = offer([spender], payee)
    assert len(onward) == 10, len(onward)
    it.cluster.stop()
    it.heal()
    for answer in gifts + onward:
        path = f"/v1/transfers/{answer['id']}?wait=safe&ticket={answer['ticket']}"
        assert it.insist("GET", path)["status"] in ("reverted", "completed")
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)
