"""Groups, bounds, sweeps and replaced holds that race on a few wallets, while machines die and shards double."""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .banking_rules import FAMILY_STEP, judge
from .caller import Caller, alone, events, expect, new_key, until
from .holds import decide, lose_leader

FAMILIES, FAMILY_SIZE = range(1, 5), 3
CALLERS, ORDERS_PER_ROUND, FUNDS = 8, 150, 200
STORE_LAG_S = 5
ROWS = "P8 F36 F37 F38"


class Bank:
    """Records each order with every answer that it got. An order is a group, a payment, a hold or an issue."""

    def __init__(self, it: Caller) -> None:
        self.it, self.orders, self.reads = it, [], []
        self.families = [[family + n * FAMILY_STEP for n in range(FAMILY_SIZE)] for family in FAMILIES]
        self.wallets = sum(self.families, [])
        # A guest always has just one hold, which is replaced again and again.
        self.guests = [family + FAMILY_SIZE * FAMILY_STEP for family in FAMILIES]
        self.donor = 2 * FAMILY_SIZE * FAMILY_STEP
        self.holds = {wallet: [f"{wallet}:none"] for wallet in [*self.wallets, *self.guests, self.donor]}
        self.cursor = it.insist("GET", "/v1/status")["cursor"]
        it.insist("POST", "/v1/wallets", {"ids": list(self.holds)})
        for wallet in self.holds:
            amount = 10**6 if wallet == self.donor else FUNDS
            self.order("/v1/issues", {"key": new_key(), "to": wallet, "amount": amount})
        for guest in self.guests:
            self.order("/v1/holds", self.hold(guest, 60))
        for wallet in self.wallets:
            self.bound(wallet)

    def order(self, path: str, *members: dict, rival: tuple | None = None) -> None:
        """`rival` is a path and a body, which are sent at the same time."""
        body = {"atomic": True, "transfers": members} if path.endswith("batch") else members[0]
        with ThreadPoolExecutor() as pool:
            said = list(pool.map(lambda call: decide(self.it, "POST", *call), filter(None, [(path, body), rival])))
        answers = [answer for each in said for answer in each.get("results", [each])]
        assert not any("code" in answer for answer in answers), (body, answers)
        for answer in answers:
            if "active" in (answer["status"], answer.get("hold_status")):
                self.holds[answer["from"]].append(answer["id"])
        members = {f"{member.get('from') or member['to']}:{member['key']}": member for member in members}
        self.orders.append({"members": members, "answers": answers})

    def hold(self, wallet: int, amount: int) -> dict:
        return {"key": new_key(), "from": wallet, "amount": amount}

    def payment(self, payer: int, payees: list[int]) -> dict:
        payee = random.choice([wallet for wallet in payees if wallet != payer])
        return self.it.payment(payer, payee, random.randint(1, 90), random.choice(["instant", "fast", "safe"]))

    def pay_group(self, wallet: int) -> None:
        family = next(family for family in self.families if wallet in family)
        payers = random.choices(family, k=random.randint(2, 4))
        members = [self.payment(payer, random.choice([family, self.wallets])) for payer in payers]
        cancel = ("/v1/transfers/cancel", random.choice(members))
        if random.random() < 0.2:
            members.append(self.hold(wallet, random.randint(1, 9)) | {"kind": "hold", "expires_in_ms": 300})
        again = ("/v1/transfers/batch", {"atomic": True, "transfers": members})
        self.order(again[0], *members, rival=random.choice([None, None, again, cancel]))

    def pay(self, wallet: int) -> None:
        self.order("/v1/transfers", self.payment(wallet, self.wallets) | {"wait_for_funds": random.random() < 0.5})

    def pay_specially(self, wallet: int) -> None:
        capture = {"hold": self.holds[wallet][-1], "keep": True, "amount": 3}
        way = random.choice([{"force": True}, {"up_to": True, "amount": 150}, capture])
        self.order("/v1/transfers", self.payment(wallet, self.wallets) | way)

    def replace(self, wallet: int, amount: int) -> None:
        more = {"replaces": self.holds[wallet][-1], "may_grow": random.random() < 0.7}
        self.order("/v1/holds", self.hold(wallet, amount) | more)

    def replace_new_hold(self, wallet: int) -> None:
        self.order("/v1/holds", self.hold(wallet, random.randint(1, 40)) | {"expires_in_ms": 2000})
        self.replace(wallet, random.randint(1, 90))
        decide(self.it, "POST", f"/v1/holds/{self.holds[wallet][-1]}/void")

    def replace_for_guest(self, _: int) -> None:
        guest = random.choice(self.guests)
        with ThreadPoolExecutor() as pool:
            rivals = [pool.submit(self.replace, guest, random.randint(60, 99)) for _ in range(2)]
            self.reads += [decide(self.it, "GET", f"/v1/wallets/{guest}") for _ in range(2)]
        for rival in rivals:
            rival.result()

    def bound(self, wallet: int) -> None:
        version = decide(self.it, "GET", f"/v1/wallets/{wallet}")["bounds_version"]
        bounds = {"min": random.choice([-80, 0, 40]), "max": random.choice([None, 150, 300]), "bounds_version": version}
        decide(self.it, "PATCH", f"/v1/wallets/{wallet}", bounds)

    def trade(self, is_over: threading.Event) -> None:
        ways = [self.pay_group, self.pay, self.pay_specially, self.replace_new_hold, self.replace_for_guest, self.bound]
        while not is_over.is_set():
            random.choices(ways, [6, 4, 4, 1, 1, 1])[0](random.choice(self.wallets))

    def hurry(self, is_over: threading.Event) -> None:
        """Makes only instant payments, so that it goes on while nothing commits and some are reverted."""
        while not is_over.wait(0.03):
            self.order("/v1/transfers", self.it.payment(self.donor, random.choice(self.families[0]), 1, "instant"))

    def outcomes(self, order: dict) -> dict:
        tickets = {answer["id"]: f"&ticket={answer['ticket']}" for answer in order["answers"] if answer.get("ticket")}
        paths = {id: f"/v1/transfers/{id}?wait=safe&timeout_ms=15000{tickets.get(id, '')}" for id in order["members"]}
        return {id: decide(self.it, "GET", path) for id, path in paths.items()}

    def books(self, wallet: int) -> dict:
        """Its state, its active holds, and its events up to a payment that marks their end."""
        path = f"/v1/wallets/{wallet}"

        def list_holds() -> list[dict]:
            return self.it.insist("GET", f"{path}/holds")["holds"]

        until(lambda: all(each["expires_at_ms"] > time.time() * 1000 + 60_000 for each in list_holds()), "they expired")
        state, holds = self.it.insist("GET", path), list_holds()
        mark = self.it.payment(wallet, self.guests[0] if wallet != self.guests[0] else self.guests[1], 10**9)
        expect(mark := self.it.insist("POST", "/v1/transfers", mark), status="rejected")
        stream = events(self.it.send("GET", f"/v1/events?wallet={wallet}&cursor={self.cursor}"))
        heard = itertools.takewhile(lambda event: event.get("id") != mark["id"], stream)
        return {"state": state, "holds": holds, "events": [event for event in heard if event.get("number")]}

    def settle(self) -> dict:
        with ThreadPoolExecutor(CALLERS) as pool:
            return {id: outcome for each in pool.map(self.outcomes, self.orders) for id, outcome in each.items()}

    def check(self, outcomes: dict | None = None) -> None:
        record = {"orders": self.orders, "reads": self.reads, "outcomes": outcomes or self.settle()}
        record["books"] = {wallet: self.books(wallet) for wallet in self.holds}
        (self.it.cluster.folder / "record.jsonl").write_text(json.dumps(record))
        judge(record)
        expect(self.it.insist("POST", "/v1/checkpoints"), balanced=True)


