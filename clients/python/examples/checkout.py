"""A checkout that confirms at once, ships only when the money is final, and handles a revert.

python checkout.py            an ordinary day
python checkout.py --revert   the customer's leader is cut off first (dev cluster only)
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import httpx

from tollgate import Client, new_key

CUSTOMER, SHOP, PRICE = 9001, 9002, 40


def checkout(ledger: Client, order: str) -> None:
    # The order's own ID is the key, so a customer who clicks twice pays once.
    payment = ledger.transfer(key=order, payer=CUSTOMER, payee=SHOP, amount=PRICE, tier="instant")
    if payment.status == "rejected":
        print(f"declined: {payment.reason}")
        return
    # A real shop stores payment.id and payment.ticket with the order here. After a crash,
    # ledger.lookup(id, ticket=ticket, wait="safe") goes on from this point.
    print(f"thank you for your order ({payment.status})")

    payment = ledger.settle(payment)
    if payment.status == "reverted":
        # No money moved, and this ID stays reverted for good. A second try needs its own key.
        print(f"the payment was reverted ({payment.reason}); trying again at the safe tier")
        payment = ledger.transfer(key=f"{order}.2", payer=CUSTOMER, payee=SHOP, amount=PRICE)

    if payment.status == "completed":
        print("paid: shipping")
    else:
        print(f"not paid ({payment.reason}): order cancelled")


@contextmanager
def leader_cut_off(wallet: int) -> Iterator[None]:
    with httpx.Client(base_url=os.environ.get("TOLLGATE_URL", "http://127.0.0.1:7400")) as dev:
        shard = wallet % len(dev.get("/v1/cluster").json()["shards"])
        fault = {"action": "isolate-leader", "shard": shard, "hold_ms": 2000}
        dev.post("/v1/faults", json=fault, timeout=30).raise_for_status()
        try:
            yield
        finally:
            dev.post("/v1/faults", json={"action": "heal", "shard": shard}, timeout=30)


if __name__ == "__main__":
    with Client() as ledger:
        ledger.open_wallets([CUSTOMER, SHOP])
        ledger.issue(key=new_key(), to=CUSTOMER, amount=PRICE)
        with leader_cut_off(CUSTOMER) if "--revert" in sys.argv else nullcontext():
            checkout(ledger, order=new_key())
