"""Holds and freezes, raced against each other while leaders are lost."""

import copy
import http.client
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .caller import PATIENT, RETENTION_S, SHARDS, alone, expect, new_key, until

FUNDS, HELD = 10**6, 100
BUYERS, FAILOVERS = 6, 4
ENDS = {"captured", "voided", "expired"}


def decide(it, method, path, body=None):
    """Asks any gateway until it has an answer that is no passing refusal."""
    for _ in range(10):
        try:
            return it.insist(method, path, body, via=random.randrange(len(it.cluster.gateways)))
        except (OSError, http.client.HTTPException):
            time.sleep(0.1)
    raise AssertionError(f"{method} {path} got no answer")


def hold_request(wallet, amount, expires_in_ms=600_000):
    return {"key": new_key(), "from": wallet, "amount": amount, "expires_in_ms": expires_in_ms}


def race(it, buyer, seller):
    """Sends three captures and perhaps a void at about the time when their hold expires. Returns what was said."""
    lifetime_ms = random.choice([20, 60, 200])
    hold = decide(it, "POST", "/v1/holds", hold_request(buyer, HELD, lifetime_ms))
    path, said = f"/v1/holds/{hold['id']}", [hold]

    def capture(_):
        time.sleep(random.uniform(0, 0.06))
        tier, keep = random.choice(["instant", "instant", "fast", "safe"]), random.random() < 0.7
        request = it.payment(buyer, seller, random.randint(20, 70), tier) | {"hold": hold["id"], "keep": keep}
        sent_ms, answer = time.time() * 1000, decide(it, "POST", "/v1/transfers", request)
        ticket = f"&ticket={answer['ticket']}" if answer["ticket"] else ""
        outcome = answer
        while outcome["status"] in ("tentative", "debited"):
            outcome = decide(it, "GET", f"/v1/transfers/{answer['id']}?wait=safe{ticket}")
        return outcome | {"sent_ms": sent_ms, "first": answer["status"], "keep": keep}

    with ThreadPoolExecutor() as pool:
        captures = pool.map(capture, range(3))
        time.sleep(random.uniform(0, 0.06))
        said.append(decide(it, *random.choice([("POST", f"{path}/void"), ("GET", path)])))
        captures = list(captures)
    until(lambda: said.append(decide(it, "GET", path)) or said[-1]["status"] in ENDS, "the hold had ended")
    return {"said": said, "captures": captures}


def judge(said, captures):
    """Holds one race against F27."""
    end, paid = said[-1], [each for each in captures if each["status"] == "completed"]
    assert all(each["captured"] + each["released"] + each["remaining"] == HELD for each in said), said
    for earlier, later in itertools.pairwise(said):
        assert later == earlier if earlier["status"] in ENDS else later["remaining"] <= earlier["remaining"], said
    assert end["captured"] == sum(each["amount"] for each in paid) <= HELD, (end, captures)
    endings = sum(not each["keep"] for each in paid)
    assert endings <= 1 and (end["status"] == "captured") == (endings == 1 or end["captured"] == HELD), (end, captures)
    assert all(each["sent_ms"] < end["expires_at_ms"] + 2 for each in paid), (end, captures)
    for each in captures:
        if each["status"] == "rejected":
            assert each["first"] == "rejected" and each["reason"] in ("hold_not_active", "exceeds_hold"), each
            assert each["reason"] != "exceeds_hold" or each["amount"] > HELD - end["captured"], (end, each)
        elif each["status"] != "completed":
            expect(each, first="tentative", status="reverted", reason="leader_lost")


def catches_a_rejected_capture_that_pays(races):
    forged = copy.deepcopy(next(race for race in races if race["captures"][0]["status"] == "rejected"))
    forged["captures"][0]["status"] = "completed"
    try:
        judge(**forged)
    except AssertionError:
        return True
    return False


def lose_leader(it, then=lambda: None):
    """Its followers stop first, so that it dies with something acknowledged and not committed."""
    servers, leader = it.cluster.shards[0], it.status()["shards"][0]["leader"] or 0
    for follower in set(servers) - {servers[leader]}:
        follower.kill()
    time.sleep(0.1)
    servers[leader].kill()
    then()
    it.heal()


