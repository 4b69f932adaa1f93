"""Waiting in an asyncio event loop.

Each request in flight has a connection to itself, so a hundred thousand tasks must take turns.
Only a few requests are needed to keep the loop busy, unless they are slow. So each slow one makes
room for two more, and calls that wait for a dead shard do not keep others from their turn.
"""

from __future__ import annotations

import asyncio
import os
from collections import deque
from collections.abc import Callable, Collection
from functools import partial
from math import ceil, inf
from socket import socket
from time import monotonic
from typing import Any
from weakref import WeakKeyDictionary

from ._race import LoopRace, Race
from ._threads import start_thread
from ._waiting import READ_BYTES, WOULD_BLOCK, Belongings, T

_IN_FLIGHT_USUAL = 128
_IN_FLIGHT_MAX = 4_096
_CHECK_S = 0.025
# A wait for an answer is slow if it spans two checks. A step in connecting has this much longer,
# because handshakes slow each other down, and more of them would be no remedy.
_CONNECTING_S = 0.25
# Waits that end within one such step share a timer, since the loop's timers are costly.
_TIMER_STEP_S = 0.01


class LoopWaiter:
    @staticmethod
    def belongings() -> Belongings:
        # Connections refer to their loop, so from anywhere else they would keep it alive.
        attributes: dict[str, Belongings] = vars(asyncio.get_running_loop())
        if "_tollgate" not in attributes:
            attributes["_tollgate"] = WeakKeyDictionary()
        return attributes["_tollgate"]

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._pid = os.getpid()
        self._turns = _Turns(self._loop)
        # A socket stays registered between its answers, which saves two system calls for each.
        self._receiving: dict[socket, asyncio.Future[bytes]] = {}
        self._timers: dict[int, tuple[asyncio.TimerHandle, set[asyncio.Future[Any]]]] = {}

    def is_abandoned(self) -> bool:
        return self._pid != os.getpid() or self._loop.is_closed()

    async def enter(self, end: float) -> None:
        if (turn := self._turns.take()) is None:
            return
        try:
            await self._until(turn, end, inf)
        except BaseException:
            if not turn.cancel() and not turn.cancelled() and not turn.exception():
                self.leave()
            raise

    def leave(self) -> None:
        self._turns.give_back()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def ready(self, sockets: Collection[socket], end: float, *, to_write: bool) -> socket:
        loop = self._loop
        first: asyncio.Future[socket] = loop.create_future()

        def report(sock: socket) -> None:
            if not first.done():
                first.set_result(sock)

        for sock in sockets:
            (loop.add_writer if to_write else loop.add_reader)(sock.fileno(), report, sock)
        try:
            return await self._until(first, end, _CONNECTING_S)
        finally:
            for sock in () if self.is_abandoned() else sockets:
                (loop.remove_writer if to_write else loop.remove_reader)(sock.fileno())

    async def receive(self, sock: socket, end: float) -> bytes:
        if sock not in self._receiving:
            self._loop.add_reader(sock.fileno(), self._read, sock)
        data: asyncio.Future[bytes] = self._loop.create_future()
        self._receiving[sock] = data
        return await self._until(data, end)

    async def in_thread(self, work: Callable[[], T], end: float) -> T:
        return await self._until(asyncio.wrap_future(start_thread(work)), end)

    def race(self) -> Race[Any]:
        return LoopRace(partial(self._until, grace_s=inf))

    def close(self, sock: socket) -> None:
        # A forked child shares the loop's registrations with its parent, and must leave them.
        if sock in self._receiving and not self.is_abandoned():
            self._loop.call_soon_threadsafe(self._unregister_and_close, sock)
        else:
            sock.close()

    def _unregister_and_close(self, sock: socket) -> None:
        self._unregister(sock)
        sock.close()

    def _unregister(self, sock: socket) -> None:
        if self._receiving.pop(sock, None) is not None:
            self._loop.remove_reader(sock.fileno())

    def _read(self, sock: socket) -> None:
        data = self._receiving[sock]
        if data.done():
            # Nobody asked for this. It stays in the socket, where the next user finds it.
            self._unregister(sock)
            return
        try:
            data.set_result(sock.recv(READ_BYTES))
        except WOULD_BLOCK:
            pass
        except OSError as error:
            data.set_exception(error)

    async def _until(self, result: asyncio.Future[T], end: float, grace_s: float = 0.0) -> T:
        now = monotonic()
        if end <= now:
            _time_out([result])
        step = ceil(end / _TIMER_STEP_S)
        if step not in self._timers:
            ending: set[asyncio.Future[Any]] = set()
            timer = self._loop.call_later(step * _TIMER_STEP_S - now, _time_out, ending)
            self._timers[step] = timer, ending
        timer, ending = self._timers[step]
        ending.add(result)
        if grace_s < inf:
            self._turns.waits[result] = now + grace_s
        try:
            return await result
        finally:
            ending.discard(result)
            self._turns.waits.pop(result, None)
            if not ending:
                timer.cancel()
                del self._timers[step]


class _Turns:
    """A fair semaphore that grows by two for each holder that is slow."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.waits: dict[asyncio.Future[Any], float] = {}
        """What the holders are waiting for on the network, and from when each wait counts."""
        self._loop = loop
        self._taken = 0
        self._queue: deque[asyncio.Future[None]] = deque()
        self._is_checking = False
        # Half of the files that a process may open are left to the rest of the program.
        files = os.sysconf("SC_OPEN_MAX") if hasattr(os, "sysconf") else -1
        self._limit_max = min(_IN_FLIGHT_MAX, files // 2) if files > 0 else _IN_FLIGHT_MAX
        self._set_limit(slow=0)

    def take(self) -> asyncio.Future[None] | None:
        """Takes a turn at once, or gives a future that holds one when it is done."""
        if self._taken < self._limit:
            self._taken += 1
            return None
        turn = self._loop.create_future()
        self._queue.append(turn)
        if not self._is_checking:
            self._check(-inf)
        return turn

    def give_back(self) -> None:
        self._taken -= 1
        self._admit()

    def _admit(self) -> None:
        while self._queue and self._taken < self._limit:
            if not (turn := self._queue.popleft()).done():
                self._taken += 1
                turn.set_result(None)

    def _check(self, last_check: float) -> None:
        # The loop reads its sockets before it runs a timer, so being busy makes no wait slow.
        waits = self.waits.items()
        self._set_limit(slow=sum(since < last_check and not wait.done() for wait, since in waits))
        self._admit()
        self._is_checking = bool(self._queue) or self._taken > _IN_FLIGHT_USUAL
        if self._is_checking:
            self._loop.call_later(_CHECK_S, self._check, monotonic())
        else:
            self._set_limit(slow=0)

    def _set_limit(self, slow: int) -> None:
        self._limit = min(self._limit_max, _IN_FLIGHT_USUAL + 2 * slow)


def _time_out(waits: Collection[asyncio.Future[Any]]) -> None:
    for wait in waits:
        if not wait.done():
            wait.set_exception(TimeoutError())
