"""Many calls at once, from tasks and from threads."""

import asyncio
import contextvars
import gc
import pickle
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf

import httpx
import pytest
from conftest import PATIENCE_S
from python_stubs import ORDER, outcome, reply, run_forked, stub_gateway

from tollgate import (
    AsyncClient,
    Client,
    Payment,
    TollgateError,
    _client,
    _combiner,
    _direct,
    _sender,
    _threads,
)


@pytest.fixture
def gateway():
    """It answers at once, except that a key which begins with `slow` waits for `release`."""
    release = threading.Event()

    def answer(request):
        if request.json["key"].startswith("slow"):
            release.wait(PATIENCE_S)
        return reply(outcome(request.json))

    with stub_gateway(answer) as stub:
        stub.release = release.set
        yield stub
        release.set()


@pytest.fixture
def combining(monkeypatch):
    """Has threads' calls combined, however slow the machine is."""
    # An earlier test's combiner may be resting, or about to end, and would then hand a call back.
    _client._combiner_of.cache_clear()
    for name, value in {"_CALLS_MIN": 1, "_RECENT_S": inf, "_REST_S": 0, "_IDLE_S": 0.01}.items():
        monkeypatch.setattr(_combiner, name, value)


def pay(ledger, key):
    return ledger.transfer(**ORDER | {"key": key})


def test_the_async_client_makes_every_call(dev):
    alice, bob, spare = dev.wallet(0), dev.wallet(1), 77

    async def run():
        async with AsyncClient(dev.url, deadline_s=PATIENCE_S) as ledger:
            events = ledger.events(wallet=bob)
            assert (await anext(events)).type == "cursor"
            await ledger.open_wallets([spare])
            await ledger.close_wallet(spare)
            assert (await ledger.wallet(spare)).closed
            await ledger.issue(key="in", to=alice, amount=10)
            order = {"payer": alice, "payee": bob, "amount": 3}
            paid = await ledger.transfer(key="a", tier="instant", **order)
            assert (await ledger.settle(paid)).status == "completed"
            assert (await ledger.batch([Payment(key="b", **order)]))[0].status == "completed"
            assert (await ledger.cancel(key="c", **order)).reason == "cancelled"
            assert (await ledger.lookup(f"{alice}:c")).status == "rejected"
            assert (await ledger.redeem(key="out", payer=bob, amount=6)).status == "completed"
            assert [event.json["key"] async for event in ledger.history(bob)] == ["out", "b", "a"]
            credits = (event.json["key"] async for event in events if event.type == "credited")
            assert [await anext(credits), await anext(credits)] == ["a", "b"]
        with pytest.raises(RuntimeError, match="closed"):
            await ledger.wallet(bob)

    asyncio.run(run())


def test_a_thousand_tasks_each_get_their_own_answer_or_error(dev):
    rich, broke, shop = dev.wallet(0, 1_000), dev.wallet(0), dev.wallet(1)
    kinds = [(rich, 1, "completed"), (rich, 0, "invalid_input")] * 2 + [(broke, 1, "rejected")]
    ledger = AsyncClient(dev.url, deadline_s=PATIENCE_S)

    async def call(number):
        payer, amount, word = kinds[number % 5]
        try:
            paid = await ledger.transfer(key=f"k{number}", payer=payer, payee=shop, amount=amount)
            assert (paid.id, paid.status) == (f"{payer}:k{number}", word)
        except TollgateError as error:
            assert error.code == word

    async def run():
        await asyncio.gather(*map(call, range(1_000)))

    asyncio.run(run())
    assert dev.client().wallet(shop).final == 400


def test_slow_tasks_hold_up_no_other(gateway):
    async def run():
        ledger = AsyncClient(gateway.url)
        slow = [asyncio.create_task(pay(ledger, f"slow{number}")) for number in range(300)]
        assert (
            await asyncio.wait_for(asyncio.create_task(pay(ledger, "quick")), 10)
        ).key == "quick"
        gateway.release()
        assert [(await task).key for task in slow] == [f"slow{number}" for number in range(300)]

    asyncio.run(run())


