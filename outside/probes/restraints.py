"""What holds and freezes keep a wallet from spending, through lost leaders, wiped disks and a restore."""

import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .caller import SHARDS, alone, expect, new_key, until
from .holds import decide, hold_request, lose_leader

FUNDS, PRICE, RACERS = 100, 60, 4


def settle(it, request):
    """Sends a payment, and follows it to its end."""
    outcome = answer = decide(it, "POST", "/v1/transfers", request)
    ticket = f"&ticket={answer['ticket']}" if answer["ticket"] else ""
    while outcome["status"] in ("tentative", "debited"):
        outcome = decide(it, "GET", f"/v1/transfers/{answer['id']}?wait=safe{ticket}")
    return outcome


def race_for_one_price(it, buyer, bank, sellers):
    """The buyer has just been paid enough for one of two holds, a payment, a split and a redemption."""

    def order(amount=PRICE, tier=None):
        return it.payment(buyer, random.choice(sellers), amount, tier or random.choice(["instant", "fast", "safe"]))

    decide(it, "POST", "/v1/wallets", {"id": buyer})
    assert decide(it, "POST", "/v1/transfers", it.payment(bank, buyer, FUNDS, "fast"))["reason"] is None
    split = {"key": new_key(), "from": buyer, "legs": [{"to": to, "amount": PRICE // SHARDS} for to in sellers]}
    with ThreadPoolExecutor(5) as pool:
        rivals = [
            *[lambda: decide(it, "POST", "/v1/holds", hold_request(buyer, PRICE))] * 2,
            lambda: settle(it, order()),
            lambda: settle(it, split | {"tier": "instant"}),
            lambda: decide(it, "POST", "/v1/redemptions", {"key": new_key(), "from": buyer, "amount": PRICE}),
        ]
        answers = list(pool.map(lambda rival: rival(), random.sample(rivals, len(rivals))))
    winners = [each for each in answers if each["reason"] is None]
    assert {each["reason"] for each in answers} <= {None, "insufficient_funds", "leader_lost", "superseded"}, answers
    assert len(winners) == 1, answers
    held, path = PRICE * (winners[0]["status"] == "active"), f"/v1/wallets/{buyer}"
    capture = {"hold": winners[0]["id"]} if held else {}
    expect(decide(it, "PATCH", path, {"frozen": True}), final=FUNDS - PRICE + held, held=held, frozen=True)
    expect(settle(it, order(1) | capture), reason="payer_frozen")
    return buyer, capture


def wipe_leader(it):
    (leader := it.cluster.shards[0][it.status()["shards"][0]["leader"] or 0]).kill()
    shutil.rmtree(leader.folder)
    it.heal()


@alone("D98 D99 D100", settings=["snapshot_bytes=131072"])
def one_price_is_held_or_spent_once_and_stays_frozen_through_a_restore(it):
    bank, sellers = it.wallet(1, 10**9), [it.wallet(shard) for shard in range(SHARDS)]
    races, is_over = [], threading.Event()

    def run():
        while not is_over.is_set():
            races.append(race_for_one_price(it, next(it.serial) * SHARDS, bank, sellers))

    with ThreadPoolExecutor(RACERS) as pool:
        racers = [pool.submit(run) for _ in range(RACERS)]
        try:
            for fault in (lose_leader, wipe_leader) * 2:
                goal = len(races) + 2 * RACERS
                until(lambda goal=goal: len(races) >= goal or any(each.done() for each in racers), "races went on")
                time.sleep(random.uniform(0, 0.2))
                fault(it)
        finally:
            is_over.set()
    for racer in racers:
        racer.result()
    assert {bool(capture) for _, capture in races} == {True, False}

    assert it.run("backup", backup := it.cluster.folder / "backup") == 0
    it.cluster.power_off()
    it.cluster.restore(backup)
    it.heal()
    it.cluster.end_recovery()
    for buyer, capture in races:
        path = f"/v1/wallets/{buyer}"
        expect(settle(it, it.payment(buyer, bank, 1)), reason="payer_frozen")
        unfreeze = {"frozen": False, "freeze_version": it.insist("GET", path)["freeze_version"]}
        expect(it.insist("PATCH", path, unfreeze), held=PRICE * bool(capture))
        expect(settle(it, it.payment(buyer, bank, FUNDS - PRICE + 1)), reason="insufficient_funds")
        expect(settle(it, it.payment(buyer, bank, FUNDS - PRICE)), status="completed")
        if capture:
            expect(settle(it, it.payment(buyer, bank, PRICE) | capture), status="completed")
        expect(it.insist("GET", path), final=0, held=0)
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)
