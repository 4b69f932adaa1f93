"""Groups, bounds, sweeps and replaced holds that race on a few wallets, while machines die and shards double."""

import itertools
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .banking_rules import FAMILY_STEP, RULES
from .caller import Caller, alone, events, expect, new_key, until
from .holds import decide, lose_leader
from .stores_rules import LAG_S
from .troubles import (
    cut_off_leader,
    double,
    double_while_machines_die,
    kill_everything,
    part_shards,
    pause_leader,
    strand_leader,
    wipe_leader,
)

FAMILIES, FAMILY_SIZE = range(1, 5), 3
CALLERS, ORDERS_PER_ROUND, FUNDS = 8, 150, 200
ROWS = "P8 F36 F37 F38"


class Bank:
    """Records each order with every answer that it got. An order is a group, a payment, a hold or an issue."""

    def __init__(self, it: Caller, families: range) -> None:
        self.it, self.orders, self.reads = it, [], []
        self.families = [[family + n * FAMILY_STEP for n in range(FAMILY_SIZE)] for family in families]
        self.wallets = sum(self.families, [])
        # A guest always has just one hold, which is replaced again and again.
        self.guests = [family + FAMILY_SIZE * FAMILY_STEP for family in families]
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
        sent = time.monotonic()
        with ThreadPoolExecutor() as pool:
            said = list(pool.map(lambda call: decide(self.it, "POST", *call), filter(None, [(path, body), rival])))
        answers = [answer for each in said for answer in each.get("results", [each])]
        assert not any("code" in answer for answer in answers), (body, answers)
        for answer in answers:
            if "active" in (answer["status"], answer.get("hold_status")):
                self.holds[answer["from"]].append(answer["id"])
        members = {f"{member.get('from') or member['to']}:{member['key']}": member for member in members}
        self.orders.append({"members": members, "answers": answers, "sent": sent, "answered": time.monotonic()})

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
        if random.random() < 0.2:
            members.append(self.payment(wallet, family) | {"hold": self.holds[wallet][-1], "keep": True, "amount": 2})
        again = ("/v1/transfers/batch", {"atomic": True, "transfers": members})
        self.order(again[0], *members, rival=random.choice([None, None, again, cancel]))

    def pay(self, wallet: int) -> None:
        self.order("/v1/transfers", self.payment(wallet, self.wallets) | {"wait_for_funds": random.random() < 0.5})

    def pay_specially(self, wallet: int) -> None:
        capture = {"hold": self.holds[wallet][-1], "keep": True, "amount": 3}
        way = random.choice([{"force": True}, {"up_to": True, "amount": 150}, capture])
        self.order("/v1/transfers", self.payment(wallet, self.wallets) | way)

    def issue_or_redeem(self, wallet: int) -> None:
        path, end = random.choice([("/v1/issues", "to"), ("/v1/redemptions", "from")])
        self.order(path, {"key": new_key(), end: wallet, "amount": random.randint(1, 90)})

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
        ways = [self.pay_group, self.pay, self.pay_specially, self.issue_or_redeem]
        ways += [self.replace_new_hold, self.replace_for_guest, self.bound]
        while not is_over.is_set():
            random.choices(ways, [6, 4, 4, 2, 1, 1, 1])[0](random.choice(self.wallets))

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
        RULES.judge(record, self.it.cluster.folder)
        expect(self.it.insist("POST", "/v1/checkpoints"), balanced=True)


def trade_through(it: Caller, troubles: list[Callable[[Caller], None]], families: range = FAMILIES) -> Bank:
    bank, is_over = Bank(it, families), threading.Event()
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


@alone(ROWS, shards=2, settings=["strain_limit_percent=0"])
def groups_bounds_and_replaced_holds_race_through_failovers(it: Caller) -> None:
    trade_through(it, [strand_leader, pause_leader, strand_leader, kill_everything]).check()


@alone(ROWS, shards=2, may_cut=True, is_apart=True, settings=["strain_limit_percent=0"])
def groups_bounds_and_replaced_holds_race_through_cuts(it: Caller) -> None:
    trade_through(it, [cut_off_leader, part_shards, wipe_leader, cut_off_leader]).check()