def test_slow_threads_hold_up_no_other(gateway):
    ledger, end = Client(gateway.url), time.monotonic() + 10
    with ThreadPoolExecutor(150) as pool:
        slow = [pool.submit(pay, ledger, f"slow{number}") for number in range(150)]
        assert pay(ledger, "quick").key == "quick" and time.monotonic() < end
        gateway.release()
    assert [call.result().key for call in slow] == [f"slow{number}" for number in range(150)]


@pytest.mark.parametrize("stall_s", [inf, 0])
def test_combined_calls_get_their_own_answer_or_error(dev, combining, monkeypatch, stall_s):
    monkeypatch.setattr(_combiner, "_STALL_S", stall_s)
    ledger, alice, bob, runners = dev.client(), dev.wallet(0, 1_000), dev.wallet(1), set()

    def note_runner(*args, read=_sender._read):
        runners.add(threading.current_thread().name)
        return read(*args)

    monkeypatch.setattr(_sender, "_read", note_runner)

    def call(number):
        order = {"key": f"k{number}", "payer": alice, "payee": bob}
        assert ledger.transfer(**order, amount=1).id == f"{alice}:k{number}"
        with pytest.raises(TollgateError, match="conflict") as refused:
            ledger.transfer(**order, amount=2)
        assert refused.value.problem["id"] == f"{alice}:k{number}"

    def call_all(numbers):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(call, numbers))

    call_all(range(300))
    run_forked(lambda: call_all(range(300, 400)))
    assert ledger.wallet(bob).final == 400 and "tollgate-combiner" in runners


def in_thread(work):
    """What `work` gives on a thread that cannot keep a failed test from ending."""
    return _threads.start_thread(work).result(timeout=20)


def test_a_combined_call_reads_its_arguments_on_its_callers_thread(dev, combining):
    ledger, alice, bob, own = dev.client(), dev.wallet(0, 100), dev.wallet(1), threading.local()

    def order():
        own.share = 7
        legs = ((bob, getattr(own, "share", 1)) for _ in range(2))
        return ledger.transfer(key="legs", payer=alice, legs=legs).amount

    def sweep():
        rest = {"key": "rest", "payee": bob}
        return ledger.group(
            Payment(payer=it, amount=ledger.wallet(it).final, **rest) for it in [alice]
        )

    assert in_thread(order) == 14
    assert [it.amount for it in in_thread(sweep)] == [86]


def test_a_combined_call_gives_its_callers_context_to_a_transport(combining):
    tenant, seen = contextvars.ContextVar("tenant", default=None), []

    def answer(request):
        seen.append(tenant.get())
        return httpx.Response(200, json={"healthy": True})

    def ask():
        tenant.set("shop")
        Client("http://127.0.0.1:1", transport=httpx.MockTransport(answer)).status()

    in_thread(ask)
    assert seen == ["shop"]


def test_a_call_by_the_combiner_itself_does_not_wait_for_it(gateway, combining, monkeypatch):
    """A finalizer may make one, since it runs on whichever thread collects the garbage."""
    ledger, inner, encode = Client(gateway.url), [], _direct.DirectRoute._encode
    pay(ledger, "connect")

    def interrupted(*args):
        monkeypatch.setattr(_direct.DirectRoute, "_encode", encode)
        monkeypatch.setattr(_combiner, "_IDLE_S", 0.01)
        inner.append((threading.current_thread().name, pay(ledger, "inner").key))
        return encode(*args)

    # A combiner that idles out before it is given the call hands it back untouched.
    monkeypatch.setattr(_combiner, "_IDLE_S", PATIENCE_S)
    monkeypatch.setattr(_direct.DirectRoute, "_encode", interrupted)
    assert in_thread(lambda: pay(ledger, "outer").key) == "outer"
    assert inner == [("tollgate-combiner", "inner")]


