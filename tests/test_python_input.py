"""The Python client refuses what the gateway would misread."""

import pytest
from python_stubs import both_clients, response, stub_gateway

from tollgate import Payment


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
