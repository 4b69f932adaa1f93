"""The two clients. Their calls are in `_calls`."""

from __future__ import annotations

import os
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Sequence
from functools import cache, wraps
from typing import Any, Concatenate, ParamSpec

import httpx

from ._calls import Calls, history_page
from ._combiner import Combiner
from ._events import Events
from ._loop import LoopWaiter
from ._sender import Sender
from ._settings import Settings
from ._types import Event, Order
from ._waiting import BlockingWaiter, T, finish

P = ParamSpec("P")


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
        return run(call(self._calls, *args, **kwargs))

    return method


class Client:
    """Talks to one gateway, or to whichever of several is quickest.

    Threads may share it, a forked process may go on using it, and it can be pickled.

    `url`, `token` and `ca` default to TOLLGATE_URL, TOLLGATE_TOKEN and TOLLGATE_CA. A call ends
    once `deadline_s` has passed since it began, or since it last made progress if it has many
    requests to make. With a deadline of 0 it makes a single try, of at most 15 s.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        deadline_s: float = 30.0,
        transport: httpx.BaseTransport | None = None,
    ):
        self._sender = Sender(Settings(url, token, ca, deadline_s, transport), BlockingWaiter)
        self._calls = Calls(self._sender)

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
    lookup = _blocking(Calls.lookup)
    settle = _blocking(Calls.settle)
    authorize = _blocking(Calls.authorize)
    hold = _blocking(Calls.hold)
    void = _blocking(Calls.void)
    set_frozen = _blocking(Calls.set_frozen)

    def history(
        self,
        id: int,
        *,
        from_ms: int | None = None,
        to_ms: int | None = None,
        order: Order | None = None,
    ) -> Generator[Event, None, None]:
        """A wallet's committed events, newest first unless `order` is "oldest".

        It gives those from the Unix time `from_ms` on, and before `to_ms`.
        """
        cursor, selection = None, {"from_ms": from_ms, "to_ms": to_ms, "order": order}
        while True:
            events, cursor = finish(history_page(self._sender, id, cursor, selection))
            yield from events
            if cursor is None:
                return

    def events(
        self, *, wallet: int | None = None, cursor: str | None = None
    ) -> Generator[Event, None, None]:
        """Events from `cursor`, from "start" or from now, reconnecting for ever and missing none
        that is committed. The first is of type `cursor`, and says that the stream has begun.

        Every `pending` is followed by its end. If the connection breaks first, that is `withdrawn`.
        """
        events = Events(self._sender, wallet, cursor)
        try:
            while True:
                yield finish(events.next())
        finally:
            finish(events.disconnect())


class AsyncClient(Calls):
    """`Client` for asyncio, with the same arguments and calls. Any number of tasks may share it.

    Cancelling a call does not undo it: send it again under the same key to learn its outcome.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        deadline_s: float = 30.0,
        transport: httpx.AsyncBaseTransport | None = None,
    ):
        super().__init__(Sender(Settings(url, token, ca, deadline_s, transport), LoopWaiter))

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes its connections."""
        await self._sender.close()

    async def history(
        self,
        id: int,
        *,
        from_ms: int | None = None,
        to_ms: int | None = None,
        order: Order | None = None,
    ) -> AsyncGenerator[Event, None]:
        """As `Client.history`."""
        cursor, selection = None, {"from_ms": from_ms, "to_ms": to_ms, "order": order}
        while True:
            events, cursor = await history_page(self._sender, id, cursor, selection)
            for event in events:
                yield event
            if cursor is None:
                return

    async def events(
        self, *, wallet: int | None = None, cursor: str | None = None
    ) -> AsyncGenerator[Event, None]:
        """As `Client.events`."""
        events = Events(self._sender, wallet, cursor)
        try:
            while True:
                yield await events.next()
        finally:
            await events.disconnect()
