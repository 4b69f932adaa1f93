"""Assets, legs, holds, refunds and statements at once, through crashes, lost disks and a restore.

The simulator has none of the archive's files, and no chain of backups.
"""

import random
import time
from itertools import count, pairwise

from conftest import BINARY, PATIENCE_S, SETTINGS
from released.cluster import Cluster, wait_until
from released.write import INIT
from test_released import start

from tollgate import new_key

SHARDS = 2
# Long numbers make the index's longest keys.
WALLETS = {2**64 - 1 - place: "EUR" if place < 6 else None for place in range(9)}
FUNDS = 10**9


class Market:
    """Trades at random, and keeps its own account of what the ledger must say."""

    def __init__(self, gateway):
        self.gateway, self.dice, self.numbers = gateway, random.Random(1), count()
        self.balances, self.times, self.holds = dict.fromkeys(WALLETS, FUNDS), [], {}
        # By the ID of a payment or a leg: its payee, and what is left to refund.
        self.payees, self.left = {}, {}
        # With so many idle wallets, most snapshots are increments.
        self.post("/v1/wallets", {"ids": list(range(1, 60_000))})
        for wallet, asset in WALLETS.items():
            self.post("/v1/wallets", {"id": wallet, "asset": asset})
            self.post("/v1/issues", {"key": "a", "to": wallet, "amount": FUNDS, "asset": asset})
            hold = {"key": "h" * 64, "from": wallet, "amount": 10**8, "expires_in_ms": 10**7}
            self.holds[wallet] = self.post("/v1/holds", hold)["id"]

    def ask(self, method, path, **request):
        deadline = time.monotonic() + PATIENCE_S
        while (answer := self.gateway.request(method, path, **request)).status_code in (429, 503):
            assert time.monotonic() < deadline, answer.text
            time.sleep(0.1)
        assert answer.is_success, answer.text
        return answer.json()

    def post(self, path, body):
        return self.ask("POST", path, json=body)

    def row(self):
        dice, payer = self.dice, self.dice.choice(list(WALLETS))
        row = {"key": dice.choice([new_key(), f"{next(self.numbers):k>64}"])}
        row |= dice.choice([{}, {"reference": "r" * 128}])
        if self.payees and dice.random() < 0.5:
            payment = dice.choice(list(self.payees)[: dice.choice([5, None])])
            amount = dice.choice([1, 30, self.left[payment] or 1])
            return row | {"from": self.payees[payment], "refund_of": payment, "amount": amount}
        others = dice.choices([it for it in WALLETS if it != payer], k=3)
        legs = [{"to": to, "amount": dice.randint(1, 200)} for to in others]
        row |= dice.choice([{}, {"hold": self.holds[payer], "keep": True}])
        return row | {"from": payer} | dice.choice([legs[0], {"legs": legs}])

    def trade(self, fault=None):
        rows = [self.row() for _ in range(600)]
        hasty = [row | {"tier": self.dice.choice(["instant", "fast"])} for row in rows]
        self.post("/v1/transfers/batch", hasty)
        shard = self.dice.randrange(SHARDS)
        if fault:
            self.post("/v1/faults", {"action": fault, "shard": shard})
        answers = []

        def are_decided():
            answers[:] = self.post("/v1/transfers/batch", rows)["results"]
            return not any("code" in it for it in answers)

        wait_until("every row is decided", are_decided)
        for answer in answers:
            self.note(answer)
        for row, answer in zip(hasty, answers, strict=True):
            is_exposed = row["tier"] == "instant" and row["from"] % SHARDS == shard
            is_lost = fault == "kill-leader" and is_exposed and answer["reason"] == "leader_lost"
            if "refund_of" in answer and answer["status"] != "completed" and not is_lost:
                assert answer["reason"] == "exceeds_payment"
                assert answer["amount"] > self.left[payment_of(answer)]
        self.times.append(time.time_ns() // 1_000_000 - 20)
        if fault:
            self.post("/v1/faults", {"action": "heal", "shard": shard})
        wait_until("all is healed", lambda: self.ask("GET", "/v1/status")["healthy"])

    def note(self, answer):
        for part in answer.get("legs", [answer]):
            if part["status"] == "completed":
                self.balances[int(answer["from"])] -= part["amount"]
                self.balances[int(part["to"])] += part["amount"]
                if "refund_of" in answer:
                    self.left[payment_of(answer)] -= part["amount"]
                    assert self.left[payment_of(answer)] >= 0
                else:
                    self.payees[part["id"]], self.left[part["id"]] = int(part["to"]), part["amount"]

    def history(self, wallet, **query):
        query |= {"limit": self.dice.randint(20, 300)}
        while True:
            page = self.ask("GET", f"/v1/wallets/{wallet}/history", params=query)
            yield from page["events"]
            if page["next"] is None:
                return
            query["cursor"] = page["next"]

    def check(self):
        end_ms = time.time_ns() // 1_000_000
        assert self.post("/v1/checkpoints", None)["balanced"]
        for wallet, asset in WALLETS.items():
            events, balance = [], 0
            for since, end in pairwise([0, *self.times, end_ms]):
                events += self.history(wallet, from_ms=since, to_ms=end, order="oldest")
            assert events[::-1] == list(self.history(wallet, to_ms=end_ms))
            for event in events:
                credit, debit = (int(event[side] or 0) == wallet for side in ["credit", "debit"])
                assert event.get("asset") == asset or not (credit or debit)
                balance += (credit - debit) * event["amount"]
                assert event["balance_after"] == balance
            assert balance == self.balances[wallet]


def payment_of(refund):
    return refund["refund_of"] + (f"~{refund['leg']}" if "leg" in refund else "")


def test_counts_and_balances_survive_crashes_lost_disks_and_a_chain_of_backups(tmp_path_factory):
    first, backups, restored = map(tmp_path_factory.mktemp, ["first", "backups", "restored"])
    settings = [f"--set={it}" for it in [*SETTINGS, "snapshot_bytes=100000"]]
    with Cluster(BINARY, first) as cluster:
        cluster.dev(f"--shards={SHARDS}", "--replicas=3", *settings)
        cluster.wait_until_healthy()
        market, base = Market(cluster.connect()), []
        for number, fault in enumerate([None, "kill-leader", "wipe-follower", "kill-leader"] * 2):
            market.trade(fault)
            cluster.run("backup", backups / str(number), *base)
            base = ["--base", backups / str(number)]
        market.check()
        cluster.kill()
        start(cluster)
        market.gateway = cluster.connect()
        market.trade()
        market.check()
        cluster.run("backup", backups / "last", *base)
    with Cluster(BINARY, restored) as cluster:
        cluster.run(*INIT, "--restore", backups / "last")
        for machine in cluster.machines:
            cluster.run("restore", backups / "last", f"--machine={machine}", f"--dir={machine}")
        start(cluster)
        cluster.run("set", "--reset", "recovering")
        market.gateway = cluster.connect()
        market.trade()
        market.check()