@alone("F27")
def captures_voids_and_expiries_race_through_failovers(it):
    buyers, sellers = [it.wallet(0, FUNDS) for _ in range(BUYERS)], [it.wallet(shard) for shard in range(SHARDS)]
    races, is_over = [], threading.Event()

    def shop(buyer):
        while not is_over.is_set():
            races.append(race(it, buyer, random.choice(sellers)))

    with ThreadPoolExecutor(BUYERS) as pool:
        shoppers = [pool.submit(shop, buyer) for buyer in buyers]
        try:
            for _ in range(FAILOVERS):
                goal = len(races) + 5 * BUYERS
                until(lambda goal=goal: len(races) >= goal or any(each.done() for each in shoppers), "orders went on")
                lose_leader(it)
        finally:
            is_over.set()
    for shopper in shoppers:
        shopper.result()

    balances = dict.fromkeys(buyers, FUNDS) | dict.fromkeys(sellers, 0)
    for each in races:
        judge(**each)
        for capture in each["captures"]:
            moved = capture["amount"] * (capture["status"] == "completed")
            balances[capture["from"]] -= moved
            balances[capture["to"]] += moved
    ends = {(end["id"], end["status"], end["released"]) for end in (each["said"][-1] for each in races)}
    assert {status for _, status, _ in ends} == ENDS and catches_a_rejected_capture_that_pays(races)
    released = []
    for wallet, balance in balances.items():
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=balance, held=0)
        history = list(it.history(wallet))
        assert (
            sum(each["amount"] * ((each["credit"] == wallet) - (each["debit"] == wallet)) for each in history)
            == balance
        )
        released += [(each["id"], each["reason"], each["released"]) for each in history if each["type"] == "released"]
    assert sorted(released) == sorted(ends)
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)


@alone("F27 F22", retention_s=RETENTION_S)
def a_hold_outlasts_the_retention(it):
    buyer, seller = it.wallet(0, HELD), it.wallet(1)
    hold = it.ask("POST", "/v1/holds", request := hold_request(buyer, HELD))

    def is_forgotten():
        it.issue(buyer, 1)
        return it.insist("POST", "/v1/holds", request).get("code") == "expired"

    until(is_forgotten, "the authorisation was forgotten")
    expect(it.pay(buyer, seller, 30, hold=hold["id"], keep=True), status="completed")
    expect(it.insist("GET", f"/v1/holds/{hold['id']}"), status="active", remaining=HELD - 30)
    expect(it.insist("POST", f"/v1/holds/{hold['id']}/void"), status="voided", released=HELD - 30)
    expect(it.insist("GET", f"/v1/holds/{hold['id']}"), code="expired")
    expect(it.insist("GET", f"/v1/wallets/{buyer}"), held=0)


@alone("F28", settings=[*PATIENT, "pending_timeout_ms=60000"], is_apart=True)
def a_freeze_waits_for_a_dependent_payment_and_outlives_its_leader(it):
    funder, suspect, shop = it.wallet(1, HELD), it.wallet(0), it.wallet(0)
    it.stall(1)
    expect(it.pay(funder, suspect, HELD, "instant"), status="tentative")
    expect(spent := it.pay(suspect, shop, 30, "instant"), status="tentative")
    late = it.payment(suspect, shop, 1)
    with ThreadPoolExecutor() as pool:
        freeze = pool.submit(it.insist, "PATCH", f"/v1/wallets/{suspect}", {"frozen": True})
        until(lambda: it.ask("POST", "/v1/transfers", late)["code"] == "funds_reserved", "the freeze had begun")
        assert not freeze.done()
        it.resume()
        expect(freeze.result(), frozen=True, final=HELD - 30)
    expect(it.insist("GET", f"/v1/transfers/{spent['id']}?wait=safe&ticket={spent['ticket']}"), status="completed")
    lose_leader(it)
    expect(it.insist("POST", "/v1/transfers", late), status="rejected", reason="payer_frozen")
    expect(it.insist("POST", "/v1/transfers", it.payment(shop, suspect, 1)), status="completed")