def trade_through(it: Caller, troubles: list[Callable[[Caller], None]]) -> Bank:
    bank, is_over = Bank(it), threading.Event()
    with ThreadPoolExecutor(CALLERS + 1) as pool:
        callers = [pool.submit(work, is_over) for work in [bank.trade] * CALLERS + [bank.hurry]]
        try:
            for trouble in [*troubles, Caller.heal]:
                goal = len(bank.orders) + ORDERS_PER_ROUND
                until(lambda: len(bank.orders) >= goal or any(each.done() for each in callers), "orders went on")
                trouble(it)
        finally:
            is_over.set()
    for caller in callers:
        caller.result()
    return bank


def strand_leader(it: Caller) -> None:
    """It goes on accepting what nobody will hear of."""
    servers, leader = it.cluster.shards[0], it.status()["shards"][0]["leader"] or 0
    for follower in set(servers) - {servers[leader]}:
        follower.pause()
    time.sleep(0.15)
    for server in servers:
        server.kill()
    # The leader stays down, or its log would save all that.
    for follower in set(servers) - {servers[leader]}:
        follower.start()
    it.insist("GET", f"/v1/wallets/{FAMILIES[1]}")
    it.heal()


def pause_leader(it: Caller) -> None:
    it.cluster.shards[1][it.status()["shards"][1]["leader"] or 0].pause()
    time.sleep(1.5)
    it.heal()


