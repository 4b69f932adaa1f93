"""The Python clients end at their deadline, name a lasting fault at once, and reach any address."""

import socket
import time
from contextlib import contextmanager

import httpx
import pytest
from conftest import PATIENCE_S, dev_cluster
from python_stubs import ORDER, both_clients, outcome, reply, response, stub_gateway

from tollgate import Client, Outcome, Payment, TollgateError

# What a busy machine may add. A client that ignores its deadline takes 15 s or more.
SLACK_S = 3
DEBITED = outcome({"key": "k", "from": 1, "to": 2, "amount": 5}) | {"status": "debited"}
PENDING = {"status": 429, "code": "funds_pending", "detail": "", "effect": "none"}


def pay_in_batch(ledger):
    raise ledger.batch([Payment(**ORDER)])[0]


CALLS = {
    "transfer": lambda ledger: ledger.transfer(**ORDER),
    "batch": pay_in_batch,
    "cancel": lambda ledger: ledger.cancel(**ORDER),
    "lookup": lambda ledger: ledger.lookup("1:k", wait="safe"),
    "settle": lambda ledger: ledger.settle(Outcome.from_json(DEBITED)),
    "wallet": lambda ledger: ledger.wallet(1),
    "open_wallets": lambda ledger: ledger.open_wallets([1]),
}
EVERY_CALL = [*CALLS.values(), lambda ledger: next(ledger.events())]


@contextmanager
def within(seconds):
    started = time.monotonic()
    yield
    assert time.monotonic() - started < seconds + SLACK_S


def error_of(call, ledger, seconds=0):
    with within(seconds), pytest.raises(TollgateError) as failure:
        call(ledger)
    return failure.value


def pay(request):
    if rows := request.json.get("transfers"):
        return reply({"results": [outcome(row) for row in rows]})
    return reply(outcome(request.json))


def stay_silent(_):
    time.sleep(PATIENCE_S)
    yield b""


def trickle(_):
    for byte in response(200, "application/json", " " * 100):
        time.sleep(0.1)
        yield bytes([byte])


@pytest.fixture(scope="module")
def secure():
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        dev.ca, dev.token = dev.dir / "secrets/ca.pem", (dev.dir / "secrets/root.token").read_text()
        yield dev


@pytest.fixture
def names(monkeypatch):
    """For each name, a function that gives its addresses, each with a port."""
    known, usual = {}, socket.getaddrinfo

    def resolve(host, port, family=0, type=0, proto=0, flags=0):
        if host not in known or flags & socket.AI_NUMERICHOST:
            return usual(host, port, family, type, proto, flags | socket.AI_NUMERICHOST)
        return [usual(*place, type=socket.SOCK_STREAM)[0] for place in known[host]()]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    return known


@both_clients
@pytest.mark.parametrize("call", CALLS)
def test_a_call_to_a_silent_port_ends_at_its_deadline(connect, call):
    with socket.create_server(("127.0.0.1", 0)) as port:
        ledger = connect(f"http://127.0.0.1:{port.getsockname()[1]}", deadline_s=0.3)
        assert error_of(CALLS[call], ledger, 0.3).code == "unreachable"


@both_clients
@pytest.mark.parametrize("scheme", ["http", "https"])
def test_so_does_a_handshake_or_a_request_that_nobody_reads(connect, scheme):
    with socket.create_server(("127.0.0.1", 0)) as port:
        ledger = connect(f"{scheme}://127.0.0.1:{port.getsockname()[1]}", deadline_s=1)
        error = error_of(lambda it: it.transfer(**ORDER | {"key": "k" * 2**24}), ledger, 1)
    assert (error.code, error.may_have_happened) == ("unreachable", scheme == "http")


@both_clients
@pytest.mark.parametrize("has_transport", [False, True])
def test_so_does_an_answer_that_trickles(connect, has_transport):
    kind = httpx.HTTPTransport if connect is Client else httpx.AsyncHTTPTransport
    with stub_gateway(trickle) as gateway:
        ledger = connect(gateway.url, deadline_s=1, transport=kind() if has_transport else None)
        assert error_of(CALLS["transfer"], ledger, 1).may_have_happened


