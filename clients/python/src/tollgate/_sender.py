"""Getting a request answered.

Every request can be repeated without harm, because every transfer has a key. So whatever fails
for a passing reason is sent again, to another gateway, until the deadline.
"""

from __future__ import annotations

import json
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from time import monotonic
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode
from weakref import WeakValueDictionary

import httpx
import orjson

from ._batch import UNCOMMITTED
from ._deadline import PATIENCE_S, Deadline, is_sure_refusal, time_to_repeat_s
from ._direct import DirectRoute
from ._gateways import Gateways
from ._httpx import HttpxRoute, needs_httpx
from ._pools import separate_pools
from ._race import Race
from ._route import NETWORK_ERRORS, READY_PATH, Response, Route, failure, media_type, unreachable
from ._settings import Settings
from ._types import MISDIRECTED, Json, TollgateError
from ._waiting import Belongings, Waiter

# How long a gateway is asked alone if it was chosen only to save time, or because another has just
# failed and may be back. Any other has half of the time that is left.
_SHORT_HEAD_START_S = 0.5
_STAND_INS_MAX = 3
_STAND_IN_PAUSE_S = 0.05
# The most of a call's remaining time that it spends on looking for a better gateway.
_SEARCH_SHARE = 0.25
# How long a gateway has to say which shards it reaches. After that long no other is asked.
_SEARCH_S = 2.0
# Unlike orjson, this passes a number that is too large on to the gateway, which refuses that row.
encode = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode


@dataclass(slots=True)
class Request:
    method: str
    path: str | Callable[[], str]
    """A function is asked again for each try."""
    is_answered_by: Callable[[Any, Json], bool]
    """One of the checks in `_matching`, which is given `subject` and an answer."""
    subject: Any
    """What the request is about. For a POST or a PATCH this is also its body."""
    wallet: int | None = None
    """The first try goes to the gateway beside this wallet's leader, if that is known."""
    is_in_doubt: bool = False
    """Whether a try that failed may have had an effect. No later refusal rules that out."""
    tries_under_way: int = 0
    first_gateway: int | None = None
    """The first that was asked without a hint."""
    is_slow: bool = False
    """Whether its work grows with the ledger, so that only the deadline ends a try."""


class Network(NamedTuple):
    """The connections of one process or event loop."""

    waiter: Waiter
    routes: list[Route]


