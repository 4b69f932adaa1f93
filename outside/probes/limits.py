"""Caps, waits, tokens, metrics and the gateway's limits."""

import contextlib
import json
import re
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from testbed import native

from .caller import PATIENT, RECOVERY_LIMIT_S, REPOSITORY, SHARDS, STEADY, alone, events, expect, until
from .traffic import Traffic

HEADERS, DATA, RST_STREAM, SETTINGS, GOAWAY = 1, 0, 3, 4, 7
END_STREAM, END_HEADERS, REFUSED_STREAM = 1, 4, 7
STATUS_200 = b"\x88"
# What a busy machine may add to a time that is promised.
SLACK_S = 2


def frame(kind, flags, stream, content=b""):
    return len(content).to_bytes(3) + struct.pack(">BBI", kind, flags, stream) + content


def connect_http2(it, method, path, token, settings=b""):
    """Returns a connection to the first gateway, and the head of that request."""
    gateway = it.cluster.gateways[0]
    fields = {":method": method, ":scheme": "https", ":path": path, ":authority": gateway.host}
    fields["authorization"] = f"Bearer {token}"
    head = b"".join(b"\0" + native.sized(name.encode()) + native.sized(text.encode()) for name, text in fields.items())
    tls = ssl.create_default_context(cafile=it.cluster.ca)
    tls.check_hostname = False
    tls.set_alpn_protocols(["h2"])
    connection = native.connect((gateway.host, gateway.ports[0]), tls)
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, settings))
    return connection, head


def read_frame(reader):
    size, (kind, flags, stream) = int.from_bytes(reader.read(3)), struct.unpack(">BBI", reader.read(6))
    return kind, flags, stream, reader.read(size)


@alone("D10 F19", environment={"TOLLGATE_GATEWAY_CONNECTIONS_MAX": "16"})
def a_refused_stream_has_no_effect(it):
    payer, payee = it.wallet(0, 1000), it.wallet(1)
    connection, head = connect_http2(it, "POST", "/v1/transfers", it.cluster.token)
    reader, refused, paid = connection.makefile("rb"), [], 0
    # The first round comes before the connection's token has succeeded, and the second after.
    for first in (1, 401):
        requests = {stream: it.payment(payer, payee, 1) for stream in range(first, first + 400, 2)}
        bodies = dict.fromkeys(requests, b"")
        connection.sendall(b"".join(
            frame(HEADERS, END_HEADERS, stream, head) + frame(DATA, END_STREAM, stream, json.dumps(request).encode())
            for stream, request in requests.items()
        ))  # fmt: skip
        while bodies:
            kind, flags, stream, content = read_frame(reader)
            assert kind != GOAWAY, content
            if kind == RST_STREAM and bodies.pop(stream, None) is not None:
                assert int.from_bytes(content) == REFUSED_STREAM, content
                refused.append(requests[stream]["key"])
            elif kind == DATA:
                bodies[stream] += content
                if flags & END_STREAM:
                    expect(json.loads(bodies.pop(stream)), status="completed")
                    paid += 1
    assert refused and paid, (len(refused), paid)
    expect(it.pay(payer, payee, 1), status="completed")
    assert {event["key"] for event in it.history(payer)}.isdisjoint(refused)
    expect(it.ask("GET", f"/v1/wallets/{payee}"), final=paid + 1)


