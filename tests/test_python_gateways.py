"""Every kind of call leaves a gateway that fails it."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice

import pytest
from conftest import PATIENCE_S
from python_stubs import ORDER, both_clients, outcome, reply, response, stub_gateway

from tollgate import Client, Payment, TollgateError

UNAVAILABLE = {"code": "unavailable", "detail": "", "status": 503, "effect": "none"}


def stream(*events):
    """These events, and then heartbeats."""
    yield b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n"
    while True:
        for event in events:
            yield f"id: c\nevent: {event['type']}\ndata: {json.dumps(event)}\n\n".encode()
        events = [{"type": "cursor"}]
        time.sleep(0.1)


def healthy(request):
    if request.path == "/readyz":
        return reply({"shards": 2, "unreachable": []})
    if "events" in request.path:
        return stream({"type": "credited"})
    if "batch" in request.path:
        return reply({"results": [outcome(row) for row in request.json["transfers"]]})
    return reply(outcome(request.json))


def cut_off(request):
    if "events" in request.path:
        return stream({"type": "stalled", "shard": 0}, {"type": "debited"})
    return reply({"results": [UNAVAILABLE]})


@both_clients
def test_a_batch_leaves_a_gateway_that_cannot_reach_its_shard(connect):
    with stub_gateway(cut_off) as first, stub_gateway(healthy) as second:
        (result,) = connect([first.url, second.url]).batch([Payment(**ORDER)])
    assert (result.status, len(first.requests)) == ("completed", 1)


@both_clients
def test_so_does_a_stream_once_it_has_read_the_other_shards(connect):
    with (
        stub_gateway(cut_off) as first,
        stub_gateway(healthy) as second,
        closing(connect([first.url, second.url]).events()) as events,
    ):
        types = (event.type for event in islice(events, 100) if event.type != "cursor")
        assert list(islice(types, 3)) == ["stalled", "debited", "credited"]
    assert [it.path for it in second.requests if it.path != "/readyz"] == ["/v1/events?cursor=c"]


@both_clients
def test_a_stream_stays_until_another_gateway_reaches_the_shard(connect):
    with (
        stub_gateway(cut_off) as first,
        socket.create_server(("127.0.0.1", 0)) as silent,
        stub_gateway(lambda _: reply({"unreachable": [0]})) as no_better,
        stub_gateway(healthy) as last,
    ):
        urls = [first.url, f"http://127.0.0.1:{silent.getsockname()[1]}", no_better.url, last.url]
        with closing(connect(urls).events()) as events:
            assert "credited" in (event.type for event in islice(events, 600))
        with silent.accept()[0] as asked:
            assert b"events" not in asked.recv(1000)
    assert {it.path for it in no_better.requests} == {"/readyz"}


@both_clients
@pytest.mark.parametrize("status", [404, 408, 500])
def test_every_call_leaves_a_proxy_that_fails(connect, status):
    with (
        stub_gateway(lambda _: response(status, "text/html", "")) as proxy,
        stub_gateway(healthy) as gateway,
    ):
        urls = [proxy.url, gateway.url]
        ledger = connect(urls)
        assert [ledger.transfer(**ORDER).status for _ in range(2)] == ["completed"] * 2
        assert len(proxy.requests) == 1
        assert connect(urls).batch([Payment(**ORDER)])[0].status == "completed"
        with closing(connect(urls).events()) as events:
            assert next(events).type == "credited"


def test_a_call_ends_at_once_if_every_url_is_wrong():
    with (
        stub_gateway(lambda _: response(404, "text/html", "")) as proxy,
        pytest.raises(TollgateError, match="HTTP 404"),
    ):
        Client([f"{proxy.url}/a", f"{proxy.url}/b"]).transfer(**ORDER)
    assert len(proxy.requests) == 2


@both_clients
def test_a_stream_that_is_refused_first_withdraws_what_was_pending(connect):
    pending = {"type": "pending", "id": "1:k", "to": 2, "amount": 5}
    refusal = {"type": "error", "code": "unauthenticated", "detail": "", "status": 401}
    with stub_gateway(lambda _: stream(pending, refusal)) as gateway:
        events = connect(gateway.url).events()
        assert [event.type for event in islice(events, 2)] == ["pending", "withdrawn"]
        with pytest.raises(TollgateError, match="unauthenticated"):
            next(events)


@both_clients
def test_a_batch_pays_its_healthy_rows_although_the_other_gateways_are_silent(connect):
    def without_shard_1(request):
        rows = request.json["transfers"]
        return reply({"results": [UNAVAILABLE if it["from"] == 1 else outcome(it) for it in rows]})

    rows = [Payment(key=f"k{n}", payer=2 if n else 1, payee=4, amount=1) for n in range(2001)]
    with stub_gateway(without_shard_1) as first, socket.create_server(("127.0.0.1", 0)) as silent:
        urls = [first.url, f"http://127.0.0.1:{silent.getsockname()[1]}"]
        results = connect(urls, deadline_s=5).batch(rows)
    assert [it.status for it in results] == [503] + ["completed"] * 2000


@both_clients
def test_a_forbidden_row_holds_up_no_row_of_a_later_request(connect):
    def tied(request):
        forbidden = UNAVAILABLE | {"code": "forbidden", "status": 403}
        rows = request.json["transfers"]
        return reply({"results": [forbidden if it["from"] == 1 else outcome(it) for it in rows]})

    rows = [Payment(key=f"k{n}", payer=2, payee=4, amount=1, after=["1:k"]) for n in range(1001)]
    with stub_gateway(tied) as gateway:
        results = connect(gateway.url, deadline_s=5).batch([Payment(**ORDER), *rows])
    assert [it.status for it in results] == [403] + ["completed"] * 1001


@both_clients
@pytest.mark.parametrize("status", [500, 502])
def test_a_stream_outlasts_a_proxys_own_problem(connect, status):
    def proxy(request):
        is_first = len(gateway.requests) == 1
        problem = {"code": "no_upstream", "detail": "", "status": status}
        return reply(problem) if is_first else healthy(request)

    with stub_gateway(proxy) as gateway, closing(connect(gateway.url).events()) as events:
        assert next(events).type == "credited"


@both_clients
def test_a_reader_does_not_settle_a_lost_payment_by_another_under_its_key(connect):
    def answer(request):
        if "ticket" in request.path:
            return reply(UNAVAILABLE | {"code": "forbidden", "status": 403})
        if request.json:
            return reply(outcome(request.json) | {"status": "tentative", "ticket": "t"})
        return reply(outcome({"key": "k", "from": 1, "to": 3, "amount": 1}))

    with stub_gateway(answer) as gateway:
        ledger = connect(gateway.url)
        end = ledger.settle(ledger.transfer(**ORDER, tier="instant"))
    assert (end.status, end.reason, end.payee, end.amount) == ("reverted", "superseded", 2, 5)


@both_clients
def test_a_dead_shards_503_sends_no_call_to_a_silent_gateway(connect):
    def without_reads(request):
        return reply(outcome(request.json) if request.json else UNAVAILABLE)

    with stub_gateway(without_reads) as first, socket.create_server(("127.0.0.1", 0)) as silent:
        ledger = connect([first.url, f"http://127.0.0.1:{silent.getsockname()[1]}"], deadline_s=0)
        with pytest.raises(TollgateError, match="unavailable"):
            ledger.wallet(2)
        assert ledger.transfer(**ORDER).status == "completed"


@both_clients
def test_nor_does_a_refused_stream(connect):
    def without_streams(request):
        return reply(outcome(request.json) if request.json else refusals.pop())

    refusals = [{**UNAVAILABLE, "status": 410, "code": "cursor_expired"}, UNAVAILABLE]
    with stub_gateway(without_streams) as first, socket.create_server(("127.0.0.1", 0)) as silent:
        ledger = connect([first.url, f"http://127.0.0.1:{silent.getsockname()[1]}"], deadline_s=0)
        with pytest.raises(TollgateError, match="cursor_expired"):
            next(ledger.events())
        assert ledger.transfer(**ORDER).status == "completed"


@both_clients
def test_nor_does_a_slow_answer_of_the_hinted_gateway(connect):
    def naming_itself(request):
        time.sleep(1 if len(first.requests) == 2 else 0)
        hint = f"\r\nTollgate-Leader: {first.url.removeprefix('http://')}; shard=0; shards=1\r\n"
        return reply(outcome(request.json)).replace(b"\r\n", hint.encode(), 1)

    with stub_gateway(naming_itself) as first, socket.create_server(("127.0.0.1", 0)) as silent:
        ledger = connect([first.url, f"http://127.0.0.1:{silent.getsockname()[1]}"], deadline_s=10)
        assert [ledger.transfer(**ORDER).status for _ in range(3)] == ["completed"] * 3


@both_clients
def test_a_call_outlasts_two_silent_gateways(connect):
    with stub_gateway(healthy) as last, socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        assert (
            connect([url, f"{url}/too", last.url], deadline_s=30).transfer(**ORDER).status
            == "completed"
        )


@both_clients
def test_a_silent_gateway_leaves_the_next_half_of_the_deadline(connect):
    with socket.create_server(("127.0.0.1", 0)) as silent, stub_gateway(healthy) as second:
        urls = [f"http://127.0.0.1:{silent.getsockname()[1]}", second.url]
        assert connect(urls, deadline_s=4).transfer(**ORDER).status == "completed"
        assert connect(urls, deadline_s=4).batch([Payment(**ORDER)])[0].status == "completed"


def slow(seconds):
    """A healthy gateway that takes this long over each payment, and names itself in a hint."""

    def answer(request):
        time.sleep(seconds if request.json else 0)
        hint = f"\r\nTollgate-Leader: {request.headers['host']}; shard=0; shards=1\r\n"
        return healthy(request).replace(b"\r\n", hint.encode(), 1)

    return answer


def mute(_):
    time.sleep(PATIENCE_S)
    return b""


@both_clients
@pytest.mark.parametrize(
    "second",
    [
        slow(4),
        mute,
        lambda _: response(404, "text/html", ""),
        lambda it: cut_off(it) if "batch" in it.path else reply(UNAVAILABLE),
    ],
    ids=["slow", "silent", "wrong", "cut_off"],
)
def test_a_second_url_takes_no_time_from_a_slow_gateway(connect, second):
    with (
        stub_gateway(slow(4)) as first,
        stub_gateway(second) as other,
        ThreadPoolExecutor() as pool,
    ):
        clients = [connect([first.url, other.url], deadline_s=7) for _ in range(2)]
        batch = pool.submit(clients[0].batch, [Payment(**ORDER)])
        assert clients[1].transfer(**ORDER).status == batch.result()[0].status == "completed"
    assert len(first.requests) == 2


@both_clients
@pytest.mark.parametrize("deadline_s", [0, 30])
def test_nor_does_a_hint(connect, deadline_s):
    with stub_gateway(slow(1)) as first, stub_gateway(mute) as other:
        ledger = connect([first.url, other.url], deadline_s=deadline_s)
        assert [ledger.transfer(**ORDER).status for _ in range(2)] == ["completed"] * 2
    assert len(first.requests) == 2


@both_clients
def test_a_gateway_that_failed_once_is_soon_asked_again_beside_a_silent_one(connect):
    def flaky(request):
        return healthy(request) if len(first.requests) > 1 else response(502, "text/html", "")

    with stub_gateway(flaky) as first, stub_gateway(mute) as other:
        began = time.monotonic()
        assert (
            connect([first.url, other.url], deadline_s=60).transfer(**ORDER).status == "completed"
        )
        assert time.monotonic() - began < 10


@both_clients
def test_a_refusal_is_not_sure_while_another_gateway_has_the_request(connect):
    refusal = UNAVAILABLE | {"code": "forbidden", "status": 403}
    with (
        stub_gateway(mute) as first,
        stub_gateway(lambda _: reply(refusal)) as second,
        pytest.raises(TollgateError, match="forbidden") as error,
    ):
        connect([first.url, second.url], deadline_s=4).transfer(**ORDER)
    assert error.value.may_have_happened


@both_clients
def test_a_row_waits_for_the_funds_that_an_earlier_request_brought(connect):
    def paying(request):
        return reply({"results": [outcome(it) for it in request.json["transfers"]]})

    rows = [
        Payment(key=f"k{n}", payer=1, payee=2, amount=1, wait_for_funds=False) for n in range(1000)
    ]
    rows.append(Payment(key="k", payer=2, payee=4, amount=1000, wait_for_funds=False))
    with stub_gateway(paying) as gateway:
        connect(gateway.url).batch(rows)
    sent = [row for request in gateway.requests for row in request.json["transfers"]]
    assert [row.get("wait_for_funds") for row in sent] == [False] * 1000 + [None]


@both_clients
def test_a_later_request_does_not_spend_what_an_undecided_row_needs(connect):
    """Bug 674. The shop's order and its refund are put off once."""

    def paying(request):
        is_down = len(gateway.requests) == 1
        rows = request.json["transfers"]
        return reply(
            {"results": [UNAVAILABLE if is_down and it["from"] < 3 else outcome(it) for it in rows]}
        )

    pairs = [(1, 2), (2, 1), *[(3, 4)] * 998, (1, 4)]
    rows = [Payment(key=f"k{n}", payer=a, payee=b, amount=1) for n, (a, b) in enumerate(pairs)]
    with stub_gateway(paying) as gateway:
        assert {it.status for it in connect(gateway.url).batch(rows)} == {"completed"}
    assert [it["key"] for it in gateway.requests[1].json["transfers"]] == ["k0", "k1", "k1000"]
