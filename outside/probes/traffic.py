"""A light load to run beside a probe, whose answers are checked when it ends."""

import http.client
import random
import threading
from collections import Counter

from .caller import SHARDS, expect, until

FUNDS = 10**9


class Traffic:
    """Pays at every tier through the gateways `via`, for as long as its block runs."""

    def __init__(self, it, via=(0,), shards=range(SHARDS), pause_s=0.02):
        self.it, self.via, self.pause_s, self.calls = it, via, pause_s, []
        self.wallets = [it.wallet(shard, FUNDS) for shard in shards for _ in range(2)]
        self.is_over = threading.Event()
        self.threads = [threading.Thread(target=self._pay) for _ in range(4)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        self.wait_for_more()
        return self

    def __exit__(self, *_):
        self.is_over.set()
        for thread in self.threads:
            thread.join()

    def wait_for_more(self, count=50):
        first = len(self.calls)
        until(lambda: sum("code" not in answer for _, answer in self.calls[first:]) >= count, "payments went on")

    def check(self):
        """Holds each answer against its outcome, and those against the wallets. Returns the errors and reverts."""
        it, balances, mishaps = self.it, dict.fromkeys(self.wallets, FUNDS), Counter()
        for request, answer in self.calls:
            path = f"/v1/transfers/{request['from']}:{request['key']}?wait=safe&timeout_ms=15000"
            if code := answer.get("code"):
                mishaps[code] += 1
                if answer.get("effect") == "none":
                    expect(it.insist("GET", path), code="not_found")
                outcome = it.insist("POST", "/v1/transfers", request | {"tier": "safe"})
            elif answer["status"] == "tentative":
                outcome = it.insist("GET", f"{path}&ticket={answer['ticket']}")
            else:
                expect(outcome := it.insist("GET", path), status="completed")
            if outcome.get("status") == "reverted":
                mishaps["reverted"] += 1
            else:
                expect(outcome, status="completed")
                balances[request["from"]] -= request["amount"]
                balances[request["to"]] += request["amount"]
        for wallet, balance in balances.items():
            expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=balance)
        expect(it.insist("POST", "/v1/checkpoints"), balanced=True)
        return dict(mishaps)

    def _pay(self):
        while not self.is_over.wait(self.pause_s):
            tier = random.choice(["instant", "instant", "fast", "safe"])
            request = self.it.payment(*random.sample(self.wallets, 2), random.randint(1, 99), tier)
            try:
                answer = self.it.ask("POST", "/v1/transfers", request, via=random.choice(self.via))
            except (OSError, http.client.HTTPException):
                answer = {"code": "no answer"}
            self.calls.append((request, answer))