@alone("F19 D3")
def requests_beyond_a_limit_are_refused(it):
    payer, payee = it.wallet(0, 10**6), it.wallet(1)
    rows = [it.payment(payer, payee, 1, "fast") for _ in range(10_001)]
    expect(it.ask("POST", "/v1/transfers/batch", rows), code="batch_too_large")
    assert it.send("POST", "/v1/wallets", {"range": {"first": 1000, "last": 101_000}}).status == 422
    assert it.send("POST", "/v1/wallets", {"range": {"first": 1, "last": str(2**64 - 1)}}).status == 422
    expect(it.ask("GET", "/v1/wallets/1000"), code="not_found")
    assert it.send("GET", "/v1/status", headers={f"x-{n}": "y" for n in range(101)}).status == 431
    for path, body in (("/v1/issues", {"to": payer}), ("/v1/redemptions", {"from": payer})):
        expect(it.ask("POST", path, body | {"amount": 1}), code="invalid_input")
        assert it.send("POST", path, body | {"amount": 1, "key": "a"}, headers={"Idempotency-Key": "b"}).status == 422
    assert it.send("POST", "/v1/transfers/batch", rows[:2], headers={"Idempotency-Key": "b"}).status == 422
    streams = [it.send("GET", "/v1/events") for _ in range(2048 // SHARDS + 1)]
    assert [stream.status for stream in streams] == [200] * (2048 // SHARDS) + [429]
    expect(it.pay(payer, payee, 1), status="completed")
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=10**6 - 1)


@alone("F19", is_slow=True)
def large_slow_and_idle_callers_are_cut_off(it):
    gateway, payer, payee = it.cluster.gateways[0], it.wallet(0, 100), it.wallet(1)

    def begin(text):
        connection = native.connect((gateway.host, gateway.ports[0]), native.unchecked_tls())
        connection.sendall(text.encode())
        connection.settimeout(RECOVERY_LIMIT_S + 30)
        return connection

    def head(line, size=0):
        return (
            f"{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {it.cluster.token}\r\nContent-Length: {size}\r\n\r\n"
        )

    def is_budget_full():
        """Sixteen bodies that never end take all of its 64 MiB. A busy gateway may not have read them yet."""
        line, size = "POST /v1/transfers/batch", 4 * 2**20
        with contextlib.ExitStack() as holders:
            for _ in range(16):
                holders.enter_context(begin(head(line, size) + " " * (size - 1)))
            time.sleep(1)
            is_refused = begin(head(line, 8192) + " " * 8192).recv(12).endswith(b"429")
            if is_refused:
                expect(it.pay(payer, payee, 2), status="completed")
        return is_refused

    body = json.dumps([it.payment(payer, payee, 1)])
    idle, unfinished = begin(head("GET /v1/status")), begin(head("POST /v1/transfers/batch", len(body) + 1) + body)
    padded = body.ljust(4 * 2**20 + 1)
    assert b"body_too_large" in begin(head("POST /v1/transfers/batch", len(padded)) + padded).makefile("rb").read()
    until(is_budget_full, "a batch beyond the budget was refused")
    assert b"body_incomplete" in unfinished.makefile("rb").read()
    assert idle.makefile("rb").read().startswith(b"HTTP/1.1 200")
    expect(it.insist("GET", f"/v1/wallets/{payer}"), final=98)


@alone("F19 D71", shards=64, replicas=1, is_shared=True, is_slow=True)
def unread_answers_stay_within_their_budget(it):
    """It takes this many shards for the metrics to be a large answer."""
    payer, payee = it.wallet(0, 100), it.wallet(0)
    token = json.loads(it.cluster.operate("token", "create", "reader", "--scopes=read", "--json").stdout)["token"]
    size = len(it.send("GET", path := "/metrics").read())
    assert size > 128 * 1024, size
    # The settings leave the gateway no window for its answers.
    connection, head = connect_http2(it, "GET", path, token, struct.pack(">HI", 4, 0))
    reader, served = connection.makefile("rb"), 0
    for stream in range(1, 500, 2):
        connection.sendall(frame(HEADERS, END_HEADERS | END_STREAM, stream, head))
        while (answer := read_frame(reader))[0] != HEADERS:
            pass
        if not answer[3].startswith(STATUS_200):
            break
        served += 1
    assert 0 < (served - 1) * size <= 16 * 2**20, (served, size)
    expect(it.pay(payer, payee, 1), status="completed")
    assert it.run("token", "revoke", "reader") == 0
    connection.close()
    until(lambda: it.send("GET", path).status == 200, "the budget was free again")


@alone("F19 P11", settings=PATIENT, is_apart=True, is_slow=True)
def a_leader_refuses_what_is_beyond_a_budget(it):
    """Reads wait for a word from the followers, and so pile up while those are paused."""
    wallet, address, count = it.wallet(0, 100), it.cluster.address(0, 0), 60_000
    token = json.loads(it.cluster.operate("token", "create", "reader", "--scopes=read", "--json").stdout)["token"]
    connection = native.Connection(address).open(native.version_of(address), 0, 0, token)
    read = native.guarded_requests(wallet, 0)["balances"]
    # Each of these numbers takes three bytes.
    numbers = [native.varint(number) for number in range(2**14, 2**14 + count)]
    it.stall(0)
    with ThreadPoolExecutor() as pool:
        pool.submit(connection.write, *(b"\0\1\0" + number + read for number in numbers))
        first = connection.read()
        it.resume()
        answers = [first, *(connection.read() for _ in range(count - 1))]
    # The documents say that about 34,000 may wait.
    assert first[5:] == native.OVERLOADED and numbers.index(first[2:5]) < 36_000, first
    assert {answer[2:5] for answer in answers} == set(numbers), "not every read was answered once"
    expect(it.pay(wallet, it.wallet(0), 1), status="completed")


@alone("F7", settings=STEADY, is_apart=True, is_slow=True)
def a_leader_that_leaves_a_slow_machine_reverts_nothing(it):
    it.wait_for_first_seats()
    leader, is_over = it.cluster.shards[0][0], threading.Event()

    def stutter():
        while not is_over.wait(0.02):
            leader.pause()
            time.sleep(0.03)
            leader.start()

    with Traffic(it, pause_s=0.001) as traffic, ThreadPoolExecutor() as pool:
        pool.submit(stutter)
        try:
            until(lambda: re.search(r"tollgate_flights_total\S* [1-9]", it.metrics()), "a leader had left its machine")
            traffic.wait_for_more()
        finally:
            is_over.set()
    assert not (mishaps := traffic.check()), mishaps


@alone("D2 P11", settings=["wallets_max=10"])
def a_shard_has_no_more_wallets_than_its_limit(it):
    ids = range(SHARDS * 100, SHARDS * 140, SHARDS)
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda at: it.send("POST", "/v1/wallets", {"ids": list(ids[at : at + 2])}), range(0, 40, 2)))
    opened = [id for id in ids if it.send("GET", f"/v1/wallets/{id}").status == 200]
    assert len(opened) == 10, opened
    expect(it.ask("DELETE", f"/v1/wallets/{opened.pop()}"), closed=True)
    expect(it.ask("POST", "/v1/wallets", {"id": SHARDS * 200}), code="wallet_limit")
    assert it.run("set", "wallets_max=5") == 0
    assert it.send("POST", "/v1/wallets", {"ids": opened}).status < 300