@both_clients
def test_so_does_a_name_that_does_not_resolve(connect, names):
    names["slow.test"] = lambda: time.sleep(15) or []
    error = error_of(CALLS["transfer"], connect("http://slow.test", deadline_s=0.3), 0.3)
    assert not error.may_have_happened


@both_clients
def test_a_lookup_gives_the_present_status_at_its_deadline(connect, dev):
    alice, bob = dev.wallet(0, 10), dev.wallet(1)
    dev.fault("lose-majority", 1)
    paid = dev.client().transfer(key="k", payer=alice, payee=bob, amount=1, tier="fast")
    with within(2):
        assert connect(dev.url, deadline_s=2).lookup(paid.id, wait="safe").status == "debited"


@pytest.mark.parametrize("call", ["transfer", "batch"])
def test_no_try_starts_so_late_that_it_would_turn_a_refusal_into_doubt(call):
    with stub_gateway(lambda _: time.sleep(1.1) or reply(PENDING)) as gateway:
        error = error_of(CALLS[call], Client(gateway.url, deadline_s=2), 2)
    assert (error.code, error.may_have_happened) == ("funds_pending", False)


@pytest.mark.parametrize("call", ["transfer", "batch"])
def test_a_try_that_is_cut_off_keeps_the_earlier_cause_and_adds_doubt(call):
    answers = iter([reply(PENDING), stay_silent(None)])
    with stub_gateway(lambda _: next(answers)) as gateway:
        error = error_of(CALLS[call], Client(gateway.url, deadline_s=2), 2)
    assert (error.code, error.may_have_happened) == ("funds_pending", True)


def test_a_deadline_of_zero_is_a_single_try():
    with stub_gateway(lambda _: time.sleep(0.2) or reply(PENDING)) as gateway:
        assert error_of(CALLS["transfer"], Client(gateway.url, deadline_s=0)).status == 429
    assert len(gateway.requests) == 1


@both_clients
@pytest.mark.parametrize(
    "answer",
    [
        b"HTTP/1.1 301 Moved\r\nLocation: /elsewhere\r\nContent-Length: 0\r\n\r\n",
        response(200, "text/html", "<p>Please log in"),
        b"SSH-2.0-OpenSSH\r\n",
    ],
)
def test_a_server_that_is_no_gateway_is_named_at_once(connect, answer):
    with stub_gateway(lambda _: answer) as server:
        for call in EVERY_CALL:
            error = error_of(call, connect(server.url))
            assert (error.code, error.transient) == ("not_a_gateway", False)
    assert len(server.requests) == len(EVERY_CALL)


@both_clients
def test_a_mistake_about_tls_is_named_at_once(connect, secure, cluster, names):
    names["other.test"] = lambda: [("127.0.0.1", httpx.URL(secure.url).port)]
    for ledger, code in [
        (connect(secure.url), "tls_failed"),
        (connect("https://other.test", ca=str(secure.ca)), "tls_failed"),
        (connect(cluster.url.replace("http:", "https:")), "tls_failed"),
        (connect(secure.url.replace("https:", "http:")), "not_a_gateway"),
    ]:
        assert {error_of(call, ledger).code for call in EVERY_CALL} == {code}


@both_clients
def test_one_url_that_cannot_work_does_not_fail_a_call(connect):
    with stub_gateway(lambda _: response(301, "text/html", "")) as moved, stub_gateway(pay) as good:
        assert connect([moved.url, good.url]).transfer(**ORDER).status == "completed"
        assert connect([moved.url, good.url]).batch([Payment(**ORDER)])[0].status == "completed"


@pytest.mark.parametrize(
    "url", ["db1:7400", "ftp://db1", "http://", "http://db1:99999", "http://a..b"]
)
def test_a_malformed_url_is_refused_when_the_client_is_made(url):
    with pytest.raises(ValueError, match="is not a gateway's URL"):
        Client(url)


