"""Several assets on real processes, through HTTP, the Python client and the command line."""

import csv
import json
import re
from collections import Counter
from itertools import count

import httpx
import pytest
from conftest import BINARY, ROOT, dev_cluster
from released.cluster import Cluster
from test_released import start

from tollgate import TollgateError, new_key


def test_no_unit_enters_a_wallet_of_another_asset(dev):
    ledger, (alice, bob, near, far) = dev.client(), (400, 401, 404, 405)
    assert ledger.open_wallets([alice, bob], asset="EUR") == 2
    ledger.open_wallets([near], asset="JPY")
    ledger.open_wallets([far])
    for key, asset in [("a", None), ("b", "JPY")]:
        assert ledger.issue(key=key, to=alice, amount=1, asset=asset).reason == "asset_mismatch"
    assert ledger.issue(key="c", to=alice, amount=100, asset="EUR").asset == "EUR"
    assert ledger.redeem(key="d", payer=alice, amount=1).reason == "asset_mismatch"
    with pytest.raises(TollgateError, match="an issue of 100 EUR"):
        ledger.issue(key="c", to=alice, amount=100)

    for tier in ["instant", "fast", "safe"]:
        for payee, status in [(bob, "completed"), (near, "rejected"), (far, "refunded")]:
            payment = dict(key=f"{tier}{payee}", payer=alice, payee=payee, amount=5, tier=tier)
            for _ in range(2):
                assert ledger.settle(ledger.transfer(**payment)).status == status
    hold = ledger.authorize(key="h", payer=alice, amount=50)
    legs = [(near, 1), (bob, 2), (far, 3)]
    split = ledger.transfer(key="s", payer=alice, legs=legs, hold=hold.id, keep=True)
    assert [leg.reason for leg in split.legs] == ["asset_mismatch", None, "asset_mismatch"]
    assert ledger.authorize(key="h", payer=alice, amount=50).remaining == 44
    assert ledger.void(hold.id).released == 44
    ledger.issue(key="i", to=far, amount=7)
    assert ledger.transfer(key="p", payer=far, payee=alice, amount=7).reason == "asset_mismatch"

    wallets = [(it.final, it.asset) for it in ledger.wallets([alice, bob, near, far])]
    assert wallets == [(83, "EUR"), (17, "EUR"), (0, "JPY"), (7, None)]
    assert {event.asset for event in ledger.history(bob)} == {"EUR"}
    assert list(ledger.history(near)) == []


def test_every_answer_names_its_asset(dev):
    ledger, (alice, near, far) = dev.client(), (900, 904, 901)
    ledger.open_wallets([alice, near, far], asset="EUR")
    ledger.issue(key="i", to=alice, amount=100, asset="EUR")
    answers = []
    for tier in ["instant", "fast", "safe"] * 2:
        for payee in [near, far]:
            key = f"{tier}{payee}"
            answers.append(ledger.transfer(key=key, payer=alice, payee=payee, amount=5, tier=tier))
            answers.append(ledger.lookup(answers[-1].id))
    hold = ledger.authorize(key="h", payer=alice, amount=50)
    answers += [
        hold,
        ledger.transfer(key="s", payer=alice, legs=[(near, 1), (far, 2)], hold=hold.id, keep=True),
        ledger.hold(hold.id),
        ledger.void(hold.id),
        ledger.void(hold.id),
        ledger.transfer(key="r", payer=far, refund_of="900:s~1", amount=1),
        ledger.transfer(key="overdraft", payer=alice, payee=far, amount=500),
    ]
    assert [it.asset for it in answers] == ["EUR"] * len(answers)
    assert "5 EUR from 900 to 901" in dev.run(BINARY, "lookup", "900:safe901")
    assert "a hold on 50 EUR" in dev.run(BINARY, "hold", "show", hold.id)


def test_a_bad_or_second_asset_opens_nothing(dev):
    def open_as(asset, wallet):
        answer = httpx.post(f"{dev.url}/v1/wallets", json={"id": wallet, "asset": asset})
        return answer.status_code, answer.json().get("detail", "")

    for code in ["", "eur", "TOOLONG99", "€", " EUR"]:
        status, detail = open_as(code, 500)
        assert status == 422 and "1 to 8 of the characters A-Z 0-9" in detail
    assert dev.client().wallets([500]) == [None]
    assert [open_as(it, 500)[0] for it in ["EUR", "EUR", "JPY", None]] == [200, 200, 409, 409]
    assert "holds the default asset" in open_as("EUR", dev.wallet(1))[1]


def test_each_asset_has_its_own_supply_limit_and_their_number_is_bounded(dev):
    def issue(key, wallet, asset, amount):
        ledger.open_wallets([wallet], asset=asset)
        return ledger.issue(key=key, to=wallet, amount=amount, asset=asset).reason

    ledger, most = dev.client(), (2**64 - 1) // 4
    dev.run(BINARY, "set", "assets_max=2")
    assert [issue("a", 603, "A", most), issue("a", 607, "B", most)] == [None, None]
    assert [issue("b", 603, "A", 1), issue("b", 611, "C", 1)] == ["supply_limit", "asset_limit"]
    ledger.redeem(key="c", payer=607, amount=most, asset="B")
    assert issue("d", 611, "C", 1) is None
    dev.run(BINARY, "set", "--reset", "assets_max")


