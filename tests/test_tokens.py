"""Tokens that expire or are tied to wallets, and the record of which token did what."""

import csv
import json
import os
import shutil
import socket
import ssl
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, Dev, dev_cluster

from tollgate import Client, new_key

TREASURY = 1


@dataclass
class Secure:
    dev: Dev

    @property
    def root(self):
        return (self.dev.dir / "secrets/root.token").read_text().strip()

    @property
    def ca(self):
        return str(self.dev.dir / "secrets/ca.pem")

    def run(self, words, token=None):
        env = os.environ | {"TOLLGATE_URL": self.dev.url, "TOLLGATE_CA": self.ca}
        env["TOLLGATE_TOKEN"] = token or self.root
        return subprocess.run([BINARY, *words.split()], env=env, capture_output=True, text=True)

    def lines(self, words, token=None):
        ran = self.run(f"{words} --json", token)
        assert ran.returncode == 0, ran.stderr
        return [json.loads(line) for line in ran.stdout.splitlines()]

    def create(self, words):
        return self.lines(f"token create {words}")[0]

    def http(self, token):
        return httpx.Client(
            base_url=f"{self.dev.url}/v1",
            headers={"authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=self.ca),
            timeout=PATIENCE_S,
        )

    def client(self, token):
        return Client(self.dev.url, token=token, ca=self.ca, deadline_s=PATIENCE_S)

    def fund(self, *wallets):
        with self.client(self.root) as root:
            root.open_wallets(wallets)
            for wallet in wallets:
                root.issue(key=new_key(), to=wallet, amount=100)

    def final(self, wallet):
        return self.http(self.root).get(f"/wallets/{wallet}").json()["final"]


@pytest.fixture(scope="module")
def secure():
    with dev_cluster("--secure", "--shards=2", "--replicas=3") as dev:
        it = Secure(dev)
        it.fund(TREASURY)
        yield it


def payment(payer, payee, amount=1, **more):
    return {"key": new_key(), "from": payer, "to": payee, "amount": amount, "tier": "safe"} | more


def test_a_tied_token_changes_only_its_wallets_and_may_pay_anybody(secure):
    secure.fund(999, 1000, 1999, 2000, 7)
    hold = {"key": "cart", "from": 999, "amount": 5, "expires_in_ms": 600_000}
    secure.http(secure.root).post("/holds", json=hold).raise_for_status()
    token = secure.create("shop --scopes transfer,issue --wallets 1000-1999,7")["token"]
    shop = secure.http(token)
    for payer in (1000, 1999, 7):
        assert shop.post("/transfers", json=payment(payer, 2000)).json()["status"] == "completed"
    assert shop.post("/wallets", json={"id": 1500}).is_success

    for answer in [
        *(shop.post("/transfers", json=payment(it, 1000)) for it in (TREASURY, 999, 2000)),
        shop.post("/transfers", json=payment(999, 1000, tier="instant")),
        shop.post("/transfers", json=payment(999, 1000, hold="999:cart")),
        shop.post("/holds", json=hold | {"key": "other"}),
        shop.post("/holds/999:cart/void"),
        shop.post("/issues", json={"key": "mint", "to": 999, "amount": 1}),
        shop.post("/redemptions", json={"key": "burn", "from": 999, "amount": 1}),
        shop.post("/wallets", json={"id": 2001}),
        shop.delete("/wallets/999"),
    ]:
        problem = answer.json()
        assert (answer.status_code, problem["code"]) == (403, "forbidden"), problem
        assert "tied to certain wallets" in problem["detail"]
    assert not shop.post("/transfers", json=payment(1999, 1000, hold="999:cart")).is_success
    native = secure.run(f"transfer --from {TREASURY} --to 1000 --amount 5 --key k", token)
    assert native.returncode and f"wallet {TREASURY}" in native.stderr
    assert [secure.final(it) for it in (TREASURY, 999, 2000)] == [100, 100, 103]
    assert secure.http(secure.root).get("/holds/999:cart").json()["remaining"] == 5


def test_each_row_of_a_batch_is_checked(secure):
    secure.fund(3001, 3003)
    shop = secure.http(secure.create("batcher --scopes transfer --wallets 3001")["token"])
    rows = [payment(payer, 3003) for _ in range(40) for payer in (3001, TREASURY)]
    shop.post("/transfers/batch", json={"transfers": rows}).raise_for_status()
    assert [secure.final(it) for it in (TREASURY, 3001)] == [100, 60]


def test_a_tied_token_reads_only_its_wallets(secure):
    secure.fund(4000, 4001, 4002)
    sent = secure.http(secure.root).post("/transfers", json=payment(4002, 4000)).json()
    made = secure.create("clerk --scopes read,transfer --wallets 4000 --read-wallets 4001")
    token = made["token"]
    clerk = secure.http(token)
    for wallet, status in ((4000, 200), (4001, 200), (4002, 403)):
        for path in ("/wallets/{}", "/wallets/{}/history", "/events?wallet={}&cursor=start"):
            with clerk.stream("GET", path.format(wallet)) as answer:
                assert answer.status_code == status, path
    for path in ("/events", "/events?shard=0", f"/transfers/{sent['id']}"):
        with clerk.stream("GET", path) as answer:
            assert answer.status_code == 403, path
    assert clerk.post("/transfers", json=payment(4001, 4000)).status_code == 403
    assert "tied to certain wallets" in secure.run("watch --from-start", token).stderr
    with secure.client(token) as client:
        assert any(event.id == sent["id"] for event in client.events(wallet=4000, cursor="start"))


def test_an_expired_token_is_refused_on_open_connections_and_streams(secure):
    made = secure.create("brief --scopes read,transfer --expires 15s")
    brief = secure.http(made["token"])
    assert brief.get(f"/wallets/{TREASURY}").is_success
    with brief.stream("GET", "/events") as stream:
        assert "unauthenticated" in "".join(stream.iter_lines())
    assert time.time() * 1000 >= made["expires_at_ms"]
    assert brief.post("/transfers", json=payment(TREASURY, 2)).status_code == 401
    assert "token" in secure.run(f"wallet show {TREASURY}", made["token"]).stderr
    assert [it["name"] for it in secure.lines("token list") if it["expired"]] == ["brief"]


def test_every_event_names_the_token_of_its_request(secure, tmp_path):
    secure.fund(5000, 5001, 5002)
    made = [secure.create(f"{name} --scopes transfer,admin") for name in ("till", "kiosk")]
    till, kiosk = (secure.http(it["token"]) for it in made)
    first = payment(5000, 5002)
    till.post("/transfers", json=first)
    assert kiosk.post("/transfers", json=first).json()["status"] == "completed"
    kiosk.post("/transfers", json=payment(5000, 5002, 1000))
    till.post("/holds", json={"key": "h", "from": 5000, "amount": 5, "expires_in_ms": 600_000})
    kiosk.post("/holds/5000:h/void")
    till.patch("/wallets/5002", json={"frozen": True})
    secure.http(secure.root).post(
        "/faults", json={"action": "kill-leader", "shard": 0}
    ).raise_for_status()
    with secure.client(made[0]["token"]) as client:
        client.transfer(key=new_key(), payer=5000, payee=5001, amount=1, tier="safe")
        events = [it for it in client.history(5000) if it.by]
    assert [(it.type, it.by) for it in reversed(events)] == [
        ("credited", "root"),
        ("completed", "till"),
        ("rejected", "kiosk"),
        ("held", "till"),
        ("released", "kiosk"),
        ("debited", "till"),
    ]
    assert events[0].by_id == made[0]["id"]
    assert secure.run("token revoke till").returncode == 0
    with secure.client(secure.root) as client:
        assert next(it.by for it in client.events(cursor="start") if it.type == "frozen") == "till"

    exported = secure.run(f"export {tmp_path}/out")
    assert exported.returncode == 0, exported.stderr
    rows = csv.DictReader((tmp_path / "out/history.csv").read_text().splitlines())
    assert {it["by_id"] for it in rows if it["id"] == f"5000:{first['key']}"} == {made[0]["id"]}


def test_a_refund_names_its_token_even_if_its_payment_forbids_it(secure):
    secure.fund(6000, 6001)
    shop = secure.create("returns --scopes transfer --wallets 6001")["token"]
    with secure.http(secure.root) as root, secure.http(shop) as http:
        order = root.post("transfers", json=payment(6000, 6001)).json()["id"]
        for amount in (2, 1):
            http.post("transfers", json=payment(6001, 6000, amount, refund_of=order))
        events = root.get("wallets/6001/history").json()["events"]
    named = {it["type"]: it["by"] for it in events if "refund_of" in it and it.get("by")}
    assert (named["rejected"], named["counted"]) == ("returns", "returns")


def test_openings_and_closings_name_their_token(secure):
    opener, closer = (secure.create(f"{name} --scopes transfer") for name in ("opener", "closer"))
    with secure.client(opener["token"]) as first, secure.client(closer["token"]) as second:
        first.open_wallets([6100])
        second.close_wallet(6100)
    with secure.client(secure.root) as root:
        events = (it for it in root.events(cursor="start") if it.json.get("wallets") == [6100])
        assert [(it.type, it.by, it.by_id) for it in (next(events), next(events))] == [
            ("opened", "opener", opener["id"]),
            ("closed", "closer", closer["id"]),
        ]


def test_each_member_of_a_group_needs_its_own_scope(secure, tmp_path):
    secure.fund(6200, 6201)
    with secure.client(secure.root) as root:
        hold = root.authorize(key="order", payer=6200, amount=60)
    tokens = {
        scopes: secure.create(f"only-{scopes} --scopes {scopes}")["token"]
        for scopes in ("force", "transfer", "force,transfer")
    }

    def send(scopes, *members):
        (tmp_path / "group.json").write_text(json.dumps(members))
        return secure.run(f"group --file {tmp_path}/group.json", tokens[scopes])

    forced, capture = payment(6200, 6201, force=True), payment(6200, 6201, 60, hold=hold.id)
    another_hold = {"key": "lock", "from": 6200, "kind": "hold", "amount": 5}
    for other in (capture, another_hold, payment(6200, 6201)):
        assert "lacks the transfer scope" in send("force", other, forced).stderr
        assert "lacks the force scope" in send("transfer", other, forced).stderr
    assert secure.final(6201) == 100
    assert send("force", payment(6200, 6201, force=True)).returncode == 0
    assert send("force,transfer", capture, forced).returncode == 0
    assert secure.final(6201) == 162


def test_a_token_with_only_force_may_send_a_batch_or_a_group(secure):
    """Bug 682."""
    secure.fund(6210, 6211)
    disputes = secure.http(secure.create("disputes --scopes force")["token"])
    # So many rows make a large body, which has a check of its own.
    for count, atomic in [(2, True), (2, False), (900, False)]:
        rows = [payment(6210, 6211, force=True) for _ in range(count)]
        answer = disputes.post("/transfers/batch", json={"transfers": rows, "atomic": atomic})
        assert {it["status"] for it in answer.raise_for_status().json()["results"]} == {"completed"}
    rows = [payment(6210, 6211, force=True), payment(6211, 6210)]
    results = disputes.post("/transfers/batch", json={"transfers": rows}).json()["results"]
    assert [it["status"] for it in results] == ["completed", 403]


def test_a_token_with_only_force_may_wait_with_its_ticket():
    """Bug 682. The gateway checks the token itself once the wait has lasted a second."""
    with dev_cluster("--secure", "--shards=2", "--replicas=3") as dev:
        secure = Secure(dev)
        secure.fund(1, 3)
        disputes = secure.http(secure.create("disputes --scopes force")["token"])
        forced = (payment(1, 3, force=True, tier="instant") for _ in range(100))
        answers = (disputes.post("/transfers", json=it).json() for it in forced)
        sent = next(it for it in answers if it["ticket"])
        assert secure.run("fault lose-majority --shard 1").returncode == 0
        query = {"wait": "safe", "ticket": sent["ticket"], "timeout_ms": 3000}
        answer = disputes.get(f"/transfers/{sent['id']}", params=query)
        assert answer.json()["code"] == "unavailable", answer.text


@pytest.mark.parametrize("customer", [6300, 6301], ids=["one shard", "two shards"])
def test_after_tells_a_tied_token_only_of_transfers_that_are_for_its_wallets(secure, customer):
    """Bug 684. The customer's second wallet is of its family."""
    shop, till, other, second = customer * 2, customer * 2 + 2 * 3840, 6310, customer + 3840
    secure.fund(customer, second, shop, till, other)
    root = secure.http(secure.root)

    def token(name, flags):
        return secure.http(secure.create(f"{name}-{customer} {flags}")["token"])

    tied = token("shop", f"--scopes transfer --wallets {shop},{till}")
    reader = token("reader", f"--scopes transfer,read --wallets {shop} --read-wallets {customer}")

    def decide(*rows):
        body = {"transfers": rows, "atomic": len(rows) > 1}
        return (
            root.post("/transfers/batch", json=body).raise_for_status().json()["results"][0]["id"]
        )

    def overdraw(http, named):
        answer = http.post("/transfers", json=payment(shop, other, 10**6, after=[named])).json()
        return answer.get("reason") or answer["code"]

    def split(payer, *payees):
        return {"key": new_key(), "from": payer, "legs": [{"to": it, "amount": 1} for it in payees]}

    unused = f"{customer}:{new_key()}"
    strangers = [
        decide(payment(customer, other)),
        decide(payment(customer, other, 10**6)),
        decide(payment(customer, other), payment(second, other)),
    ]
    for named in [unused, *strangers]:
        assert overdraw(tied, named) == "funds_pending"
    for http in (root, reader):
        assert overdraw(http, unused) == "funds_pending"
        assert {overdraw(http, it) for it in strangers} == {"insufficient_funds"}

    crowd = range(6400, 6416)
    secure.fund(*crowd)
    its_own = [
        decide(payment(customer, shop)),
        decide(payment(customer, shop, 10**6)),
        decide(payment(customer, till)),
        decide(split(customer, other, shop)),
        decide(
            payment(customer, other),
            *(split(second, *crowd) for _ in range(3)),
            payment(second, shop),
        ),
        decide(payment(customer, other, 10**6), payment(second, shop)),
    ]
    last = payment(customer, other)
    decide(payment(second, shop), last)
    for named in [*its_own, f"{customer}:{last['key']}"]:
        assert overdraw(tied, named) == "insufficient_funds", named

    # Money that it has named ahead of time is still awaited.
    funding = payment(customer, shop, 50)
    spend = payment(shop, other, secure.final(shop) + 50, after=[f"{customer}:{funding['key']}"])
    assert tied.post("/transfers", json=spend).json()["code"] == "funds_pending"
    decide(funding)
    assert tied.post("/transfers", json=spend).json()["status"] == "completed"


def test_the_log_counts_the_shards_of_today_with_a_file_from_before_a_doubling(tmp_path):
    with dev_cluster("--secure", "--shards=1", "--replicas=1") as dev:
        doubled, old = Secure(dev), shutil.copy(dev.dir / "cluster.toml", tmp_path)
        doubled.create("early --scopes read")
        assert doubled.run("reshard").returncode == 0
        doubled.create("late --scopes read")
        lines = doubled.run(f"token log --cluster {old}").stdout.splitlines()
        assert [it.endswith("(every shard)") for it in lines if " grant " in it] == [True, True]


def test_administrative_acts_name_their_token(secure):
    operator = secure.create("operator --scopes admin")
    for words in ("token create temp --scopes read", "set caps.amount=77", "token revoke temp"):
        assert secure.run(words, operator["token"]).returncode == 0
    acts = [it for it in secure.lines("token log") if it["by_id"] == operator["id"]]
    [temp] = (it["id"] for it in secure.lines("token list") if it["name"] == "temp")
    assert [(it["by"], it["act"], it["shards"]) for it in acts] == [
        ("operator", f"grant read to token {temp} temp", [0, 1]),
        ("operator", "set caps.amount=77", [0, 1]),
        ("operator", f"revoke token {temp} temp", [0, 1]),
    ]


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        ("transfer --wallets 9-5", "1000-1999"),
        ("transfer --wallets 0-5", "1000-1999"),
        ("transfer --wallets=", "1000-1999"),
        ("transfer --wallets 1,,2", "1000-1999"),
        ("transfer --wallets " + ",".join(map(str, range(1, 18))), "at most 16"),
        ("admin --wallets 1-5", "admin scope"),
        ("transfer --read-wallets 1-5", "read scope"),
        ("read,transfer --read-wallets 1-5", "give --wallets too"),
        ("read --expires 0s", "from 1s"),
        ("read --expires 999years", "from 1s"),
        ("read --expires soon", "--expires"),
    ],
)
def test_bad_limits_are_named_and_make_no_token(secure, flags, cause):
    ran = secure.run(f"token create bad --scopes {flags}")
    assert ran.returncode and cause in ran.stderr
    assert "bad" not in [it["name"] for it in secure.lines("token list")]


