"""A leader enforces the limit on refunds, and the books do not. So this attacks the leaders."""

import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
from conftest import dev_cluster

from tollgate import Payment, TollgateError, new_key

SECONDS = float(os.environ.get("REFUND_SECONDS", "20"))
PRICE, FUNDS = 100, 10**9
FAULTS = ["kill-leader", "pause-leader", "isolate-leader", "wipe-follower"]
# A retention of 7 s, so that payments expire while they are being refunded.
FLAGS = ["--shards=2", "--replicas=3", "--set=retention_hours=0.002"]


def test_refunds_stay_within_their_payments_while_leaders_fail_and_history_is_forgotten():
    with dev_cluster(*FLAGS, "--set=election_timeout_ms=500") as dev:
        end, ledger = time.monotonic() + SECONDS, dev.client()
        sellers, buyers, endings = [dev.wallet(shard, FUNDS) for shard in (0, 1)], [], []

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
        assert {None, "exceeds_payment", "payment_expired"} <= set(endings)
