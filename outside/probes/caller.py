"""What every probe uses to ask a cluster."""

import http.client
import itertools
import json
import random
import signal
import ssl
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SHARDS = 4
RECOVERY_LIMIT_S = 60
# A gateway looks for a lost leader ten times a second.
FINDING_LIMIT_S = 2
LEADER_CHANGES_MAX = 3
RETENTION_S = 8
# With these, a leader whose followers are paused goes on speculating for long enough to be probed.
PATIENT = ["election_timeout_ms=4000", "caps.age_ms=60000", "strain_limit_percent=0"]
# Where nothing may be reverted, a busy machine must not cause an election.
STEADY = ["election_timeout_ms=1500"]
PROBES = []
LONE_PROBES = {}


@dataclass
class Setup:
    """The cluster that a probe has to itself."""

    shards: int = SHARDS
    replicas: int = 3
    # With a number of machines, each runs `tollgate up`. Otherwise the probe runs each process itself.
    machines: int | None = None
    # The machines are in these regions by turns, and so are the homes of the shards.
    homes: tuple = ()
    settings: list = field(default_factory=list)
    environment: dict = field(default_factory=dict)
    retention_s: float | None = None
    may_cut: bool = False
    small_disks: bool = False
    # Whether it has shared servers, if it cannot run in the layout that was asked for.
    is_shared: bool | None = None
    # Whether no two shards have a server in common, also on shared servers.
    is_apart: bool = False
    needs_httpx: bool = False
    needs_other_release: bool = False
    is_slow: bool = False
    # An open bug's number, and the words with which the probe must fail for as long as that bug is there.
    open_bug: tuple | None = None


def probe(rows, retention=False):
    return lambda test: PROBES.append((rows, retention, test))


def alone(rows, **setup):
    return lambda test: LONE_PROBES.update({test.__name__: (rows, Setup(**setup), test)})


def until(is_true, what, limit_s=RECOVERY_LIMIT_S):
    deadline = time.monotonic() + limit_s
    while True:
        is_late = time.monotonic() > deadline
        if is_true():
            return
        assert not is_late, f"it was not true within {limit_s} s that {what}"
        time.sleep(0.05)


def new_key(ahead_s=0):
    """A UUIDv7."""
    time_ms = int((time.time() + ahead_s) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


class Caller:
    def __init__(self, cluster):
        self.cluster, self.serial = cluster, itertools.count(1)
        self.other_releases = []

    def send(self, method, path, body=None, token=None, via=0, headers=None):
        token, gateway = self.cluster.token if token is None else token, self.cluster.gateways[via]
        tls = ssl.create_default_context(cafile=self.cluster.ca)
        connection = http.client.HTTPSConnection(gateway.host, gateway.ports[0], context=tls, timeout=20)
        headers = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
        connection.request(method, path, body if isinstance(body, bytes) else body and json.dumps(body), headers)
        return connection.getresponse()

    def ask(self, method, path, body=None, via=0):
        return json.load(self.send(method, path, body, via=via))

    def insist(self, method, path, body=None, via=0):
        """Asks again for as long as the gateway says to, or is still starting."""
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while True:
            try:
                response = self.send(method, path, body, via=via)
                if response.status not in (429, 503) or time.monotonic() > deadline:
                    return json.load(response)
            except ConnectionRefusedError:
                assert time.monotonic() < deadline, "the gateway did not start"
            time.sleep(0.1)

    def status(self):
        return json.loads(self.cluster.operate("status", "--json").stdout)

    def metrics(self):
        return "".join(self.send("GET", "/metrics", via=via).read().decode() for via in range(len(self.cluster.urls)))

    def history(self, wallet):
        page = self.insist("GET", path := f"/v1/wallets/{wallet}/history?limit=1000")
        yield from page["events"]
        while page["next"]:
            yield from (page := self.insist("GET", f"{path}&cursor={page['next']}"))["events"]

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
        while (status := self.cluster.operate("status", "--check")).returncode:
            assert time.monotonic() < deadline, f"the cluster did not recover:\n{status.stdout}{status.stderr}"
            time.sleep(0.2)
        self.wait_for_gateway(0)

    def wait_for_gateway(self, via):
        until(lambda: self.is_listening(via), "the gateway had started")
        # A status asks the replicas. The gateway rightly answers 503 until it too has found each leader.
        deadline = time.monotonic() + FINDING_LIMIT_S
        for shard in range(SHARDS):
            while self.send("GET", f"/v1/wallets/{SHARDS + shard}", via=via).status == 503:
                assert time.monotonic() < deadline, f"the gateway did not find the leader of shard {shard}"
                time.sleep(0.02)

    def is_listening(self, via):
        try:
            return self.send("GET", "/healthz", via=via).status == 200
        except ConnectionError:
            return False

    def under_one_leader(self, shard, attempt):
        """Returns the answer that `attempt` gets. It is made again only for one kind of 503, across a change of term.

        A later leader cannot tell if a payment to a dead shard was credited, and a lookup then rightly gets a 503.
        """
        for _ in range(LEADER_CHANGES_MAX):
            term, answer = self.status()["shards"][shard]["term"], attempt()
            is_about_payee = answer.get("code") == "unavailable" and answer["detail"].startswith("the payee's shard")
            if not is_about_payee or self.status()["shards"][shard]["term"] == term:
                return answer
        raise AssertionError(f"shard {shard} did not keep a leader")

    def lose_shard(self):
        """Kills shard 1 until gateways have given up on it. Shard 0 shares no server with it."""
        for server in self.cluster.shards[1]:
            server.kill()
        time.sleep(3.5)

    def wait_for_first_seats(self):
        """Seat 0 takes the lead back by itself, and must not do so in the middle of a probe."""
        until(lambda: all(shard["leader"] == 0 for shard in self.status()["shards"]), "seat 0 led every shard")
        # A new leader must commit an entry, be found by the gateway, and meet the other leaders.
        wallets = [self.wallet(shard, SHARDS) for shard in range(SHARDS)]
        for ends in itertools.permutations(wallets, 2):
            expect(self.pay(*ends, 1), status="completed")

    def stall(self, *shards, via=()):
        """Pauses their followers, and returns the server of the first one's leader.

        The first gateway and those in `via` have then found the leaders. Any other may send a payment to a paused
        seat that led before, and rightly calls nothing tentative while that sending is on its way.
        """
        self.wait_for_first_seats()
        for gateway, shard in itertools.product(via, shards):
            self.insist("GET", f"/v1/wallets/{SHARDS + shard}", via=gateway)
        for server in {server for shard in shards for server in self.cluster.shards[shard][1:]}:
            server.pause()
        return self.cluster.shards[shards[0]][0]

    def resume(self):
        for server in self.cluster.servers:
            server.signal(signal.SIGCONT)


def expect(answer, **fields):
    assert all(answer.get(name) == value for name, value in fields.items()), f"{answer} should have {fields}"


def events(stream):
    return (json.loads(line[5:]) for line in stream if line.startswith(b"data:"))
