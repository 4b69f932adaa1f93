"""A freeze between whose read and change something else happens."""

import httpx
import pytest
from python_stubs import both_clients, reply, stub_gateway

from tollgate import TollgateError

UPGRADED = 1_000_000_000
CONFLICT = {"code": "conflict", "detail": "", "status": 409}


def test_a_copy_of_an_old_unfreeze_does_not_stop_a_later_freeze(dev):
    with httpx.Client(base_url=f"{dev.url}/v1") as http:
        http.post("wallets", json={"id": 465_340}).raise_for_status()
        for frozen, version in [(True, 0), (False, 1), (False, 1), (True, 2)]:
            change = {"frozen": frozen, "freeze_version": version}
            assert http.patch("wallets/465340", json=change).json().get("frozen") is frozen


@both_clients
@pytest.mark.parametrize(
    ("was_frozen", "present", "effect", "succeeds"),
    [
        pytest.param(False, UPGRADED, {"effect": "none"}, True, id="alone"),
        pytest.param(False, UPGRADED + 1, {"effect": "none"}, False, id="with an unfreeze"),
        pytest.param(False, 1, {"effect": "none"}, False, id="only an unfreeze"),
        pytest.param(True, UPGRADED, {"effect": "none"}, False, id="after an unfreeze"),
        pytest.param(False, UPGRADED, {}, False, id="after a lost answer"),
    ],
)
def test_a_freeze_spans_the_upgrade(connect, was_frozen, present, effect, succeeds):
    wallet = dict(id=1, final=0, reserved=0, pending=0, depends_on=[], closed=False, held=0)

    def answer(request):
        if request.json and request.json.get("freeze_version") != present:
            return reply(CONFLICT | effect)
        return reply(wallet | {"asset": None, "frozen": was_frozen} | (request.json or {}))

    with stub_gateway(answer) as gateway:
        try:
            result = connect(gateway.url).set_frozen(1, True).frozen
        except TollgateError as error:
            result = error.code
    assert result == (succeeds or "conflict")
