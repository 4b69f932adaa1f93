"""A leader enforces the limit on refunds, and the books do not. So this attacks the leaders."""

import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest
from conftest import dev_cluster

from tollgate import Payment, TollgateError, new_key

SECONDS = float(os.environ.get("REFUND_SECONDS", "20"))
PRICE, FUNDS = 100, 10**9
FAULTS = ["kill-leader", "pause-leader", "isolate-leader", "wipe-follower"]
# A retention of 7 s, so that payments expire while they are being refunded.
FLAGS = ["--shards=2", "--replicas=3", "--set=retention_hours=0.002"]


@pytest.mark.parametrize("has_store", [False, True])
def test_refunds_stay_within_their_payments_while_leaders_fail_and_history_is_forgotten(
    has_store, tmp_path
):
    store = [f"--store=file://{tmp_path}"] * has_store
    with dev_cluster(*FLAGS, *store, "--set=election_timeout_ms=500") as dev:
        end, ledger = time.monotonic() + SECONDS, dev.client()
        sellers, buyers, endings = [dev.wallet(shard, FUNDS) for shard in (0, 1)], [], []
        everyones = []

        def trade(_):
            """Each buyer pays all that it has, so its balance is the sum of its refunds."""
            orders, hasty = [], dev.client(deadline_s=0.5)
            while time.monotonic() < end:
                with suppress(TollgateError):
                    buyer, seller = dev.wallet(random.randrange(2), PRICE), random.choice(sellers)
                    order = dict(key=new_key(), payer=buyer, payee=seller, amount=PRICE)
                    buyers.append(buyer)
                    orders.append((seller, ledger.transfer(**order, tier="instant").id))
                refunds = [
                    Payment(
                        key=new_key(),
                        payer=seller,
                        refund_of=id,
                        amount=random.randint(1, 30),
                        tier=tier,
                    )
                    for seller, id in orders[-3:] + random.sample(orders, min(len(orders), 10))
                    for tier in ["instant", "fast", "safe"]
                ]
                for it in hasty.batch(refunds):
                    endings.append(it.code if isinstance(it, TollgateError) else it.reason)
            everyones.extend(orders)

        with ThreadPoolExecutor() as pool:
            traders = pool.map(trade, range(4))
            while time.monotonic() < end:
                time.sleep(1)
                shard = random.randrange(2)
                # The shard may have no leader just now.
                with suppress(httpx.HTTPStatusError):
                    dev.fault(random.choice(FAULTS), shard)
                time.sleep(1)
                dev.fault("heal", shard)
            list(traders)
        dev.wait_until_whole()
        print(len(buyers), "payments;", Counter(endings))
        assert max(wallet.final for wallet in ledger.wallets(buyers)) == PRICE
        assert {None, "exceeds_payment"} <= set(endings)
        assert ("payment_expired" in endings) != has_store
        # With a store, each payment can still be refunded by just what is left of it.
        for seller, id in random.sample(everyones, min(len(everyones), 100) * has_store):
            if httpx.get(f"{dev.url}/v1/transfers/{id}").json()["status"] == "completed":
                left = PRICE - ledger.wallet(int(id.split(":")[0])).final
                refund = {"payer": seller, "refund_of": id, "tier": "safe"}
                too_much = ledger.transfer(key=new_key(), amount=left + 1, **refund)
                assert too_much.reason == "exceeds_payment"
                assert not left or not ledger.transfer(key=new_key(), amount=left, **refund).reason
