"""The Python client refuses what the gateway would misread."""

from decimal import Decimal

import pytest
from python_stubs import both_clients, outcome, reply, response, stub_gateway

from tollgate import Client, Payment


@both_clients
@pytest.mark.parametrize("text", ["78", b"78"])
def test_a_string_is_not_taken_for_its_digits(connect, text):
    with stub_gateway(lambda _: response(400, "text/plain", "")) as gateway:
        ledger = connect(gateway.url)
        for call in [
            lambda: ledger.open_wallets(text),
            lambda: ledger.wallets(text),
            lambda: ledger.transfer(key="k", payer=1, legs={text: 500}),
            lambda: Payment(key="k", payer=1, legs=[text]),
        ]:
            with pytest.raises(TypeError, match="collection of numbers"):
                call()
    assert gateway.requests == []


def test_a_payment_that_was_given_iterators_is_the_same_at_every_sending():
    payment = Payment(key="k", payer=1, legs=iter([(2, 5), (3, 6)]), after=iter(["4:k"]))
    listed = Payment(key="k", payer=1, legs=[(2, 5), (3, 6)], after=["4:k"])
    assert [payment.to_json(), payment.to_json()] == [listed.to_json()] * 2


def test_a_batch_that_cannot_be_encoded_pays_no_row():
    rows = [Payment(key=f"k{n}", payer=1, payee=2, amount=1) for n in range(1000)]
    with (
        stub_gateway(
            lambda it: reply({"results": list(map(outcome, it.json["transfers"]))})
        ) as gateway,
        pytest.raises(TypeError, match="Decimal"),
    ):
        Client(gateway.url).batch([*rows, Payment(key="k", payer=1, payee=2, amount=Decimal(1))])
    assert not gateway.requests


@both_clients
def test_an_empty_setting_is_not_taken_from_the_environment(connect, monkeypatch):
    with stub_gateway(lambda _: reply({"healthy": True})) as gateway:
        for name, value in {"URL": gateway.url, "TOKEN": "root", "CA": "missing.pem"}.items():
            monkeypatch.setenv(f"TOLLGATE_{name}", value)
        for nothing in ([], ""):
            with pytest.raises(ValueError, match="URL"):
                connect(nothing, ca="")
        connect(None, token="", ca="").status()
        connect(None, ca="").status()
    assert [it.headers.get("authorization") for it in gateway.requests] == [None, "Bearer root"]
