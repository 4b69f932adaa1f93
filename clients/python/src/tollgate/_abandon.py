"""Giving up a request of an `httpx.AsyncClient` without losing its connection.

A task that is cancelled between two steps of an exchange keeps its place in httpcore's pool for
ever. So each request has a task of its own, which is ended only within a step.
"""

from __future__ import annotations

import asyncio

import httpx

_STEPS = (
    "connect_tcp.started",
    "send_request_headers.started",
    "send_request_body.started",
    "receive_response_headers.started",
    "receive_response_body.started",
)


class CarefulSender:
    def __init__(self) -> None:
        # A transport that tells of no steps has no such pool.
        self._has_steps = False
        self._tasks: set[asyncio.Task[httpx.Response]] = set()

    async def send(
        self, client: httpx.AsyncClient, request: httpx.Request, *, stream: bool
    ) -> httpx.Response:
        """As `client.send`, but it may be cancelled at any time."""
        is_abandoned = is_in_step = False

        async def trace(event: str, _: object) -> None:
            nonlocal is_in_step
            self._has_steps, is_in_step = True, event.endswith(_STEPS)
            if is_in_step and is_abandoned:
                raise asyncio.CancelledError

        def close_unwanted(task: asyncio.Task[httpx.Response]) -> None:
            if not task.cancelled() and not task.exception() and not task.result().is_closed:
                self._keep(asyncio.create_task(_closed(task.result())))

        request.extensions["trace"] = trace
        task = self._keep(asyncio.create_task(client.send(request, stream=stream)))
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            is_abandoned = True
            task.add_done_callback(close_unwanted)
            if is_in_step or not self._has_steps:
                task.cancel()
            raise
        return task.result()

    def _keep(self, task: asyncio.Task[httpx.Response]) -> asyncio.Task[httpx.Response]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _closed(response: httpx.Response) -> httpx.Response:
    await response.aclose()
    return response
