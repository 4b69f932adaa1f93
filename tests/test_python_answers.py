"""Each call of the Python client gets its own answer, and each event comes once."""

import json
import multiprocessing
import pickle
import signal
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import islice

import httpx
import pytest
from conftest import PATIENCE_S
from python_stubs import ORDER, both_clients, outcome, reply, run_forked, stub_gateway

from tollgate import Client, Payment, TollgateError


@pytest.mark.parametrize("transport", [None, httpx.HTTPTransport()])
def test_a_forked_child_uses_none_of_its_parents_connections(transport):
    with stub_gateway(lambda request: reply(outcome(request.json))) as gateway:
        ledger = Client(gateway.url, transport=transport)
        ledger.transfer(**ORDER)
        run_forked(lambda: (ledger.transfer(**ORDER), ledger.close()))
        ledger.transfer(**ORDER)
    before, child, after = (request.port for request in gateway.requests)
    assert before == after != child


def test_a_stream_that_began_before_a_fork_goes_on_whole_in_both_processes(dev):
    ledger, wallet = dev.client(), dev.wallet(0)
    events, keys = ledger.events(wallet=wallet), ["a", "b", "c"]
    assert next(events).type == "cursor"

    def hear(count):
        return list(islice((event.json["key"] for event in events if event.id), count))

    def child():
        assert hear(3) == keys

    for key in keys:
        ledger.issue(key=key, to=wallet, amount=1)
    run_forked(child)
    ledger.issue(key="last", to=wallet, amount=1)
    assert hear(1) == ["a"] and hear(3) == ["b", "c", "last"]


def test_an_interrupted_call_leaves_its_answer_to_no_other():
    interrupted = threading.Event()

    def answer(request):
        if request.json["key"] == "first":
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            interrupted.wait(PATIENCE_S)
        return reply(outcome(request.json))

    usual = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with stub_gateway(answer) as gateway, Client(gateway.url) as ledger:
        with pytest.raises(KeyboardInterrupt):
            ledger.transfer(**ORDER | {"key": "first"})
        signal.signal(signal.SIGUSR1, usual)
        interrupted.set()
        assert ledger.transfer(**ORDER | {"key": "second"}).key == "second"
    first, second = gateway.requests
    assert first.port != second.port


def test_threads_that_share_a_client_get_their_own_answers(dev):
    ledger, rich, broke, shop = dev.client(), dev.wallet(0, 200), dev.wallet(0), dev.wallet(1)

    def pay(number):
        payer, status = [(rich, "completed"), (broke, "rejected")][number % 2]
        paid = ledger.transfer(key=f"k{number}", payer=payer, payee=shop, amount=1)
        assert (paid.id, paid.status) == (f"{payer}:k{number}", status)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(pay, range(400)))
    assert ledger.wallet(shop).final == 200


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_clients_results_and_errors_pass_between_processes(dev, method):
    ledger, alice, bob = dev.client(), dev.wallet(0, 10), dev.wallet(1)
    order = {"key": "k", "payer": alice, "payee": bob}
    with ProcessPoolExecutor(2, multiprocessing.get_context(method)) as pool:
        assert pool.submit(ledger.transfer, **order, amount=1).result().status == "completed"
        assert pool.submit(ledger.wallet, bob).result() == ledger.wallet(bob)
        raised = pool.submit(ledger.transfer, **order, amount=2).exception()
        (returned,) = pool.submit(ledger.batch, [Payment(**order, amount=2)]).result()
    for error in (raised, returned):
        assert (error.code, error.status, error.may_have_happened) == ("conflict", 409, False)
    event = next(ledger.history(bob))
    assert pickle.loads(pickle.dumps(event)) == event


PAID = outcome({"key": "k", "from": 1, "to": 2, "amount": 5})
CONFLICT = {"status": 409, "code": "conflict", "detail": "", "effect": "none", "id": "1:other"}
WALLET = {"id": 9, "final": 1, "reserved": 0, "pending": 0, "depends_on": [], "closed": False}
WALLET |= {"held": 0, "frozen": False}


@pytest.mark.parametrize(
    "call, answer",
    [
        *[
            (lambda ledger: ledger.transfer(**ORDER), answer)
            for answer in [
                CONFLICT,
                WALLET,
                *(PAID | {n: "7"} for n in ["key", "from", "to", "amount"]),
            ]
        ],
        (lambda ledger: ledger.issue(key="k", to=2, amount=5), PAID),
        (lambda ledger: ledger.redeem(key="k", payer=1, amount=5), PAID),
        (lambda ledger: ledger.cancel(**ORDER | {"key": "other"}), PAID),
        (lambda ledger: ledger.lookup("1:other"), PAID),
        (lambda ledger: ledger.wallet(1), WALLET),
    ],
)
def test_an_answer_for_another_request_is_never_taken(call, answer):
    with stub_gateway(lambda _: reply(answer)) as gateway:
        with pytest.raises(TollgateError, match="unreachable") as failure:
            call(Client(gateway.url, deadline_s=0.3))
    assert failure.value.may_have_happened


@pytest.mark.parametrize("rows", [slice(None, None, -1), slice(1)])
def test_a_batch_whose_results_are_not_its_rows_is_sent_again(rows):
    def answer(request):
        results = [outcome(row) for row in request.json["transfers"]]
        return reply({"results": results[rows] if len(gateway.requests) == 1 else results})

    with stub_gateway(answer) as gateway:
        results = Client(gateway.url).batch([Payment(**ORDER | {"key": key}) for key in "ab"])
    assert [result.key for result in results] == ["a", "b"]


def message(number):
    data = {"type": "credited", "id": f"1:k{number}", "reason": "a\u2028b"}
    return f"id: c{number}\nevent: credited\ndata: {json.dumps(data, ensure_ascii=False)}\n\n"


@both_clients
@pytest.mark.parametrize(
    "rewrite",
    [
        lambda text: text + ": still here\n\n",
        lambda text: text.replace("\nevent", "\n: still here\nevent"),
        lambda text: "\n\nretry: 5\n\nevent: ping\n\n" + text,
        lambda text: text.replace("\n", "\r\n"),
        lambda text: text.replace("\n", "\r"),
        lambda text: text.replace(": ", ":"),
        lambda text: text.replace(", ", ",\ndata: "),
        lambda text: text.replace("id: c0", "\ufeffid: c0"),
    ],
)
def test_events_are_read_by_the_specification(connect, rewrite):
    def answer(request):
        # The first stream ends within a message, which must therefore be dropped.
        first = rewrite(message(0)) + rewrite(message(1)) + message(9)[:-1]
        text = message(2) if "cursor=c1" in request.path else first
        yield b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n"
        yield from (bytes([byte]) for byte in text.encode())

    with stub_gateway(answer) as gateway:
        events = list(islice(connect(gateway.url).events(), 3))
    heard = [(event.id, event.cursor, event.reason) for event in events]
    assert heard == [(f"1:k{number}", f"c{number}", "a\u2028b") for number in range(3)]
