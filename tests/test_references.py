"""Finding a payment by its reference, in a wallet's history."""

import json

import httpx
import pytest
from conftest import BINARY, PATIENCE_S

from tollgate import Payment

WANTED = "order #7 & co + é"
# At both ends of the history, side by side, and where the search goes from one read to the next.
PLACES = [0, 1, 63, 64, 1_087, 1_088, 1_411, 1_412, 2_435, 2_436, 2_499]


@pytest.fixture(scope="module")
def shop(cluster):
    """It has been paid 1 for each of 2,500 orders."""
    buyer, shop = cluster.wallet(0, 2_500), cluster.wallet(0)
    texts = [WANTED if n in PLACES else [None, f"{WANTED}!"][n % 2] for n in range(2_500)]
    cluster.client().batch(
        [
            Payment(key=f"k{n}", payer=buyer, payee=shop, amount=1, reference=text)
            for n, text in enumerate(texts)
        ]
    )
    return shop


def read(cluster, wallet, **query):
    url = f"{cluster.url}/v1/wallets/{wallet}/history"
    return httpx.get(url, params=query, timeout=PATIENCE_S).json()


@pytest.mark.parametrize("limit", [1, 2, 3, 100])
@pytest.mark.parametrize("order", ["oldest", "newest"])
def test_pages_miss_and_repeat_nothing_and_their_balances_join(cluster, shop, order, limit):
    query = {"reference": WANTED, "order": order, "limit": limit}
    pages = [read(cluster, shop, **query)]
    while cursor := pages[-1]["next"]:
        pages.append(read(cluster, shop, **query, cursor=cursor))
    assert max(len(it["events"]) for it in pages) <= limit
    step = 1 if order == "oldest" else -1
    found = [(it["key"], it["balance_after"]) for page in pages for it in page["events"]]
    assert found[::step] == [(f"k{n}", n + 1) for n in PLACES]
    pages = pages[::step]
    opened, closed = ([it[f"{end}_balance"] for it in pages] for end in ("opening", "closing"))
    assert [*opened, 2_500] == [0, *closed]


def test_python_and_the_command_search_a_period(cluster, shop):
    ledger = cluster.client()
    found = list(ledger.history(shop, reference=WANTED))
    assert [it.balance_after - 1 for it in found] == PLACES[::-1]
    later_ms = found[0].json["at_ms"] + 1
    assert list(ledger.history(shop, reference=WANTED, from_ms=later_ms)) == []
    command = [BINARY, "wallet", "history", str(shop), "--json", f"--reference={WANTED}"]
    assert [*map(json.loads, cluster.run(*command).splitlines())] == [it.json for it in found]
    assert cluster.run(*command, f"--since={later_ms}") == ""


def test_a_reference_that_none_can_have_is_refused(cluster, shop):
    assert read(cluster, shop, reference="nobody's")["events"] == []
    for text in ("", "x" * 129):
        assert read(cluster, shop, reference=text)["code"] == "invalid_input"