@alone("P2 B2", settings=[*PATIENT, "pending_timeout_ms=3000"])
def pending_value_goes_in_time(it):
    payer, payee, third = it.wallet(1, 100), it.wallet(0), it.wallet(0)
    leader = it.stall(1)
    expect(gift := it.pay(payer, payee, 80, "instant"), status="tentative")
    until(lambda: it.ask("GET", f"/v1/wallets/{payee}")["pending"] == 80, "it was shown as pending")
    shown = time.monotonic()
    expect(onward := it.pay(payee, third, 50, "instant"), status="tentative")
    # Its leader lives on, and is heard. It only cannot commit.
    for _ in range(3):
        it.pay(payer, payee, 80, "instant", key=gift["key"])
    time.sleep(max(0, shown + 3 + SLACK_S - time.monotonic()))
    for wallet in (payee, third):
        expect(it.ask("GET", f"/v1/wallets/{wallet}"), pending=0, final=0)
    expect(it.ask("GET", f"/v1/transfers/{onward['id']}"), status="reverted", caused_by=gift["id"])
    leader.kill()


@alone("D41", settings=[*PATIENT, "pending_timeout_ms=600000"])
def a_lower_timeout_withdraws_older_pending_value(it):
    payer, payee = it.wallet(1, 100), it.wallet(0)
    leader = it.stall(1)
    expect(it.pay(payer, payee, 80, "instant"), status="tentative")
    until(lambda: it.ask("GET", f"/v1/wallets/{payee}")["pending"] == 80, "it was shown as pending")
    leader.pause()
    assert it.run("set", "pending_timeout_ms=500"), "it did not say that a shard was left out"
    until(lambda: not it.ask("GET", f"/v1/wallets/{payee}")["pending"], "it was withdrawn", SLACK_S)


@alone("P9", settings=[*PATIENT, "caps.incoming=3000"])
def pending_value_stays_within_the_payees_cap(it):
    # The followers of one shard are the leaders of its neighbours on shared servers.
    sources, payee = [1] if it.cluster.shared else [1, 2, 3], it.wallet(0)
    payers = [it.wallet(shard, 10**6) for shard in sources]
    it.stall(*sources)
    rows = [it.payment(payer, payee, 100, "instant") | {"downgrade": False} for _ in range(40) for payer in payers]
    results = it.ask("POST", "/v1/transfers/batch", rows)["results"]
    accepted = [row for row, result in zip(rows, results) if result["status"] == "tentative"]
    assert 0 < len(accepted) <= 30, len(accepted)
    assert all(result["status"] == "tentative" or result.get("cap") == "allowance" for result in results), [
        r for r in results if r["status"] != "tentative" and "cap" not in r
    ]
    assert it.ask("GET", f"/v1/wallets/{payee}")["pending"] <= 3000


