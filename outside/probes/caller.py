"""What every probe uses to ask a cluster."""

import http.client
import itertools
import json
import random
import ssl
import time
import uuid

SHARDS = 4
RECOVERY_LIMIT_S = 60
# A gateway looks for a lost leader ten times a second.
FINDING_LIMIT_S = 2
RETENTION_S = 8
PROBES = []


def probe(rows, retention=False):
    return lambda test: PROBES.append((rows, retention, test))


def new_key(ahead_s=0):
    """A UUIDv7."""
    time_ms = int((time.time() + ahead_s) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


class Caller:
    def __init__(self, cluster):
        self.cluster, self.serial = cluster, itertools.count(1)

    def send(self, method, path, body=None, token=None):
        token, gateway = self.cluster.token if token is None else token, self.cluster.gateways[0]
        tls = ssl.create_default_context(cafile=self.cluster.ca)
        connection = http.client.HTTPSConnection(gateway.host, gateway.ports[0], context=tls, timeout=20)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse()

    def ask(self, method, path, body=None):
        return json.load(self.send(method, path, body))

    def wallet(self, shard, amount=0):
        wallet = next(self.serial) * SHARDS + shard
        self.ask("POST", "/v1/wallets", {"id": wallet})
        assert not amount or self.issue(wallet, amount)["status"] == "completed"
        return wallet

    def issue(self, wallet, amount):
        return self.ask("POST", "/v1/issues", {"key": new_key(), "to": wallet, "amount": str(amount)})

    def payment(self, payer, payee, amount, tier="safe"):
        return {"key": new_key(), "from": payer, "to": payee, "amount": amount, "tier": tier}

    def pay(self, *payment, **more):
        return self.ask("POST", "/v1/transfers", self.payment(*payment) | more)

    def run(self, *words):
        return self.cluster.operate(*map(str, words)).returncode

    def heal(self):
        self.cluster.heal()
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while self.run("status", "--check"):
            assert time.monotonic() < deadline, "the cluster did not recover"
            time.sleep(0.2)
        # That command asked the replicas. The gateway rightly answers 503 until it too has found each leader.
        deadline = time.monotonic() + FINDING_LIMIT_S
        for shard in range(SHARDS):
            while self.send("GET", f"/v1/wallets/{SHARDS + shard}").status == 503:
                assert time.monotonic() < deadline, f"the gateway did not find the leader of shard {shard}"
                time.sleep(0.02)

    def lose_shard(self):
        """Kills shard 1 until gateways have given up on it. Shard 0 shares no server with it."""
        for server in self.cluster.shards[1]:
            server.kill()
        time.sleep(3.5)


def expect(answer, **fields):
    assert all(answer.get(name) == value for name, value in fields.items()), f"{answer} should have {fields}"


def events(stream):
    return (json.loads(line[5:]) for line in stream if line.startswith(b"data:"))
