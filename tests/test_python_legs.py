"""Legs and references through both Python clients, against a real cluster."""

import pytest
from conftest import PATIENCE_S
from python_stubs import both_clients

from tollgate import Leg, Payment, TollgateError

REFERENCE = 'Order "17" €\n'
NOBODY = 2**63 + 1


@both_clients
@pytest.mark.parametrize("tier", ["instant", "fast", "safe"])
def test_a_split_is_followed_to_its_end(dev, connect, tier):
    ledger = connect(dev.url, deadline_s=PATIENCE_S)
    alice, bob, fees = dev.wallet(0, 100), dev.wallet(1), dev.wallet(0)
    legs = [Leg(bob, 80), (fees, 15), (NOBODY, 5)]
    order = {"key": "k", "payer": alice, "legs": legs, "reference": REFERENCE}
    end = ledger.settle(ledger.transfer(**order, tier=tier))
    assert (end.status, end.payee, end.amount) == ("partly_refunded", None, 100)
    assert [(leg.payee, leg.amount) for leg in end.legs] == legs
    assert [leg.reason for leg in end.legs] == [None, None, "unknown_payee"]
    assert ledger.lookup(end.legs[0].id).payee == bob
    assert ledger.cancel(**order).legs == end.legs
    assert [each.final for each in ledger.wallets([alice, bob, fees])] == [5, 80, 15]
    [credit] = dev.client().history(bob)
    assert (credit.id, credit.part_of, credit.reference) == (end.legs[0].id, end.id, REFERENCE)


@both_clients
def test_all_that_moves_money_keeps_its_reference(dev, connect):
    ledger, alice, bob = connect(dev.url, deadline_s=PATIENCE_S), dev.wallet(0), dev.wallet(1)
    order = {"key": "k", "payer": alice, "payee": bob, "amount": 5}
    ends = [
        ledger.issue(key="in", to=alice, amount=9, reference=REFERENCE),
        ledger.settle(ledger.transfer(**order, tier="fast", reference=REFERENCE)),
        ledger.redeem(key="out", payer=bob, amount=5, reference=REFERENCE),
    ]
    assert [(end.status, end.reference) for end in ends] == [("completed", REFERENCE)] * 3
    for change, code in [
        ({}, "conflict"),
        ({"reference": "€" * 43}, "invalid_input"),
        ({"legs": [(bob, 5)]}, "invalid_input"),
    ]:
        with pytest.raises(TollgateError) as refused:
            ledger.transfer(**order | change)
        assert (refused.value.code, refused.value.may_have_happened) == (code, False)


def test_a_row_of_a_batch_may_spend_a_leg_of_an_earlier_one(dev):
    alice, bob, fees = dev.wallet(0, 10), dev.wallet(1), dev.wallet(2)
    rows = [
        Payment(key="k", payer=alice, legs=[(fees, 1), (bob, 9)]),
        Payment(key="k", payer=bob, payee=fees, amount=9, after=[f"{alice}:k~1"]),
    ]
    assert [row.status for row in dev.client().batch(rows)] == ["completed"] * 2