def kill_everything(it: Caller) -> None:
    it.cluster.stop()
    it.heal()


def double(it: Caller, shard_count: int) -> None:
    """The command refuses while a replica seems to be down, as one may on a busy machine."""

    def is_done() -> bool:
        done = it.cluster.operate("reshard", f"--shards={shard_count}")
        assert done.returncode in (0, 3), done
        return done.returncode == 0

    until(is_done, "the shards had doubled")
    assert len(it.status()["shards"]) == shard_count


def double_while_a_machine_dies(it: Caller) -> None:
    with ThreadPoolExecutor() as pool:
        command = pool.submit(it.run, "reshard", "--shards=4")
        time.sleep(random.uniform(0, 1.5))
        random.choice(it.cluster.processes).kill()
        time.sleep(0.5)
        it.cluster.heal()
    command.result()
    it.heal()
    double(it, 4)


@alone(ROWS, shards=2, settings=["strain_limit_percent=0"])
def groups_bounds_and_replaced_holds_race_through_failovers(it: Caller) -> None:
    trade_through(it, [strand_leader, pause_leader, strand_leader, kill_everything]).check()


@alone(f"{ROWS} F39", shards=1, machines=3, is_shared=True)
def groups_bounds_and_replaced_holds_race_through_doublings(it: Caller) -> None:
    trade_through(it, [lambda it: double(it, 2), lose_leader, double_while_a_machine_dies, kill_everything]).check()


@alone("F40", shards=2, settings=["strain_limit_percent=0"])
def a_store_outlives_every_disk(it: Caller) -> None:
    url, key = f"file://{it.cluster.folder}/store", f"--store-key={it.cluster.folder}/store.key"
    assert it.run("store", "attach", url, key) == 0
    bank = trade_through(it, [strand_leader, pause_leader])
    outcomes = bank.settle()
    time.sleep(STORE_LAG_S)
    it.cluster.stop()
    it.cluster.restore(url, key)
    it.heal()
    assert it.run("recover", url, key) == 0
    it.cluster.end_recovery()
    bank.cursor = "start"
    bank.check(outcomes)


@alone("D126", is_apart=True)
def an_overdraft_is_declined_while_another_shard_is_down(it: Caller) -> None:
    payer, payee, away = it.wallet(0, 5), it.wallet(0), it.wallet(1, 5)
    it.lose_shard()
    expect(it.pay(payer, payee, 6, wait_for_funds=False), status="rejected", reason="insufficient_funds")
    expect(it.pay(payer, payee, 6, wait_for_funds=False, after=[f"{away}:unsent"]), code="funds_pending")
    expect(it.pay(payer, payee, 6), code="funds_pending")
