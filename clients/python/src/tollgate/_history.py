"""Reading a wallet's history, a page at a time."""

from __future__ import annotations

from collections.abc import Iterator

from . import _matching as matching
from ._sender import Request, Sender, wallet_path, with_query
from ._types import Event, Json, Order

# The first page has the gateway's 100 events, since many callers want only the latest.
_LATER_PAGE_SIZE = 1_000


def history(
    sender: Sender,
    /,
    id: int,
    *,
    from_ms: int | None = None,
    to_ms: int | None = None,
    order: Order | None = None,
    reference: str | None = None,
) -> History:
    """A wallet's committed events, newest first unless `order` is "oldest".

    It gives those from the Unix time `from_ms` on, and before `to_ms`. With `reference` it gives
    only those that have exactly that text, and a period shortens the search for them.
    """
    query = {"from_ms": from_ms, "to_ms": to_ms, "order": order, "reference": reference}
    return History(sender, id, query)


class History:
    def __init__(self, sender: Sender, id: int, query: Json):
        self._sender = sender
        self._id = id
        self._next_query: Json | None = query
        self._page: Iterator[Event] = iter(())

    async def next(self) -> Event | None:
        while (event := next(self._page, None)) is None and (query := self._next_query):
            path = with_query(f"{wallet_path(self._id)}/history", **query)
            page = await self._sender.call(Request("GET", path, matching.is_for_history, self._id))
            self._page = map(Event.from_json, page["events"])
            query |= {"cursor": page["next"], "limit": _LATER_PAGE_SIZE}
            self._next_query = None if page["next"] is None else query
        return event

    async def disconnect(self) -> None:
        """It keeps no connection."""