@alone(f"{ROWS} F39", shards=1, machines=3)
def groups_bounds_and_replaced_holds_race_through_doublings(it: Caller) -> None:
    troubles = [lambda it: double(it, 2), lose_leader, lambda it: double_while_machines_die(it, 4), kill_everything]
    trade_through(it, troubles).check()


@alone("F40", shards=2, settings=["strain_limit_percent=0"])
def a_store_outlives_every_disk(it: Caller) -> None:
    url, key = f"file://{it.cluster.folder}/store", f"--store-key={it.cluster.folder}/store.key"
    assert it.run("store", "attach", url, key) == 0
    bank = trade_through(it, [strand_leader, pause_leader])
    outcomes = bank.settle()
    time.sleep(LAG_S)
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


@alone("D127 D129")
def groups_and_chains_keep_their_rules(it: Caller) -> None:
    payer, payee, poor = it.wallet(0, 100), it.wallet(1), it.wallet(2)

    def group(*members: dict) -> dict:
        return it.ask("POST", "/v1/transfers/batch", {"atomic": True, "transfers": members})

    assert group(it.payment(payer, payee, 1), it.payment(payee, payer, 1))["status"] == 422
    assert group(*(it.payment(payer, payee, 1) for _ in range(17)))["status"] == 422
    expect(it.ask("POST", "/v1/transfers", used := it.payment(payer, payee, 1)), status="completed")
    expect(group(it.payment(payer, payee, 1), used), code="conflict")
    for member in group(*(it.payment(payer, payee, 1, "instant") for _ in range(16)))["results"]:
        expect(member, downgraded="group", member_count=16)
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=83)

    funding = it.payment(payer, poor, 5)
    spend = it.payment(poor, payer, 5) | {"after": [f"{payer}:{funding['key']}"]}
    expect(it.ask("POST", "/v1/transfers", spend), code="funds_pending")
    expect(it.ask("POST", "/v1/transfers/cancel", funding), reason="cancelled")
    expect(it.insist("POST", "/v1/transfers", spend), reason="insufficient_funds")
    chain = [payer, *(it.wallet(shard % 4) for shard in range(1, 9))]
    for row in it.ask("POST", "/v1/transfers/batch", [it.payment(*ends, 50) for ends in itertools.pairwise(chain)])[
        "results"
    ]:
        expect(row, status="completed")


@alone("D142 D143", shards=2, settings=["strain_limit_percent=0"])
def an_interrupted_recovery_gives_every_outcome_as_it_was(it: Caller) -> None:
    folder = it.cluster.folder

    def back_up(it: Caller) -> None:
        until(lambda: it.run("backup", folder / "backup") == 0, "a backup was taken")

    def read_wallets() -> list[tuple]:
        wallets = (it.insist("GET", f"/v1/wallets/{wallet}") for wallet in bank.holds)
        return [(each["final"], each["held"], each["min"], each["max"]) for each in wallets]

    bank = trade_through(it, [back_up, strand_leader, pause_leader])
    bank.check(outcomes := bank.settle())
    wallets = read_wallets()
    assert it.run("export", folder / "export") == 0
    it.cluster.stop()
    it.cluster.restore(folder / "backup")
    it.heal()
    restored, malformed = read_wallets(), folder / "malformed.jsonl"
    malformed.write_text((folder / "export/events.jsonl").read_text() + "{]\n")
    assert it.run("recover", malformed) and read_wallets() == restored != wallets
    for _ in range(3):
        words = [it.cluster.binary, "recover", folder / "export"]
        with subprocess.Popen(words, env=it.cluster.environment(), stdout=subprocess.DEVNULL) as command:
            time.sleep(random.uniform(0, 0.3))
            command.kill()
        random.choice([Caller.heal, lose_leader, kill_everything])(it)
    assert (done := it.cluster.operate("recover", folder / "export")).returncode == 0, done
    it.cluster.end_recovery()
    for id, outcome in outcomes.items():
        told = {name: outcome.get(name) for name in ("status", "reason", "amount", "caused_by", "group", "member")}
        expect(it.insist("GET", f"/v1/transfers/{id}?wait=safe"), **told)
    assert read_wallets() == wallets
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)
