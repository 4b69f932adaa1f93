"""Letting a caller's `transport` serve several processes and event loops.

An httpx transport has one pool, whose connections belong to whoever opened them, and whose lock a
fork may copy while it is held. It has no public way to get another, so this uses private fields.
"""

from __future__ import annotations

from collections.abc import Iterator
from copy import copy
from typing import Any

import httpx

from ._loop import LoopWaiter
from ._settings import Transport
from ._waiting import BlockingWaiter


def separate_pools(transport: Transport | None) -> None:
    """Gives each process or loop its own pool in `transport`, and in any that it wraps."""
    for each in _transports(transport, set()):
        if isinstance(each, httpx.HTTPTransport | httpx.AsyncHTTPTransport):
            kind: Any = _PerProcess if isinstance(each, httpx.HTTPTransport) else _PerLoop
            if hasattr(each, "_pool") and not isinstance(each._pool, kind):
                each._pool = kind(each._pool)


def _transports(value: object, seen: set[int]) -> Iterator[object]:
    if id(value) in seen:
        return
    seen.add(id(value))
    if isinstance(value, Transport):
        yield value
        value = getattr(value, "__dict__", None)
    if isinstance(value, dict | list | tuple):
        for part in list(value.values() if isinstance(value, dict) else value):
            yield from _transports(part, seen)


def _empty_copy(pool: Any) -> Any:
    fresh = copy(pool)
    fresh._connections, fresh._requests = [], []
    _renew_lock(fresh)
    return fresh


def _renew_lock(pool: Any) -> None:
    pool._optional_thread_lock = type(pool._optional_thread_lock)()


class _PerProcess:
    def __init__(self, pool: Any):
        self._latest = BlockingWaiter.belongings()[self] = pool

    def __getattr__(self, name: str) -> Any:
        pools = BlockingWaiter.belongings()
        if self not in pools:
            fresh = _empty_copy(self._latest)
            if pools.setdefault(self, fresh) is fresh:
                inherited, self._latest = self._latest, fresh
                _renew_lock(inherited)
                inherited.close()
        return getattr(pools[self], name)

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        self.close()


class _PerLoop:
    def __init__(self, pool: Any):
        self._model = _empty_copy(pool)

    def __getattr__(self, name: str) -> Any:
        pools = LoopWaiter.belongings()
        if self not in pools:
            pools[self] = _empty_copy(self._model)
        return getattr(pools[self], name)

    async def __aenter__(self) -> None:
        pass

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()