def test_an_asset_that_is_redeemed_after_a_doubling_counts_on_neither_half():
    def issue(wallet, asset):
        ledger.open_wallets([wallet], asset=asset)
        return ledger.issue(key="in", to=wallet, amount=100, asset=asset).reason

    with dev_cluster("--shards=1", "--replicas=1", "--set=assets_max=1") as dev:
        ledger = dev.client()
        assert issue(1, "VOUCHER") is None
        dev.run(BINARY, "reshard")
        ledger.redeem(key="out", payer=1, amount=100, asset="VOUCHER")
        assert [issue(2, "EUR"), issue(3, "EUR")] == [None, None]
        assert [issue(4, "JPY"), issue(5, "JPY")] == ["asset_limit"] * 2
        assert ledger.audit()["balanced"]


def test_caps_go_by_an_assets_weight(dev):
    def cap(key, amount):
        paid = ledger.transfer(key=key, payer=700, payee=704, amount=amount, tier="instant")
        return paid.downgraded

    ledger = dev.client()
    ledger.open_wallets([700, 704], asset="SAT")
    ledger.issue(key="i", to=700, amount=100_000, asset="SAT")
    assert cap("a", 10_000) == "amount"
    dev.run(BINARY, "set", "cap_weights.SAT=100000")
    assert [cap("b", 10_000), cap("c", 10_001)] == [None, "amount"]


def test_assets_add_up_in_an_audit_an_export_and_a_restored_cluster(dev, tmp_path):
    def run(line, *more):
        return dev.run(BINARY, *line.split(), *more)

    run("wallet open 800-801 --asset GOLD")
    assert "9 GOLD issued to 800" in run("issue --to 800 --amount 9 --asset GOLD --key a")
    paid = ["--amount=4", "--key=b"]
    run("transfer --from 800 --to 801", *paid)
    run("redeem --from 801 --amount 1 --asset GOLD --key c")
    assert "GOLD      final 8 + escrow 0 = issued 8" in run("audit")
    assert json.loads(run(f"backup {tmp_path}/backup --json"))["assets"]["GOLD"]["final"] == 8
    run(f"export {tmp_path}/csv --from {tmp_path}/backup")
    for name, column in [("balances", "final"), ("history", "change")]:
        sums = Counter()
        for row in csv.DictReader((tmp_path / f"csv/{name}.csv").read_text().splitlines()):
            sums[row["asset"]] += int(row[column])
        assert sums["GOLD"] == 8
    with Cluster(BINARY, tmp_path) as restored:
        restored.run("init", "a=127.0.0.1", "--replicas=1", "--restore=backup")
        restored.run("restore", "backup", "--machine=a", "--dir=a")
        start(restored)
        assert "final 3 GOLD" in restored.run("wallet", "show", "801")
        assert "completed" in restored.run("transfer", "--from=800", "--to=801", *paid)
        assert "GOLD      final 8 + escrow 0 = issued 8" in restored.run("audit")


@pytest.mark.parametrize(
    "mishap, is_exchanged",
    [
        ("nothing", True),
        ("freeze payee till", True),
        ("freeze payer", False),
        ("freeze stock", False),
        ("empty payer", False),
        ("empty stock", False),
        ("close payee", False),
        ("close till", False),
    ],
)
def test_the_guides_exchange_gives_nothing_away(cluster, mishap, is_exchanged):
    guide, ledger = {}, cluster.client()
    exec(re.search(r"```python\n(.*?)```", (ROOT / "docs/assets.md").read_text(), re.S)[1], guide)
    action, *victims = mishap.split()
    numbers = count(int(new_key()[-10:], 16), ledger.status()["families"])
    wallets = dict(zip(["payer", "till", "stock", "payee"], numbers, strict=False))
    ledger.open_wallets([wallets["payer"], wallets["till"]], asset="EUR")
    ledger.open_wallets([wallets["stock"], wallets["payee"]], asset="JPY")
    ledger.issue(key="i", to=wallets["payer"], amount=10, asset="EUR")
    ledger.issue(key="i", to=wallets["stock"], amount=1600, asset="JPY")
    mishaps = {
        "freeze": lambda wallet: ledger.set_frozen(wallet, True),
        "empty": lambda wallet: ledger.authorize(key="other", payer=wallet, amount=1),
        "close": ledger.close_wallet,
    }
    for victim in victims:
        mishaps[action](wallets[victim])
    # The second run is that after a crash.
    for _ in range(2):
        assert guide["exchange"](ledger, "order", price=10, amount=1600, **wallets) == is_exchanged
        found = [it.final for it in ledger.wallets(wallets.values())]
        assert found == ([0, 10, 0, 1600] if is_exchanged else [10, 0, 1600, 0])