class Sender:
    def __init__(self, settings: Settings, waiter_type: type[Waiter]):
        self.deadline_s = settings.deadline_s
        self._settings = settings
        self._waiter_type = waiter_type
        self._gateways = Gateways(settings.urls)
        self._owners: WeakValueDictionary[int, Belongings] = WeakValueDictionary()
        self._is_closed = False
        separate_pools(settings.transport)

    def __reduce__(self) -> tuple[Any, ...]:
        return Sender, (self._settings, self._waiter_type)

    def network(self) -> Network:
        return self._waiter_type.belongings().get(self) or self._new_network()

    async def close(self) -> None:
        network = self._waiter_type.belongings().get(self)
        self._is_closed = True
        self._drop_unusable_networks()
        for route in network.routes if network else ():
            await route.close()

    async def call(self, request: Request, deadline: Deadline | None = None) -> Json:
        """Tries until there is an answer, an error that cannot pass, or no time."""
        deadline = deadline or Deadline(self.deadline_s)
        last: TollgateError | None = None
        while True:
            started = monotonic()
            try:
                return await self.send(request, deadline)
            except TollgateError as error:
                # A try that the deadline cut off says less about the cause than the one before.
                if not (last and deadline.has_cut_off(error)):
                    last = error
            last.may_have_happened = request.is_in_doubt
            try_s = time_to_repeat_s(started) if is_sure_refusal(last) else 0.0
            if not last.transient or not await self.pause(deadline, try_s):
                raise last

    async def pause(self, deadline: Deadline, try_s: float) -> bool:
        """Waits before another try, unless less than `try_s` would then be left for it."""
        if (pause_s := deadline.next_pause_s(try_s)) is None:
            return False
        await self.network().waiter.sleep(pause_s)
        return True

    async def send(self, request: Request, deadline: Deadline) -> Json:
        """One try. It passes over a hinted gateway that fails, and any URL that cannot work."""
        gateways, waiter = self._gateways, self.network().waiter
        body = encode(request.subject).encode() if request.method in ("POST", "PATCH") else b""
        try:
            await waiter.enter(deadline.end)
        except TimeoutError:
            raise _too_late() from None
        try:
            hinted = gateways.hinted(request.wallet) if request.wallet and self.deadline_s else None
            request.wallet = None
            if hinted is not None:
                try:
                    slow_at = _after_short_head_start(deadline)
                    return await self._ask(hinted, request, body, deadline, slow_at)
                except TollgateError as error:
                    if error.code not in ("unreachable", *MISDIRECTED) or not deadline.allows_try():
                        raise
            gateway = first = gateways.usual
            if request.first_gateway is None:
                request.first_gateway = first
            while True:
                try:
                    if gateway == request.first_gateway:
                        slow_at = deadline.after_share(0.5)
                    else:
                        slow_at = _after_short_head_start(deadline)
                    return await self._ask(gateway, request, body, deadline, slow_at)
                except TollgateError as error:
                    gateway = self._next_or_raise(gateway, first, error)
        finally:
            waiter.leave()

    async def stream(self, path: str) -> tuple[httpx.Response, int]:
        """Opens an event stream. Gives it, and the gateway to shun if it breaks."""
        gateway = first = self._gateways.usual
        while True:
            try:
                response = await self._open_stream(gateway, path)
                break
            except TollgateError as error:
                if _is_gateways_fault(error):
                    await self._leave(gateway, inf)
                elif error.transient:
                    await self._leave_for_one_that_answers(gateway, inf)
                gateway = self._next_or_raise(gateway, first, error)
        return response, gateway

    def shun(self, gateway: int) -> None:
        self._gateways.shun(gateway)

    async def find_better(self, current: int, shards: set[int]) -> bool:
        """Looks for another gateway that reaches one of `shards`, and makes it the usual one."""
        return await self._search(current, partial(_reaches, lambda _: shards), inf)

    async def find_better_for(self, wallets: set[int], deadline: Deadline) -> None:
        """Likewise leaves the usual gateway, for one that reaches the shard of one of `wallets`."""
        is_better = partial(_reaches, lambda it: {wallet % it["shards"] for wallet in wallets})
        await self._search(self._gateways.usual, is_better, deadline.after_share(_SEARCH_SHARE))

    async def _leave(self, gateway: int, limit: float) -> None:
        """Moves on in any case. If there is a choice, it goes to a gateway that answers."""
        if self._gateways.count > 2:
            # Each search ends at a silent gateway, and the next begins after it.
            for _ in range(1, self._gateways.count):
                await self._leave_for_one_that_answers(gateway, limit)
        self._gateways.shun(gateway)

    async def _leave_for_one_that_answers(self, gateway: int, limit: float) -> None:
        """A shard is usually down because machines are, and this gateway serves the others."""
        self._gateways.ignore_hints_of(gateway)
        if gateway == self._gateways.usual:
            await self._search(gateway, lambda _: True, limit)

    async def _search(
        self, current: int, is_better: Callable[[Response], bool], limit: float
    ) -> bool:
        routes, end = self.network().routes, min(limit, monotonic() + _SEARCH_S)
        for gateway in self._gateways.others(current):
            with suppress(TollgateError):
                response = await routes[gateway].exchange(
                    "GET", READY_PATH, b"", _SEARCH_S, min(limit, monotonic() + _SEARCH_S)
                )
                if is_better(response):
                    self._gateways.usual = gateway
                    return True
            if monotonic() >= end:
                break
        return False

    async def _ask(
        self, gateway: int, request: Request, body: bytes, deadline: Deadline, slow_at: float
    ) -> Json:
        """Asks one gateway, and from `slow_at` on the others too."""
        try:
            if self._gateways.count > 1 and self.deadline_s:
                answer = await self._race(gateway, request, body, deadline, slow_at)
            else:
                answer = await self._exchange(gateway, request, body, deadline)
        except TollgateError as error:
            error.may_have_happened = request.is_in_doubt
            if error.code == "unavailable":
                await self._leave_for_one_that_answers(gateway, deadline.after_share(_SEARCH_SHARE))
            elif _is_gateways_fault(error):
                await self._leave(gateway, deadline.after_share(_SEARCH_SHARE))
            raise
        if request.is_in_doubt and request.method == "POST" and answer.get("status") == "tentative":
            raise TollgateError.from_json(UNCOMMITTED)
        return answer

    async def _race(
        self, gateway: int, request: Request, body: bytes, deadline: Deadline, slow_at: float
    ) -> Json:
        """Nothing tells a slow gateway from a silent one, so it is never given up for another."""
        race: Race[Json] = self.network().waiter.race()
        try:
            race.add(self._exchange(gateway, request, body, deadline))
            if (answer := await race.first(slow_at)) is None:
                self._gateways.ignore_hints_of(gateway)
                for other in self._gateways.stand_ins(gateway)[:_STAND_INS_MAX]:
                    race.add(self._stand_in(other, gateway, request, body, deadline))
                    if (answer := await race.first(deadline.after_share(0.5))) is not None:
                        break
            # The first try ends at the deadline.
            while answer is None:
                answer = await race.first(monotonic() + PATIENCE_S)
            return answer
        finally:
            request.is_in_doubt |= request.tries_under_way > 0
            race.close()

    async def _stand_in(
        self, gateway: int, slow: int, request: Request, body: bytes, deadline: Deadline
    ) -> Json:
        """Ends only with an answer or a refusal that the slow gateway could not improve on."""
        pause_s = _STAND_IN_PAUSE_S
        while True:
            try:
                answer = await self._exchange(gateway, request, body, deadline)
                if not _puts_off_every_row(answer):
                    self._gateways.replace(slow, gateway)
                    return answer
                request.is_in_doubt = True
            except TollgateError as error:
                if not error.transient and not _is_gateways_fault(error):
                    self._gateways.replace(slow, gateway)
                    raise
            await self.network().waiter.sleep(pause_s)
            pause_s = min(1.0, 2 * pause_s)

    async def _exchange(
        self, gateway: int, request: Request, body: bytes, deadline: Deadline
    ) -> Json:
        request.tries_under_way += 1
        try:
            if monotonic() >= deadline.end:
                raise _too_late()
            path = request.path if isinstance(request.path, str) else request.path()
            exchange = self.network().routes[gateway].exchange
            patience_s = max(PATIENCE_S, self.deadline_s) if request.is_slow else PATIENCE_S
            response = await exchange(request.method, path, body, patience_s, deadline.end)
            answer = _read(response, request.is_answered_by, request.subject)
        except TollgateError as error:
            request.tries_under_way -= 1
            request.is_in_doubt |= error.may_have_happened
            raise
        request.tries_under_way -= 1
        self._gateways.learn(response.leader)
        return answer

    async def _open_stream(self, gateway: int, path: str) -> httpx.Response:
        try:
            response = await self.network().routes[gateway].stream(path)
            type = media_type(response.headers.get("content-type", ""))
            if response.status_code == 200 and type == "text/event-stream":
                return response
            try:
                body = await response.aread() if type == "application/problem+json" else b""
            finally:
                await response.aclose()
        except NETWORK_ERRORS as error:
            raise failure(self._settings.urls[gateway], error, sent=True) from error
        raise _refusal(Response(response.status_code, type, "", body))

    def _next_or_raise(self, gateway: int, first: int, error: TollgateError) -> int:
        """One URL that cannot work, as with an expired certificate, is no reason to give up."""
        following = (gateway + 1) % self._gateways.count
        is_proxys_refusal = error.code == "unreachable" and not error.transient
        if not (is_proxys_refusal or error.code in MISDIRECTED) or following == first:
            raise error
        return following

    def _new_network(self) -> Network:
        if self._is_closed:
            raise RuntimeError("the client has been closed")
        self._drop_unusable_networks()
        settings, waiter = self._settings, self._waiter_type()
        routes: list[Route] = [
            (HttpxRoute if needs_httpx(url, settings) else DirectRoute)(url, settings, waiter)
            for url in settings.urls
        ]
        belongings = waiter.belongings()
        self._owners[id(belongings)] = belongings
        network: Network = belongings.setdefault(self, Network(waiter, routes))
        return network

    def _drop_unusable_networks(self) -> None:
        for belongings in filter(None, (each() for each in self._owners.valuerefs())):
            network = belongings.get(self)
            if network and (self._is_closed or network.waiter.is_abandoned()):
                belongings.pop(self, None)


