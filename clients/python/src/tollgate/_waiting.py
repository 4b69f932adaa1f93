"""Waiting, which is all that differs between the two clients.

Everything else is written once, as coroutines that wait through a `Waiter`. The blocking waiter
does its own waiting, so `finish` runs a coroutine to its end with no event loop.

Every `end` is a time of `time.monotonic`. A wait that reaches it raises `TimeoutError`.
"""

from __future__ import annotations

import os
import select
import ssl
import time
import types
from collections.abc import Callable, Collection, Coroutine, Generator
from concurrent import futures
from contextlib import suppress
from functools import partial
from socket import socket
from typing import Any, Protocol, TypeVar
from weakref import WeakKeyDictionary

from ._race import BlockingRace, Race
from ._threads import start_thread

T = TypeVar("T")

WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# More than a TLS record holds, so that nothing stays unread where no poll would see it.
READ_BYTES = 65_536

Belongings = WeakKeyDictionary[object, Any]
_BY_PROCESS: dict[int, Belongings] = {}


class Waiter(Protocol):
    """It has an owner, which is a process or an event loop. No two may use one connection."""

    @staticmethod
    def belongings() -> Belongings:
        """What the calling owner keeps for each object, for as long as both of them last."""

    def is_abandoned(self) -> bool:
        """Whether its owner can make no further call in this process."""

    async def enter(self, end: float) -> None:
        """Waits until another request may be in flight. `leave` must follow."""

    def leave(self) -> None: ...

    async def sleep(self, seconds: float) -> None: ...

    async def ready(self, sockets: Collection[socket], end: float, *, to_write: bool) -> socket:
        """The first of the sockets that can be read, or written."""

    async def receive(self, sock: socket, end: float) -> bytes:
        """The next bytes that arrive, or none if the peer has closed."""

    async def in_thread(self, work: Callable[[], T], end: float) -> T:
        """The result of work that blocks and cannot be cut off. At `end` it is left running."""

    def race(self) -> Race[Any]:
        """A new race, for coroutines that wait through this waiter."""

    def close(self, sock: socket) -> None:
        """Any thread may call this, and so may a finalizer."""


class BlockingWaiter:
    # Asked at each call, because a server that forks in C need not run Python's fork hooks.
    @staticmethod
    def belongings() -> Belongings:
        if (pid := os.getpid()) not in _BY_PROCESS:
            _BY_PROCESS.setdefault(pid, WeakKeyDictionary())
        return _BY_PROCESS[pid]

    def __init__(self) -> None:
        self._pid = os.getpid()

    def is_abandoned(self) -> bool:
        return self._pid != os.getpid()

    async def enter(self, end: float) -> None:
        """The caller's threads are the only limit. From here on `_combiner` may run the call."""
        await _give_way()

    def leave(self) -> None:
        pass

    async def sleep(self, seconds: float) -> None:
        with suppress(TimeoutError):
            await _block(_sleep_until, time.monotonic() + seconds)

    async def ready(self, sockets: Collection[socket], end: float, *, to_write: bool) -> socket:
        event = select.POLLOUT if to_write else select.POLLIN
        descriptor = await _block(partial(_poll, sockets, event), end)
        return next(sock for sock in sockets if sock.fileno() == descriptor)

    async def receive(self, sock: socket, end: float) -> bytes:
        while True:
            await _block(partial(_poll, (sock,), select.POLLIN), end, sock)
            try:
                return sock.recv(READ_BYTES)
            except WOULD_BLOCK:
                pass

    async def in_thread(self, work: Callable[[], T], end: float) -> T:
        # The work may be the caller's own transport, which must get the caller's context.
        await _give_way()
        result = start_thread(work)
        await _block(partial(_await_future, result), end)
        return result.result()

    def race(self) -> Race[Any]:
        return BlockingRace()

    def close(self, sock: socket) -> None:
        sock.close()


def finish(call: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that waits only through a `BlockingWaiter`."""
    try:
        while True:
            call.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result


@types.coroutine
def _give_way() -> Generator[None, object, None]:
    """Lets the call change threads. If the combiner has it, it goes back to its caller."""
    yield


@types.coroutine
def _block(
    wait: Callable[[float], T], end: float, to_read: socket | None = None
) -> Generator[socket | None, bool | float | None, T | None]:
    """Calls `wait(end)`, but first asks whoever runs the coroutine.

    `_combiner` answers True if it has waited for the socket instead. A race answers with the time
    at which to ask again.
    """
    while (answer := (yield to_read)) is not True:
        if not answer or answer >= end:
            return wait(end)
        with suppress(TimeoutError):
            return wait(answer)
    return None


def _sleep_until(end: float) -> None:
    time.sleep(max(0.0, end - time.monotonic()))
    raise TimeoutError


def _await_future(result: futures.Future[Any], end: float) -> None:
    if not futures.wait([result], end - time.monotonic()).done:
        raise TimeoutError


def _poll(sockets: Collection[socket], event: int, end: float) -> int:
    poll = select.poll()
    for sock in sockets:
        poll.register(sock, event)
    left_s = end - time.monotonic()
    if left_s <= 0 or not (events := poll.poll(1000 * left_s)):
        raise TimeoutError
    return events[0][0]