def test_a_slow_combined_call_holds_up_no_other_and_ends_at_its_deadline(gateway, combining):
    ledger, hasty = Client(gateway.url), Client(gateway.url, deadline_s=2)
    pay(ledger, "connect"), pay(hasty, "connect")
    with ThreadPoolExecutor(8) as pool:
        slow, late = pool.submit(pay, ledger, "slow"), pool.submit(pay, hasty, "slow")
        keys = [f"k{number}" for number in range(100)]
        assert list(pool.map(lambda key: pay(ledger, key).key, keys, timeout=10)) == keys
        assert late.exception(timeout=10).may_have_happened and not slow.done()
        gateway.release()
    assert slow.result().key == "slow"


def test_tasks_for_a_dead_shard_hold_up_no_other(dev):
    stuck, alice, bob = dev.wallet(0, 300), dev.wallet(1, 100), dev.wallet(2)

    async def run():
        ledger = AsyncClient(dev.url, deadline_s=PATIENCE_S)

        def start(payer, count):
            order = {"payer": payer, "payee": bob, "amount": 1}
            return asyncio.gather(*(ledger.transfer(key=f"k{n}", **order) for n in range(count)))

        dev.fault("lose-majority", 0)
        waiting = start(stuck, 300)
        assert {paid.status for paid in await start(alice, 100)} == {"completed"}
        assert not waiting.done()
        dev.fault("heal", 0)
        assert {paid.status for paid in await waiting} == {"completed"}

    asyncio.run(run())
    assert dev.client().wallet(bob).final == 400


def test_tasks_that_wait_for_a_turn_end_at_their_deadline_and_lose_no_turn(gateway, monkeypatch):
    # With 8 files, there are 4 turns.
    monkeypatch.setattr("os.sysconf", lambda _: 8)

    async def run():
        ledger = AsyncClient(gateway.url, deadline_s=1)
        for _ in range(2):
            calls = [asyncio.create_task(pay(ledger, f"slow{number}")) for number in range(50)]
            before = len(gateway.requests)
            await asyncio.sleep(0.7)
            assert len(gateway.requests) - before <= 4 or any(call.done() for call in calls)
            for call in calls[::2]:
                call.cancel()
            await asyncio.wait(calls, timeout=10)
            errors = {f"slow{n}": calls[n].exception() for n in range(1, 50, 2)}
            assert {error.code for error in errors.values()} == {"unreachable"}
            sent = errors.keys() & {request.json["key"] for request in gateway.requests[before:]}
            assert sent and all(errors[key].may_have_happened for key in sent)
            await asyncio.sleep(0.5)

    asyncio.run(run())


def test_a_cancelled_call_leaves_its_answer_to_no_other(gateway):
    async def run():
        ledger = AsyncClient(gateway.url, deadline_s=0)
        call = asyncio.create_task(pay(ledger, "slow"))
        while not gateway.requests:
            await asyncio.sleep(0.01)
        call.cancel()
        with pytest.raises(asyncio.CancelledError):
            await call
        gateway.release()
        assert (await pay(ledger, "next")).key == "next"

    asyncio.run(run())


def test_an_interrupt_at_any_moment_is_raised_and_spoils_no_later_call(dev):
    ledger, wallets = dev.client(deadline_s=0), [dev.wallet(0), dev.wallet(1)]

    def child():
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        gc.disable()
        for _ in range(1_000):
            assert ledger.wallet(wallets[0]).id == wallets[0]
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.002))
                for _ in range(1_000):
                    ledger.wallet(wallets[1])

    run_forked(child)


def test_an_async_client_serves_several_loops_and_processes(gateway):
    ledger = AsyncClient(gateway.url, deadline_s=0)

    async def run():
        await pay(ledger, "before")
        run_forked(lambda: asyncio.run(pay(ledger, "child")))
        await asyncio.to_thread(asyncio.run, pay(ledger, "thread"))
        await pay(pickle.loads(pickle.dumps(ledger)), "copy")
        await pay(ledger, "after")

    asyncio.run(run())
    before, *others, after = (request.port for request in gateway.requests)
    assert before == after and before not in others
    assert asyncio.run(pay(ledger, "later")).key == "later"


def test_a_client_that_is_dropped_unclosed_leaves_its_loop_in_order(gateway):
    async def run():
        for key in "abc":
            assert (await pay(AsyncClient(gateway.url, deadline_s=0), key)).key == key
            gc.collect()

    asyncio.run(run())
