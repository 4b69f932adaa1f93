"""The two clients. Their calls are in `_calls`."""

from __future__ import annotations

import os
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Sequence
from functools import cache, wraps
from typing import Any, ClassVar, Concatenate, Generic, TypeVar

import httpx

from ._calls import Calls, P
from ._combiner import Combiner
from ._events import Events, events
from ._history import History, history
from ._loop import LoopWaiter
from ._sender import Sender
from ._settings import Settings, Transport
from ._types import Event
from ._waiting import BlockingWaiter, T, Waiter, finish

AnyTransport = TypeVar("AnyTransport", bound=Transport)


@cache
def _combiner_of(pid: int) -> Combiner:
    return Combiner()


def _blocking(
    call: Callable[Concatenate[Calls, P], Coroutine[Any, Any, T]],
    *,
    is_bulk: bool = False,
) -> Callable[Concatenate[Client, P], T]:
    @wraps(call)
    def method(self: Client, /, *args: P.args, **kwargs: P.kwargs) -> T:
        run = finish if is_bulk else _combiner_of(os.getpid()).finish
        return run(call(Calls(self._sender), *args, **kwargs))

    return method


def _generator(
    start: Callable[Concatenate[Sender, P], Events | History],
) -> Callable[Concatenate[Client, P], Generator[Event, None, None]]:
    @wraps(start)
    def method(self: Client, /, *args: P.args, **kwargs: P.kwargs) -> Generator[Event, None, None]:
        source = start(self._sender, *args, **kwargs)
        try:
            while event := finish(source.next()):
                yield event
        finally:
            finish(source.disconnect())

    return method


def _async_generator(
    start: Callable[Concatenate[Sender, P], Events | History],
) -> Callable[Concatenate[AsyncClient, P], AsyncGenerator[Event, None]]:
    @wraps(start)
    async def method(
        self: AsyncClient, /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncGenerator[Event, None]:
        source = start(self._sender, *args, **kwargs)
        try:
            while event := await source.next():
                yield event
        finally:
            await source.disconnect()

    return method


class _Base(Generic[AnyTransport]):
    _waiter_type: ClassVar[type[Waiter]]

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        deadline_s: float = 30.0,
        transport: AnyTransport | None = None,
    ):
        self._sender = Sender(Settings(url, token, ca, deadline_s, transport), self._waiter_type)


class Client(_Base[httpx.BaseTransport]):
    """Talks to one gateway, or to whichever of several is quickest.

    Threads may share it, a forked process may go on using it, and it can be pickled.

    If `url`, `token` or `ca` is None, it comes from TOLLGATE_URL, TOLLGATE_TOKEN or TOLLGATE_CA.
    An empty `token` or `ca` means none.

    A call ends once `deadline_s` has passed since it began, or since it last made progress if it
    has many requests to make. With a deadline of 0 it makes a single try, of at most 15 s.
    """

    _waiter_type = BlockingWaiter

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections."""
        finish(self._sender.close())

    open_wallets = _blocking(Calls.open_wallets, is_bulk=True)
    close_wallet = _blocking(Calls.close_wallet)
    wallet = _blocking(Calls.wallet)
    balance_at = _blocking(Calls.balance_at)
    wallets = _blocking(Calls.wallets, is_bulk=True)
    issue = _blocking(Calls.issue)
    redeem = _blocking(Calls.redeem)
    transfer = _blocking(Calls.transfer)
    cancel = _blocking(Calls.cancel)
    batch = _blocking(Calls.batch, is_bulk=True)
    group = _blocking(Calls.group)
    lookup = _blocking(Calls.lookup)
    settle = _blocking(Calls.settle)
    authorize = _blocking(Calls.authorize)
    hold = _blocking(Calls.hold)
    holds = _blocking(Calls.holds, is_bulk=True)
    void = _blocking(Calls.void)
    pay_run = _blocking(Calls.pay_run, is_bulk=True)
    run = _blocking(Calls.run, is_bulk=True)
    set_frozen = _blocking(Calls.set_frozen)
    set_bounds = _blocking(Calls.set_bounds)
    status = _blocking(Calls.status)
    audit = _blocking(Calls.audit)
    history = _generator(history)
    events = _generator(events)


class AsyncClient(_Base[httpx.AsyncBaseTransport], Calls):
    """`Client` for asyncio, with the same arguments and calls. Any number of tasks may share it.

    Cancelling a call does not undo it: send it again under the same key to learn its outcome.
    """

    _waiter_type = LoopWaiter

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes its connections."""
        await self._sender.close()

    history = _async_generator(history)
    events = _async_generator(events)