def reframe(answer, headers, frame=lambda body: body):
    body = answer.partition(b"\r\n\r\n")[2]
    head = b"HTTP/1.1 200 OK\r\nCONTENT-TYPE: application/json; charset=utf-8\r\n"
    return head + headers + b"\r\n" + frame(body)


@both_clients
@pytest.mark.parametrize(
    "rewrite",
    [
        lambda answer: [reframe(answer, b"")],
        lambda answer: b"HTTP/1.1 103 Early Hints\r\n\r\n" + answer,
        lambda answer: answer + reply(PENDING | {"code": "capped"}),
        lambda answer: reframe(
            answer,
            b"Transfer-Encoding: chunked\r\n",
            lambda body: b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
        ),
    ],
)
def test_a_proxy_may_frame_an_answer_in_any_way(connect, rewrite):
    with stub_gateway(lambda request: rewrite(pay(request))) as proxy:
        ledger = connect(f"{proxy.url}/ledger/", deadline_s=0)
        assert [ledger.transfer(**ORDER | {"key": key}).key for key in "ab"] == ["a", "b"]
    assert proxy.requests[0].path == "/ledger/v1/transfers"


def test_a_connection_that_was_closed_while_idle_costs_no_try():
    with stub_gateway(lambda request: [pay(request)]) as gateway:
        ledger = Client(gateway.url, deadline_s=0)
        ledger.transfer(**ORDER)
        time.sleep(1)
        assert ledger.transfer(**ORDER).status == "completed"


@both_clients
def test_the_environments_proxy_is_used(connect, monkeypatch, names):
    with stub_gateway(pay) as proxy:
        monkeypatch.setenv("http_proxy", proxy.url)
        assert connect("http://db1.test", deadline_s=0).transfer(**ORDER).status == "completed"
    assert proxy.requests[0].path == "http://db1.test/v1/transfers"


@both_clients
def test_a_name_is_reached_although_its_first_addresses_drop_packets(connect, names):
    # Once a listener's queue is full, the system drops whatever else tries to connect to it.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with socket.create_connection(full.getsockname()), stub_gateway(pay) as gateway:
            dead = [full.getsockname(), closed.getsockname(), full.getsockname()]
            names["db1.test"] = lambda: [*dead, ("127.0.0.1", gateway.port)]
            with within(0.5):
                assert connect("http://db1.test").transfer(**ORDER).status == "completed"


@both_clients
def test_an_ipv6_address_is_reached(connect):
    with stub_gateway(pay, "::1") as gateway:
        assert connect(gateway.url).transfer(**ORDER).status == "completed"
    assert gateway.requests[0].headers["host"] == f"[::1]:{gateway.port}"


@both_clients
@pytest.mark.parametrize(
    "save",
    [lambda text: "\ufeff" + text.replace("\n", "\r\n"), lambda text: f"\n{text} \n", str.strip],
)
def test_a_token_and_a_ca_work_as_people_save_them(connect, secure, tmp_path, save):
    (ca := tmp_path / "ca.pem").write_bytes(save(secure.ca.read_text()).encode())
    ledger = connect(secure.url, ca=ca, token=save(secure.token))
    ledger.open_wallets(range(1, 100_001))
    assert ledger.wallet(100_000).final == 0


def test_a_ca_that_cannot_be_read_is_named(secure, tmp_path):
    ca, text = tmp_path / "ca.pem", secure.ca.read_text()
    with pytest.raises(FileNotFoundError, match="ca.pem"):
        Client(secure.url, ca=ca)
    for content in [b"", text.encode("utf-16"), text[:100].encode()]:
        ca.write_bytes(content)
        with pytest.raises(ValueError, match="ca.pem has no whole certificate"):
            Client(secure.url, ca=ca)


@both_clients
def test_an_audit_may_take_longer_than_a_gateway_may_be_silent(connect, monkeypatch):
    """Bug 560. Each further try would cut another checkpoint, and take as long."""
    monkeypatch.setattr("tollgate._sender.PATIENCE_S", 0.1)

    def add_up(_):
        time.sleep(0.5)
        return reply({"balanced": True})

    with stub_gateway(add_up) as gateway:
        assert connect(gateway.url, deadline_s=5).audit()["balanced"]
