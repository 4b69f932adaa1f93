"""Homes, as a user tries them with `tollgate dev`."""

import re
import time

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster

from tollgate import Client, new_key, wallet_home, wallet_number

HOMES = ["east", "west", "north"]
# Far more than a crowded machine adds to the quickest of several payments.
RTT_S = 0.1


def quickest(ledger: Client, payer: int, payee: int, tier: str) -> float:
    def timed() -> float:
        start = time.monotonic()
        ledger.transfer(key=new_key(), payer=payer, payee=payee, amount=1, tier=tier)
        return time.monotonic() - start

    return min(timed() for _ in range(8))


def wait_until_at_home(ledger: Client) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while any(it["away"] or it["leader"] is None for it in ledger.status()["shards"]):
        assert time.monotonic() < deadline
        time.sleep(0.2)


def shards_led_away(url: str) -> set[int]:
    metrics = httpx.get(f"{url}/metrics", timeout=PATIENCE_S).text
    return {int(it) for it in re.findall(r'tollgate_leader_away{shard="(\d+)".* 1\n', metrics)}


def test_a_wallet_is_numbered_for_its_home() -> None:
    homes = ["east", "west", "north", "east", "west"]
    asked = [("east", 0, 0), ("east", 1, 0), ("north", 800, 1)]
    numbers = [wallet_number(owner, index, home=home, homes=homes) for home, owner, index in asked]
    assert numbers == [3840, 3843, 990882]
    assert (wallet_home(990882, homes), wallet_home(7, [])) == ("north", None)
    for home in ["south", None]:
        with pytest.raises(ValueError, match="one of homes"):
            wallet_number(1, home=home, homes=homes)


def test_payments_are_quick_at_home_and_outlive_its_loss() -> None:
    flags = [f"--homes={','.join(HOMES)}", f"--rtt={RTT_S * 1000:.0f}ms"]
    with dev_cluster(*flags) as dev, dev.client() as ledger:
        status = ledger.status()
        assert (status["homes"], [it["home"] for it in status["shards"]]) == (HOMES, 2 * HOMES)
        alice, bob = (wallet_number(7, home=home, homes=HOMES) for home in ("west", "north"))
        ledger.open_wallets([alice, bob])
        ledger.issue(key=new_key(), to=alice, amount=100)
        wait_until_at_home(ledger)
        assert quickest(ledger, alice, bob, "instant") < RTT_S / 2
        assert RTT_S <= quickest(ledger, alice, bob, "fast") < 2 * RTT_S

        dev.fault("lose-home", alice % 6)
        assert quickest(ledger, alice, bob, "instant") >= RTT_S
        assert "west (away)" in dev.run(BINARY, "status")
        assert alice % 6 in shards_led_away(dev.url)

        dev.fault("heal", alice % 6)
        dev.wait_until_whole()
        wait_until_at_home(ledger)
        assert quickest(ledger, alice, bob, "instant") < RTT_S / 2
        ledger.transfer(key=new_key(), payer=alice, payee=bob, amount=1, tier="safe")
        assert [ledger.wallet(it).final for it in (alice, bob)] == [67, 33]
        assert alice % 6 not in shards_led_away(dev.url)