def wallet_path(id: int) -> str:
    return f"wallets/{quote(format(id), safe='')}"


def with_query(path: str, **parameters: object) -> str:
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _read(response: Response, is_answer: Callable[[Any, Json], bool], subject: Any) -> Json:
    """The answer in a response, unless it is a refusal or is not about `subject`."""
    is_success = response.status == 200 and response.media_type == "application/json"
    refusal = None if is_success else _refusal(response)
    if refusal and not refusal.problem.get("id"):
        raise refusal
    try:
        answer: Json = refusal.problem if refusal else orjson.loads(response.body)
        is_own = ("code" in answer) != is_success and is_answer(subject, answer)
    except (AttributeError, LookupError, TypeError, ValueError):
        is_own = False
    if not is_own:
        raise unreachable("the answer was not for this request", sent=True)
    if refusal:
        raise refusal
    return answer


def _after_short_head_start(deadline: Deadline) -> float:
    return min(monotonic() + _SHORT_HEAD_START_S, deadline.after_share(0.5))


def _is_gateways_fault(error: TollgateError) -> bool:
    is_refusal = error.code == "unavailable" or 400 <= (error.status or 0) < 500
    return error.code == "unreachable" or not is_refusal


def _puts_off_every_row(answer: Json) -> bool:
    return "results" in answer and all(row["status"] in (429, 503) for row in answer["results"])


def _reaches(wanted: Callable[[Json], set[int]], readiness: Response) -> bool:
    answer = _read(readiness, lambda _, it: "unreachable" in it and bool(wanted(it)), None)
    return not wanted(answer) <= set(answer["unreachable"])


def _refusal(response: Response) -> TollgateError:
    status = response.status
    if response.media_type == "application/problem+json":
        try:
            return TollgateError.from_json(orjson.loads(response.body))
        except (AttributeError, LookupError, ValueError):
            pass
    # The answer of a proxy or of another server, which proves nothing.
    if status >= 400:
        return TollgateError("unreachable", f"HTTP {status}", status=status, may_have_happened=True)
    what = "a redirect, which is never followed" if status >= 300 else "no answer of a gateway"
    detail = f"HTTP {status} ({response.media_type or 'no content type'}) is {what}; check the URL"
    return TollgateError("not_a_gateway", detail, status=status, may_have_happened=True)


def _too_late() -> TollgateError:
    return unreachable("the deadline passed before the request could be sent", sent=False)