def test_a_tied_token_that_polls_the_status_keeps_no_checkpoint_from_others(secure):
    tied = secure.http(secure.create("poller --scopes read --wallets 7")["token"])
    root = secure.http(secure.root)
    number = root.post("/checkpoints").json()["number"]
    # The gateway then has no fresh survey, and makes the next with the tied token.
    time.sleep(1)
    tied.get("/status").raise_for_status()
    assert (root.get("/status").json()["checkpoint"] or {"number": 0})["number"] >= number


def test_the_supervisors_own_port_takes_no_fault_without_the_root_token():
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        commands = []
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with suppress(OSError):
                commands.append(path.read_text(errors="replace").replace("\0", " "))
        (gateway,) = [it for it in commands if "--dev-control" in it and str(dev.dir) in it]
        host, port = gateway.split("--dev-control ")[1].split()[0].split(":")

        def ask(request):
            with socket.create_connection((host, int(port)), PATIENCE_S) as supervisor:
                supervisor.sendall(f"{json.dumps(request)}\n".encode())
                return json.loads(supervisor.makefile().readline())

        fault = {"action": "heal", "shard": 0}
        assert not any("ok" in ask(it) for it in (fault, [None, fault], ["wrong", fault]))
        assert "ok" in ask([Secure(dev).root, fault])


def test_the_narrow_scopes_do_their_one_job_and_no_more(secure):
    secure.fund(8000, 8001)
    jobs = {
        "redeem": "redeem --key out --from 8000 --amount 5",
        "freeze": "wallet freeze 8001",
        "audit": "audit",
    }
    others = ["issue --key in --to 8000 --amount 5", "wallet bound 8000 --min=-5", "token list"]
    for scope, job in jobs.items():
        token = secure.create(f"only-{scope} --scopes {scope}")["token"]
        for words in [*jobs.values(), *others]:
            ran = secure.run(words, token)
            assert (ran.returncode == 0) == (words == job), (scope, words, ran.stderr)
            assert words == job or "lacks the" in ran.stderr + ran.stdout
    desk = secure.create("desk --scopes freeze --wallets 8000")["token"]
    assert secure.client(desk).set_frozen(8000, True).frozen
    assert secure.http(desk).patch("/wallets/8001", json={"frozen": False}).status_code == 403
    assert "cannot be tied" in secure.run("token create tied --scopes audit --wallets 1").stderr
