"""Following the event stream over as many connections as it takes."""

from __future__ import annotations

import random
from collections.abc import AsyncIterator, Collection
from math import inf
from time import monotonic
from typing import NamedTuple

import httpx
import orjson
from httpx_sse import EventSource, ServerSentEvent

from ._route import NETWORK_ERRORS, unreachable
from ._sender import Network, Sender, with_query
from ._types import Event, TollgateError

_ENDS_OF_PENDING = ("credited", "completed", "withdrawn", "reverted")
# Another gateway may reach a shard that has stalled. A search for one holds up the other shards'
# events, so they get this long before the first, and between two.
_STALLED_STAY_S = 3.0
_BETWEEN_SEARCHES_S = 8.0


class _Connection(NamedTuple):
    network: Network
    response: httpx.Response
    messages: AsyncIterator[ServerSentEvent]
    gateway: int


def events(
    sender: Sender,
    /,
    *,
    wallet: int | None = None,
    shard: int | None = None,
    types: Collection[str] | None = None,
    cursor: str | None = None,
) -> Events:
    """Events from `cursor`, from "start" or from now, reconnecting for ever and missing none
    that is committed. The first is of type `cursor`, and says that the stream has begun.

    Give a `wallet` or a `shard` to get only its events. `types` filters the events about transfers
    and wallets, and may have "any_credit" and "any_debit".

    Every `pending` is followed by its end. If the connection breaks first, that is `withdrawn`.
    """
    if isinstance(types, str):
        types = types.split(",")
    return Events(sender, wallet, shard, None if types is None else set(types), cursor)


class Events:
    def __init__(
        self,
        sender: Sender,
        wallet: int | None,
        shard: int | None,
        types: set[str] | None,
        cursor: str | None,
    ):
        self._sender = sender
        self._types = types
        if types and "withdrawn" in types:
            # To tell what a broken connection withdraws, it must see every beginning and end.
            types = {*types, "pending", *_ENDS_OF_PENDING}
        names = None if types is None else ",".join(types)
        self._query = {"wallet": wallet, "shard": shard, "types": names}
        self._cursor = cursor
        self._pending: dict[tuple[str | None, int | None, int | None], Event] = {}
        self._connection: _Connection | None = None
        self._has_failed = False
        self._lasting_error: TollgateError | None = None
        self._stalled: set[int] = set()
        self._search_at = inf

    async def next(self) -> Event:
        if self._connection and self._connection.network is not self._sender.network():
            # It belongs to the process from which this one was forked.
            self._connection = None
        while True:
            if self._pending and not self._connection:
                # The next stream would not repeat a withdrawal that came in between.
                lost = self._pending.pop(next(iter(self._pending))).json
                return Event.from_json(lost | {"type": "withdrawn", "status": None}, self._cursor)
            if self._lasting_error:
                raise self._lasting_error
            try:
                event = self._note(await self._receive())
                if self._is_wanted(event):
                    return event
                continue
            except TollgateError as error:
                if not error.transient:
                    self._lasting_error = error
                elif self._connection:
                    self._sender.shun(self._connection.gateway)
            self._has_failed = True
            await self.disconnect()

    async def disconnect(self) -> None:
        connection, self._connection = self._connection, None
        if connection and not connection.network.waiter.is_abandoned():
            await connection.response.aclose()

    async def _receive(self) -> Event:
        connection = self._connection or await self._connect()
        if self._stalled and monotonic() >= self._search_at:
            if await self._sender.find_better(connection.gateway, self._stalled):
                raise unreachable("the gateway cannot reach a shard", sent=True)
            self._search_at = monotonic() + _BETWEEN_SEARCHES_S
        event = await _read(connection)
        if event.type == "stalled":
            self._stalled.add(event.json["shard"])
            self._search_at = min(self._search_at, monotonic() + _STALLED_STAY_S)
        elif self._stalled and event.json.get("number") is not None:
            self._stalled.discard(event.json["shard"])
        return event

    async def _connect(self) -> _Connection:
        self._stalled, self._search_at = set(), inf
        network = self._sender.network()
        if self._has_failed:
            await network.waiter.sleep(random.uniform(0.1, 1.0))
        path = with_query("events", **self._query, cursor=self._cursor)
        response, gateway = await self._sender.stream(path)
        response.encoding = "utf-8-sig"
        messages = EventSource(response).aiter_sse()
        self._connection = _Connection(network, response, messages, gateway)
        return self._connection

    def _note(self, event: Event) -> Event:
        self._cursor = event.cursor or self._cursor
        payment = (event.id, event.payee, event.amount)
        if event.type == "pending" and (self._types is None or "withdrawn" in self._types):
            self._pending[payment] = event
        elif event.type in _ENDS_OF_PENDING:
            self._pending.pop(payment, None)
        return event

    def _is_wanted(self, event: Event) -> bool:
        if self._types is None or event.id is None or event.type in self._types:
            return True
        return any(
            event.json[side] and f"any_{side}" in self._types for side in ("credit", "debit")
        )


async def _read(connection: _Connection) -> Event:
    try:
        async for message in connection.messages:
            # The library also reports a block without data, which is no event.
            if message.data:
                return _decode(message)
    except NETWORK_ERRORS as error:
        raise unreachable(repr(error), sent=True) from error
    raise unreachable("the stream has ended", sent=True)


def _decode(message: ServerSentEvent) -> Event:
    try:
        data = orjson.loads(message.data)
        if message.event == "error":
            raise TollgateError.from_json(data)
        return Event.from_json(data, message.id)
    except (AttributeError, LookupError, ValueError) as error:
        detail = "the stream has a message that no gateway sends"
        raise TollgateError("not_a_gateway", detail, status=200, may_have_happened=False) from error
