"""Holds and freezing through the Python clients, and the pages that teach them."""

import asyncio
import json
import re
import sys

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, ROOT

from tollgate import AsyncClient, Client, TollgateError


@pytest.mark.parametrize("page", ["holds", "marketplace", "refunds", "assets", "statements"])
def test_a_pages_commands_give_the_answers_shown(dev, page):
    text = (ROOT / f"docs/{page}.md").read_text().replace("127.0.0.1:7400", dev.url)
    blocks = re.findall(r"```sh\n(.*?)```(?:\n```json\n(.*?)```)?", text, re.S)
    assert len(blocks) >= 4
    for commands, shown in blocks:
        script = commands.replace("curl -s", "curl -s --fail-with-body -w '\\n'")
        script = re.sub("^tollgate (.*)", rf"{BINARY} \1 --json", script)
        answer = json.loads(dev.run("bash", "-ec", script).splitlines()[-1])
        undated = {"expires_at_ms": None}
        assert answer | undated == answer | json.loads(shown or "{}") | undated


def test_the_marketplace_prints_what_its_guide_shows(dev):
    printed = dev.run(sys.executable, ROOT / "clients/python/examples/marketplace.py")
    assert f"marketplace.py\n{printed}```" in (ROOT / "docs/marketplace.md").read_text()


def test_the_async_client_holds_captures_freezes_and_voids(dev):
    buyer, seller = dev.wallet(0, 2**60), dev.wallet(1)

    async def shop():
        async with AsyncClient(dev.url, deadline_s=PATIENCE_S) as ledger:
            hold = await ledger.authorize(key="cart", payer=buyer, amount=2**55, reference="é")
            assert (hold.status, hold.remaining, hold.reference) == ("active", 2**55, "é")
            for tier in ("instant", "fast"):
                paid = await ledger.transfer(
                    key=tier,
                    payer=buyer,
                    payee=seller,
                    amount=5,
                    hold=hold.id,
                    keep=True,
                    tier=tier,
                )
                assert (await ledger.settle(paid)).status == "completed"
            assert (await ledger.hold(hold.id)).captured == 10
            wallet = await ledger.set_frozen(buyer, True)
            assert (wallet.frozen, wallet.held) == (True, 2**55 - 10)
            assert (await ledger.void(hold.id)).released == 2**55 - 10
            assert not (await ledger.set_frozen(buyer, False)).frozen
            return [(event.type, event.reason) async for event in ledger.history(buyer)]

    events = asyncio.run(shop())
    assert ("released", "voided") in events and events[-2] == ("held", None)


def test_an_answer_about_another_hold_is_not_taken(dev):
    buyer = dev.wallet(0, 100)
    other = httpx.post(f"{dev.url}/v1/holds", json={"key": "a", "from": buyer, "amount": 5}).json()
    cache = httpx.MockTransport(lambda _: httpx.Response(200, json=other))
    ledger = Client(dev.url, transport=cache, deadline_s=0)
    assert ledger.hold(f"{buyer}:a").status == "active"
    for call in [
        lambda: ledger.authorize(key="b", payer=buyer, amount=5),
        lambda: ledger.hold(f"{buyer}:b"),
        lambda: ledger.void(f"{buyer}:b"),
        lambda: ledger.void(f"{buyer}:a"),
    ]:
        with pytest.raises(TollgateError, match="unreachable"):
            call()
