"""Each process and each event loop has connections of its own, on every route."""

import asyncio
import gc
import threading
import weakref

import httpx
import pytest
from python_stubs import ORDER, outcome, reply, run_forked, stub_gateway

from tollgate import AsyncClient, Client


class Wrapper(httpx.BaseTransport):
    def __init__(self, inner):
        self.inner = inner

    def handle_request(self, request):
        return self.inner.handle_request(request)


@pytest.fixture
def gateway():
    with stub_gateway(lambda request: reply(outcome(request.json))) as gateway:
        yield gateway


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_child_that_was_forked_while_the_pool_was_locked_can_pay(gateway, is_wrapped):
    with httpx.HTTPTransport() as transport:
        lock = transport._pool._optional_thread_lock
        ledger = Client(gateway.url, transport=Wrapper(transport) if is_wrapped else transport)
        ledger.transfer(**ORDER)
        with lock:
            run_forked(lambda: ledger.transfer(**ORDER))
        ledger.transfer(**ORDER)
    before, child, after = (request.port for request in gateway.requests)
    assert before == after != child


# Python grumbles as it closes a dropped loop.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("route", ["direct", "httpx", "transport"])
def test_a_loop_that_is_dropped_unclosed_is_freed(gateway, route):
    url = gateway.url.replace("//", "//user:password@") if route == "httpx" else gateway.url
    transport = httpx.AsyncHTTPTransport() if route == "transport" else None
    ledger, loops = AsyncClient(url, transport=transport, deadline_s=0), weakref.WeakSet()
    for _ in range(3):
        loop = asyncio.new_event_loop()
        loops.add(loop)
        assert loop.run_until_complete(ledger.transfer(**ORDER)).status == "completed"
    del loop
    gc.collect()
    assert not loops


def test_a_transport_outlasts_a_loop_that_is_closed(gateway):
    ledger = AsyncClient(gateway.url, transport=httpx.AsyncHTTPTransport(), deadline_s=0)
    for _ in range(3):
        assert asyncio.run(ledger.transfer(**ORDER)).status == "completed"


def test_calls_do_not_keep_starting_and_ending_threads():
    """Each start and end takes a lock of OpenSSL's, which a fork would copy while it is held."""
    threads = set()

    class Noting(Wrapper):
        def handle_request(self, request):
            threads.add(threading.current_thread())
            return super().handle_request(request)

    with stub_gateway(lambda request: reply(outcome(request.json))) as gateway:
        ledger = Client(gateway.url, transport=Noting(httpx.HTTPTransport()))
        for _ in range(20):
            ledger.transfer(**ORDER)
    # An earlier test's abandoned request may end meanwhile, and offer its thread.
    assert len(threads) < 5
