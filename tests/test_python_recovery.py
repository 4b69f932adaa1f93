"""Calls that have ended leave nothing behind in the pool of httpx."""

import asyncio
import threading

import httpx
from python_stubs import ORDER, outcome, reply, stub_gateway

from tollgate import AsyncClient


def test_a_call_that_ends_just_as_it_is_given_a_connection_frees_it():
    resumed = threading.Event()

    def answer(request):
        resumed.wait()
        return reply(outcome(request.json))

    async def story(ledger, gateway):
        for steps in range(20):
            seen = len(gateway.requests)
            sent, queued = (asyncio.ensure_future(ledger.cancel(**ORDER)) for _ in range(2))
            while len(gateway.requests) == seen:
                if sent.done():
                    await asyncio.gather(sent, queued)
                await asyncio.sleep(0.01)
            sent.cancel()
            for _ in range(steps):
                await asyncio.sleep(0)
            queued.cancel()
            await asyncio.wait([sent, queued])
        resumed.set()
        return (await ledger.transfer(**ORDER)).status

    with stub_gateway(answer) as gateway:
        transport = httpx.AsyncHTTPTransport(limits=httpx.Limits(max_connections=1))
        ledger = AsyncClient(gateway.url, transport=transport, deadline_s=10)
        try:
            assert asyncio.run(story(ledger, gateway)) == "completed"
        finally:
            resumed.set()
