"""Running several tries of one request side by side, within the call that makes them."""

from __future__ import annotations

import asyncio
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator
from socket import socket
from time import monotonic
from typing import Any, Generic, Protocol, TypeVar

T = TypeVar("T")

# How long one try may block before the next has its turn. It grows as the race goes on.
_SLICE_MIN_S, _SLICE_MAX_S = 0.005, 0.1


class Race(Protocol[T]):
    def add(self, entrant: Coroutine[Any, Any, T]) -> None: ...

    async def first(self, until: float) -> T | None:
        """What the first entrant to end returns or raises. None at `until`, and they go on."""

    def close(self) -> None:
        """Abandons the others."""


class BlockingRace(Generic[T]):
    """Its entrants wait through a `BlockingWaiter`, and take turns in the caller's thread."""

    def __init__(self) -> None:
        self._entrants: deque[Coroutine[Any, Any, T]] = deque()
        self._unstarted: Coroutine[Any, Any, T] | None = None

    def add(self, entrant: Coroutine[Any, Any, T]) -> None:
        self._entrants.append(entrant)
        self._unstarted = entrant

    async def first(self, until: float) -> T | None:
        return await self._run(until)

    def close(self) -> None:
        for entrant in self._entrants:
            entrant.close()

    @types.coroutine
    def _run(self, until: float) -> Generator[socket | None, bool | None, T | None]:
        entrants, began, awaited = self._entrants, monotonic(), None
        try:
            if self._unstarted:
                entrant, self._unstarted = self._unstarted, None
                awaited = entrant.send(None)
            while (now := monotonic()) < until:
                if len(entrants) == 1:
                    awaited = entrants[0].send((yield awaited) or until)
                    continue
                yield None
                slice_s = min(_SLICE_MAX_S, max(_SLICE_MIN_S, (now - began) / 10))
                entrants.rotate()
                entrants[0].send(min(until, now + slice_s))
        except StopIteration as stop:
            result: T = stop.value
            return result
        return None


class LoopRace(Generic[T]):
    """Each entrant is a task. `wait` awaits a future, or raises `TimeoutError` at a time."""

    def __init__(self, wait: Callable[[asyncio.Future[Any], float], Coroutine[Any, Any, Any]]):
        self._wait = wait
        self._loop = asyncio.get_running_loop()
        self._tasks: list[asyncio.Task[T]] = []
        self._ended: asyncio.Future[None] = self._loop.create_future()

    def add(self, entrant: Coroutine[Any, Any, T]) -> None:
        self._tasks.append(self._loop.create_task(entrant))
        self._tasks[-1].add_done_callback(self._note_end)

    async def first(self, until: float) -> T | None:
        try:
            await self._wait(self._ended, until)
        except TimeoutError:
            self._ended = self._loop.create_future()
        return next((task.result() for task in self._tasks if task.done()), None)

    def close(self) -> None:
        for task in () if self._loop.is_closed() else self._tasks:
            task.cancel()

    def _note_end(self, task: asyncio.Task[T]) -> None:
        # Reading a loser's error keeps asyncio from logging it.
        _ = task.cancelled() or task.exception()
        if not self._ended.done():
            self._ended.set_result(None)