@alone("F2", settings=PATIENT)
def an_uncommitted_id_is_taken(it):
    payer, payee, other = it.wallet(1, 100), it.wallet(0), it.wallet(1)
    it.stall(1)
    expect(first := it.pay(payer, payee, 10, "instant"), status="tentative")
    ways = [(payee, 11), (other, 10)]
    rows = [it.payment(payer, *way, tier) | {"key": first["key"]} for way in ways for tier in ("instant", "safe")]
    with ThreadPoolExecutor() as pool:
        answers = [pool.submit(it.ask, "POST", "/v1/transfers", row) for row in rows]
        time.sleep(0.5)
        it.resume()
        for answer in answers:
            expect(answer.result(), code="conflict")
    expect(it.ask("GET", f"/v1/transfers/{first['id']}?wait=safe&ticket={first['ticket']}"), status="completed")
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=90)


@alone("P8", settings=[*PATIENT, "funds_wait_ms=4000"])
def a_later_payment_does_not_take_awaited_money(it):
    funder, payer, payee = it.wallet(1, 10), it.wallet(0, 10), it.wallet(0)
    it.stall(1)
    expect(it.pay(funder, payer, 10, "instant"), status="tentative")
    until(lambda: it.ask("GET", f"/v1/wallets/{payer}")["pending"], "it was shown as pending")
    rows = [it.payment(payer, payee, 20), *(it.payment(payer, payee, 5, tier) for tier in ("instant", "fast", "safe"))]
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(it.ask, "POST", "/v1/transfers/batch", rows)
        time.sleep(0.5)
        it.resume()
        first, *later = batch.result()["results"]
    expect(first, status="completed")
    assert not any(result["status"] in ("tentative", "debited", "completed") for result in later), later


@alone("F12 D68")
def a_revocation_ends_streams_and_spares_no_token(it):
    cluster, wallet = it.cluster, it.wallet(0, 5)
    admin = json.loads(cluster.operate("token", "create", "next", "--scopes=admin,issue", "--json").stdout)["token"]
    streams = [it.send("GET", f"/v1/events{query}") for query in ("", f"?wallet={wallet}")]
    assert cluster.operate("token", "revoke", "root", token=admin).returncode == 0
    root, cluster.token = cluster.token, admin
    issued = it.issue(wallet, 1)
    for stream in streams:
        with contextlib.suppress(ConnectionError):
            for count, event in enumerate(events(stream)):
                assert event.get("id") != issued["id"] and count < 5, f"the stream went on with {event}"
    cluster.stop()
    it.heal()
    assert it.send("GET", f"/v1/wallets/{wallet}", token=root).status == 401


@alone("D56")
def metrics_count_everything_once(it):
    def total(name):
        return sum(map(float, re.findall(rf"(?m)^tollgate_{name}(?:{{.*)? (\S+)$", it.metrics())))

    payers, poor = [it.wallet(shard, 10**4) for shard in range(SHARDS)], it.wallet(0)
    for via, payer in enumerate(payers * 3):
        request = it.payment(payer, payer + 4001, 2000, "instant")
        for _ in range(2):
            expect(it.ask("POST", "/v1/transfers", request, via=via % 3), downgraded="amount")
        expect(it.ask("POST", "/v1/transfers", it.payment(poor, payer, 1), via=via % 3), status="rejected")
    expect(it.ask("POST", "/v1/checkpoints"), balanced=True)
    wanted = {"leader": SHARDS, "replica_up": 3 * SHARDS, "checkpoint_issued": 10**4 * SHARDS}
    wanted |= dict.fromkeys(["downgraded_total", "rejected_total", "refunded_total"], 3 * SHARDS)
    until(lambda: all(total(name) == count for name, count in wanted.items()), f"the sums were {wanted}")
    # One rule is about the object store, which has series only once there is one.
    store = it.cluster.folder / "store"
    assert it.run("store", "attach", f"file://{store}", "--store-key", store.with_suffix(".key")) == 0
    names = set(re.findall(r"tollgate_\w+", (REPOSITORY / "deploy/alerts.yml").read_text()))
    assert not names.difference(re.findall(r"(?m)^\w+", it.metrics()))
    # The rule for a shard without a leader needs a series of that shard, and none that says that it has one.
    it.lose_shard()
    assert not re.search(r'tollgate_leader\{shard="1".* 1', metrics := it.metrics())
    assert len(re.findall(r'tollgate_replica_up\{shard="1".* 0', metrics)) == 3


