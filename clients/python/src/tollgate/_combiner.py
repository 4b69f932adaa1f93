"""Runs the calls of many busy threads in one thread.

Each system call passes Python's global lock to another thread, which must be woken on another core
and finds its caches cold. That costs several times what a call does. So while many threads make
calls in quick succession, one thread sends and receives for all, and each caller is woken once.

Every call keeps its own request and connection. The combiner never waits for one of them alone: a
call that is slow, or has to connect or pause, goes back to its caller's thread and goes on there.

A call begins on its caller's thread, and stays there until its first request is encoded. So it must
have read its arguments by then: a generator is the caller's code, and may use that thread's state.
"""

from __future__ import annotations

import select
import socket
import threading
from collections import deque
from collections.abc import Coroutine
from math import inf
from time import monotonic
from typing import Any, cast

from ._waiting import T, finish

# Combining pays only with this many calls under way, and if so many began within so long.
_CALLS_MIN = 6
_RECENT_CALLS, _RECENT_S = 32, 0.02
# A thread that computes keeps the global lock for 5 ms at a time, and all calls would wait for it
# at each step of each call. So after a few such stalls in a short time, combining rests.
_STALL_S, _STALLS, _STALLS_WITHIN_S, _REST_S = 0.004, 3, 0.03, 0.5
_SLOW_S = 0.02
_IDLE_S = 1.0
# How long the callers have to wake each other, before the combiner wakes the rest itself.
_WAKING_S = 0.005
_THREAD_NAME = "tollgate-combiner"

_Call = Coroutine[Any, Any, Any]


class _Starved(Exception):
    """Other threads keep the combiner from running."""


class _Job:
    __slots__ = ("call", "ending", "handed_back", "slow_at")

    def __init__(self, call: _Call, now: float):
        self.call = call
        self.slow_at = now + _SLOW_S
        self.ending: BaseException | None = None
        """What the call raised, which is `StopIteration` if it has returned."""
        self.handed_back = _held_lock()


class Combiner:
    """It belongs to one process, since neither its thread nor its lock survives a fork."""

    def __init__(self) -> None:
        self._under_way: set[_Call] = set()
        self._starts = deque([-inf] * _RECENT_CALLS, _RECENT_CALLS)
        self._lock = threading.Lock()
        self._worker: _Worker | None = None

    def finish(self, call: Coroutine[Any, Any, T]) -> T:
        now = monotonic()
        self._starts.append(now)
        try:
            self._under_way.add(call)
            is_busy = len(self._under_way) >= _CALLS_MIN and now - self._starts[0] <= _RECENT_S
            if is_busy and _may_wait_for_combiner():
                try:
                    call.send(None)
                except StopIteration as stop:
                    return cast(T, stop.value)
                ending = self._combine(_Job(call, now))
                if isinstance(ending, StopIteration):
                    return cast(T, ending.value)
                if ending:
                    raise ending
            return finish(call)
        finally:
            self._under_way.discard(call)

    def _combine(self, job: _Job) -> BaseException | None:
        if self._worker and monotonic() < self._worker.rests_until:
            return None
        with self._lock:
            if not self._worker or self._worker.has_ended:
                try:
                    self._worker = _Worker(self._lock)
                except (AttributeError, OSError, RuntimeError):
                    # The system has no poll, or no file or thread to spare.
                    return None
            worker = self._worker
            worker.new.append(job)
        worker.wake()
        job.handed_back.acquire()
        worker.wake_next_caller()
        return job.ending


class _Worker:
    def __init__(self, lock: threading.Lock):
        self.new: deque[_Job] = deque()
        self.has_ended = False
        """It changes under the lock under which jobs are added."""
        self.rests_until = -inf
        self._stalls = deque([-inf] * _STALLS, _STALLS)
        self._lock = lock
        self._receiving: dict[int, _Job] = {}
        self._to_wake: deque[threading.Lock] = deque()
        self._done: list[threading.Lock] = []
        self._is_polling = False
        self._poll = select.poll()
        self._alarm, self._alarm_sender = socket.socketpair()
        self._poll.register(self._alarm, select.POLLIN)
        threading.Thread(target=self._run, name=_THREAD_NAME, daemon=True).start()

    def wake(self) -> None:
        if self._is_polling:
            self._is_polling = False
            self._alarm_sender.send(b"!")

    def wake_next_caller(self) -> bool:
        """Callers wake each other in turn, since all at once would only queue for the lock."""
        try:
            self._to_wake.popleft().release()
        except IndexError:
            return False
        return True

    def __del__(self) -> None:
        # Not when its thread ends, since a caller may then be about to sound the alarm.
        if hasattr(self, "_alarm"):
            self._alarm.close()
            self._alarm_sender.close()

    def _run(self) -> None:
        try:
            idle_at = monotonic() + _IDLE_S
            while monotonic() < idle_at:
                for _ in range(len(self.new)):
                    self._step(self.new.popleft(), None)
                    idle_at = monotonic() + _IDLE_S
                self._receive()
                self._hand_back()
        except _Starved:
            self.rests_until = monotonic() + _REST_S
        finally:
            with self._lock:
                self.has_ended = True
            self._done += [job.handed_back for job in (*self.new, *self._receiving.values())]
            self._hand_back()

    def _step(self, job: _Job, is_readable: bool | None) -> None:
        started = monotonic()
        try:
            sock = job.call.send(is_readable)
        except BaseException as ending:
            job.ending, sock = ending, None
            if isinstance(ending, StopIteration):
                # It would refer to this frame, and so keep the job until a garbage collection.
                ending.__traceback__ = None
        if sock:
            self._receiving[sock.fileno()] = job
            self._poll.register(sock, select.POLLIN)
        else:
            self._done.append(job.handed_back)
        if (now := monotonic()) - started > _STALL_S:
            self._stalls.append(now)
            if now - self._stalls[0] < _STALLS_WITHIN_S:
                raise _Starved

    def _receive(self) -> None:
        self._is_polling = True
        events = self._poll.poll(0 if self.new or self._done else 1000 * _SLOW_S)
        self._is_polling = False
        for descriptor, _ in events:
            if descriptor in self._receiving:
                self._step(self._take(descriptor), True)
            else:
                self._alarm.recv(4_096)
        now = monotonic()
        for descriptor in [each for each, job in self._receiving.items() if job.slow_at < now]:
            self._done.append(self._take(descriptor).handed_back)

    def _take(self, descriptor: int) -> _Job:
        self._poll.unregister(descriptor)
        return self._receiving.pop(descriptor)

    def _hand_back(self) -> None:
        if not self._done:
            return
        all_awake = _held_lock()
        self._to_wake.extend([*self._done, all_awake])
        self._done.clear()
        self.wake_next_caller()
        all_awake.acquire(timeout=_WAKING_S)
        while self.wake_next_caller():
            pass


def _may_wait_for_combiner() -> bool:
    """Only the main thread can be interrupted, and its call must then end at once.

    The combiner itself makes a call if a garbage collection runs a finalizer that does.
    """
    thread = threading.current_thread()
    return thread is not threading.main_thread() and thread.name != _THREAD_NAME


def _held_lock() -> threading.Lock:
    lock = threading.Lock()
    lock.acquire()
    return lock