@alone("D54", may_cut=True)
def leaders_that_cannot_meet_use_relays(it):
    payer, payee, cluster = it.wallet(0, 100), it.wallet(1, 100), it.cluster
    it.wait_for_first_seats()
    for cut in (cluster.network.cut, cluster.network.silence):
        cut([cluster.shards[0][0]], [cluster.shards[1][0]])
        began = time.monotonic()
        for ends in ((payer, payee), (payee, payer)):
            expect(it.insist("POST", "/v1/transfers", it.payment(*ends, 1)), status="completed")
        expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1000)), reason="insufficient_funds")
        assert time.monotonic() - began < 10
        cluster.network.heal()
        until(lambda: not any(shard["links_relayed"] for shard in it.status()["shards"]), "they went directly again")


@alone("B11 P9")
def a_leader_without_a_majority_stops_speculating(it):
    payer, near, away = it.wallet(1, 100), it.wallet(1), it.wallet(0)
    it.stall(1)
    # With nothing uncommitted, only the silence of its followers can stop it.
    time.sleep(0.4)
    rows = [it.payment(payer, payee, 1, tier) for payee in (near, away) for tier in ("instant", "fast", "safe")]
    for result in it.ask("POST", "/v1/transfers/batch", rows)["results"]:
        expect(result, code="unavailable")


@alone("D7 D11 D52 D53")
def a_dead_shard_holds_up_only_what_needs_it(it):
    payer, poor, near, away = it.wallet(0, 100), it.wallet(0, 5), it.wallet(0), it.wallet(1, 100)
    it.lose_shard()
    assert it.pay(payer, away, 1, "instant")["status"] in ("tentative", "debited")
    rows = [it.payment(away, poor, 10), it.payment(poor, near, 15), it.payment(payer, near, 1)]
    rows[1]["after"] = [f"{away}:{rows[0]['key']}"]
    _, waiting, unrelated = it.ask("POST", "/v1/transfers/batch", rows)["results"]
    expect(waiting, code="funds_pending")
    expect(unrelated, status="completed")
    with ThreadPoolExecutor() as pool:
        pay = ["transfer", "--key=key", "--amount=1000"]
        words = [[*pay, f"--from={poor}", f"--to={near}"], [*pay, f"--from={away}", f"--to={near}"], ["audit"]]
        assert (codes := list(pool.map(lambda each: it.run(*each), words))) == [5, 4, 1], codes
    for replica in it.status()["shards"][1]["replicas"]:
        assert all(replica["trouble"][field] for field in ("code", "reason", "remedy")), replica


# A leader may hand over of its own accord when it is strained. That is switched off, so that any new term is a breach.
@alone("P11", settings=[*STEADY, "strain_limit_percent=0"], is_slow=True)
def readers_do_not_crowd_out_payments(it):
    made = it.cluster.operate("token", "create", "reader", "--scopes=read,transfer,issue,admin", "--json")
    it.wait_for_first_seats()
    terms = [shard["term"] for shard in it.status()["shards"]]
    with Traffic(it) as traffic:
        words = ["bench", "--rate=1000", "--reads=1000", "--wallets=1000", "--duration=15s", "--quiet"]
        done = it.cluster.operate(*words, token=json.loads(made.stdout)["token"])
        assert "No violation" in done.stdout, done
    assert not (mishaps := traffic.check()), mishaps
    assert terms == [shard["term"] for shard in it.status()["shards"]]


@alone("D71 F12", settings=STEADY, is_slow=True)
def a_token_that_floods_can_be_revoked(it):
    """Its reads and payments go straight to the leaders, far faster than they can be served."""
    made = it.cluster.operate("token", "create", "flooder", "--scopes=read,transfer,issue,admin", "--json")
    token, cursor = json.loads(made.stdout)["token"], it.insist("GET", "/v1/status")["cursor"]
    words = ["bench", "--rate=100000", "--reads=10", "--wallets=1000", "--duration=60s", "--quiet"]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    bench = subprocess.Popen([it.cluster.binary, *words], env=it.cluster.environment(token), **quiet)
    try:
        next(event for event in events(it.send("GET", f"/v1/events?cursor={cursor}")) if event["type"] == "debited")
        time.sleep(2)
        assert bench.poll() is None and it.run("token", "revoke", "flooder") == 0
        assert it.send("GET", "/v1/wallets/1", token=token).status == 401
    finally:
        bench.kill()
