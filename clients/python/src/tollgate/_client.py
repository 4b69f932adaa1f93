"""The client.

Every request can be repeated without harm, because every transfer has a key. So whatever fails
for a passing reason is sent again, to another gateway, until the deadline.
"""

from __future__ import annotations

import json
import os
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any
from urllib.parse import quote

import httpx
from httpx_sse import EventSource

from ._batch import UNCOMMITTED, Batch
from ._gateways import Gateways
from ._matching import (
    is_for_batch,
    is_for_history,
    is_for_lookup,
    is_for_opening,
    is_for_transfer,
    is_for_wallet,
)
from ._types import Event, Json, Outcome, Payment, Tier, TollgateError, Wallet

_BATCH_SIZE = 1_000
_OPEN_SIZE = 100_000
# Longer than a lookup's wait, and than the gap between a stream's heartbeats.
_TIMEOUT = httpx.Timeout(15.0, connect=2.0)
# For a gateway that was chosen only to save time. The next try is patient.
_HINTED_TIMEOUT = httpx.Timeout(0.5)
_LIMITS = httpx.Limits(max_connections=100, max_keepalive_connections=20, keepalive_expiry=30.0)


@contextmanager
def _about_an_earlier_call() -> Iterator[None]:
    """Whatever a failed request did itself, it has not ruled out the payment that it is about."""
    try:
        yield
    except TollgateError as error:
        error.may_have_happened = True
        raise


class Client:
    """Talks to one gateway, or to whichever of several is quickest. Threads may share it.

    `url`, `token` and `ca` default to TOLLGATE_URL, TOLLGATE_TOKEN and TOLLGATE_CA. No new try
    starts once `deadline_s` has passed since a call began, or since a batch last made progress.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | None = None,
        deadline_s: float = 30.0,
        transport: httpx.BaseTransport | None = None,
    ):
        url = url or os.environ.get("TOLLGATE_URL", "http://127.0.0.1:7400")
        token = (token or os.environ.get("TOLLGATE_TOKEN", "")).strip()
        if not all("!" <= character <= "~" for character in token):
            # The HTTP library would refuse it too, but would quote it in its error.
            raise ValueError("the token has a character that no token has")
        ca = ca or os.environ.get("TOLLGATE_CA")
        self._deadline_s = deadline_s
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        verify = ssl.create_default_context(cafile=ca)
        self._rebuild = partial(
            Client, url, token=token, ca=ca, deadline_s=deadline_s, transport=transport
        )
        self._connect = lambda: Gateways(
            httpx.Client(
                base_url=f"{each.rstrip('/')}/v1/",
                headers=headers,
                verify=verify,
                timeout=_TIMEOUT,
                limits=_LIMITS,
                transport=transport,
            )
            for each in ([url] if isinstance(url, str) else url)
        )
        self._connected = (os.getpid(), self._connect())

    def __reduce__(self) -> tuple[Callable[[], Client], tuple[()]]:
        return self._rebuild, ()

    @property
    def _gateways(self) -> Gateways:
        # A forked child would read its parent's answers from a connection that both hold.
        if self._connected[0] != os.getpid():
            self._connected = (os.getpid(), self._connect())
        return self._connected[1]

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections."""
        self._gateways.close()

    def open_wallets(self, ids: Iterable[int]) -> None:
        """Opens those that are not open yet. After `wallet_closed`, all the others are open."""
        ids, closed = list(ids), None
        for at in range(0, len(ids), _OPEN_SIZE):
            try:
                body = {"ids": ids[at : at + _OPEN_SIZE]}
                self._call("POST", "wallets", json=body, matches=partial(is_for_opening, body))
            except TollgateError as error:
                if error.code != "wallet_closed":
                    raise
                closed = closed or error
        if closed:
            raise closed

    def close_wallet(self, id: int) -> None:
        """Closes an empty wallet, for good."""
        self._call("DELETE", f"wallets/{id}", matches=partial(is_for_wallet, id))

    def wallet(self, id: int) -> Wallet:
        """A wallet's balances."""
        matches = partial(is_for_wallet, id)
        return Wallet.from_json(self._call("GET", f"wallets/{id}", id, matches=matches))

    def history(self, id: int) -> Iterator[Event]:
        """A wallet's committed events, newest first."""
        params: Json = {}
        matches = partial(is_for_history, id)
        while True:
            page = self._call("GET", f"wallets/{id}/history", params=params, matches=matches)
            yield from map(Event.from_json, page["events"])
            if page["next"] is None:
                return
            params = {"cursor": page["next"]}

    def issue(self, *, key: str, to: int, amount: int) -> Outcome:
        """Makes new money."""
        body = {"key": key, "to": to, "amount": amount}
        return self._submit("issues", to, body)

    def redeem(self, *, key: str, payer: int, amount: int, after: Sequence[str] = ()) -> Outcome:
        """Takes final money out of the ledger. `after` is as for a transfer."""
        body = {"key": key, "from": payer, "amount": amount, "after": list(after)}
        return self._submit("redemptions", payer, body)

    def transfer(
        self,
        *,
        key: str,
        payer: int,
        payee: int,
        amount: int,
        tier: Tier = "safe",
        downgrade: bool = True,
        after: Sequence[str] = (),
    ) -> Outcome:
        """Pays, and returns at the tier asked for. `settle` gives the outcome that is terminal.

        `after` names up to 8 transfers whose money this one may need. While one of them may still
        arrive, the payment is not rejected for lack of funds, but tried again until the deadline.
        The same holds for every overdraft while any shard is away. The error then has the code
        `funds_pending` and names that shard, and `may_have_happened` is False unless an answer was
        lost.
        """
        payment = Payment(
            key=key,
            payer=payer,
            payee=payee,
            amount=amount,
            tier=tier,
            downgrade=downgrade,
            after=after,
        )
        try:
            return self._submit("transfers", payer, payment.to_json())
        except TollgateError as error:
            # Every resend may meet the same cap, so none would ever tell what the lost try did.
            if error.code != "capped" or not error.may_have_happened:
                raise
        return self.cancel(key=key, payer=payer, payee=payee, amount=amount)

    @_about_an_earlier_call()
    def cancel(self, *, key: str, payer: int, payee: int, amount: int) -> Outcome:
        """Ends the doubt about a payment whose error said that it `may_have_happened`.

        If it was accepted, this gives its status and undoes nothing. Otherwise it is rejected as
        `cancelled`, which uses up its key. `transfer` does this by itself if it has lost an answer
        and is then refused by a cap.
        """
        body = {"key": key, "from": payer, "to": payee, "amount": amount}
        return self._submit("transfers/cancel", payer, body)

    def batch(self, payments: Sequence[Payment]) -> list[Outcome | TollgateError]:
        """Makes any number of payments, and gives each one's outcome or error, in order.

        Every row is tried once before any is tried again, so rows for a dead shard do not hold up
        the others. It gives up once `deadline_s` has passed in which no row was decided.
        """
        batch, left, tries = Batch(payments), list(range(len(payments))), _Tries(self._deadline_s)
        while self._send_rows(payments, batch, left):
            tried, left = left, [row for row in left if batch.should_retry(row)]
            if len(left) < len(tried):
                tries = _Tries(self._deadline_s)
            if not left or not tries.pause():
                break
        return [batch.results[row] for row in range(len(payments))]

    @_about_an_earlier_call()
    def lookup(self, id: str, *, ticket: str | None = None, wait: Tier = "instant") -> Outcome:
        """A transfer's status once it satisfies `wait`, or as it is when the deadline passes."""
        params = {"wait": wait} | ({"ticket": ticket} if ticket else {})
        too_early = {"instant": (), "fast": ("tentative",), "safe": ("tentative", "debited")}[wait]
        tries, path, adopts_ticket = _Tries(self._deadline_s), f"transfers/{quote(id)}", not ticket
        while True:
            try:
                answer = self._call("GET", path, params=params, matches=partial(is_for_lookup, id))
                outcome = Outcome.from_json(answer)
            except TollgateError as error:
                # A token that can only read is told a ticket, but may not show it.
                if error.code != "forbidden" or not adopts_ticket or "ticket" not in params:
                    raise
                del params["ticket"]
                adopts_ticket = False
                continue
            if outcome.status not in too_early or not tries.pause():
                return outcome
            if outcome.ticket and adopts_ticket:
                params.setdefault("ticket", outcome.ticket)

    @_about_an_earlier_call()
    def settle(self, outcome: Outcome) -> Outcome:
        """Follows a payment until it is terminal. If that raises, call it again."""
        if outcome.ticket:
            # Never by sending it again: after a failover that would be a new attempt.
            outcome = self.lookup(outcome.id, ticket=outcome.ticket, wait="safe")
        elif not outcome.terminal:
            # Its debit is committed, so this only waits, and needs no scope that paying did not.
            assert outcome.payer and outcome.payee
            outcome = self.transfer(
                key=outcome.key, payer=outcome.payer, payee=outcome.payee, amount=outcome.amount
            )
        if not outcome.terminal:
            detail = f"{outcome.id} is still {outcome.status}"
            raise TollgateError("unavailable", detail, status=503, may_have_happened=True)
        return outcome

    def events(self, *, wallet: int | None = None, cursor: str | None = None) -> Iterator[Event]:
        """Events from `cursor`, from "start" or from now, reconnecting for ever and missing none
        that is committed. The first is of type `cursor`, and says that the stream has begun.

        Every `pending` is followed by its end. If the connection breaks first, that is `withdrawn`.
        """
        pending: dict[tuple[str | None, int | None, int | None], Event] = {}
        while True:
            gateway = self._gateways.usual()
            try:
                for event in self._stream(gateway, {"wallet": wallet, "cursor": cursor}):
                    cursor = event.cursor
                    payment = (event.id, event.payee, event.amount)
                    if event.type == "pending":
                        pending[payment] = event
                    elif event.type in ("credited", "completed", "withdrawn", "reverted"):
                        pending.pop(payment, None)
                    yield event
            except TollgateError as error:
                if not error.transient:
                    raise
            # The next stream would not repeat a withdrawal that came in between.
            for event in pending.values():
                yield Event.from_json(event.json | {"type": "withdrawn", "status": None}, cursor)
            pending.clear()
            self._gateways.shun(gateway)
            time.sleep(random.uniform(0.1, 1.0))

    def _stream(self, gateway: httpx.Client, params: Json) -> Iterator[Event]:
        params = {name: value for name, value in params.items() if value is not None}
        try:
            with gateway.stream("GET", "events", params=params) as response:
                if "text/event-stream" not in response.headers.get("content-type", ""):
                    raise _refusal(response)
                response.encoding, pid = "utf-8-sig", os.getpid()
                for message in EventSource(response).iter_sse():
                    # The library also reports a block without data, which is no event.
                    if not message.data:
                        continue
                    if message.event == "error":
                        raise TollgateError.from_json(json.loads(message.data))
                    yield Event.from_json(json.loads(message.data), message.id)
                    if os.getpid() != pid:
                        return
        except httpx.TransportError as error:
            raise _unreachable(error) from error

    def _send_rows(self, payments: Sequence[Payment], batch: Batch, rows: list[int]) -> bool:
        """Tries each of the rows once, a chunk at a time. Says whether it made any request."""
        requested = False
        for start in range(0, len(rows), _BATCH_SIZE):
            end = start + _BATCH_SIZE
            if not (chunk := batch.select(rows[start:end])):
                continue
            requested, body = True, {"transfers": [payments[row].to_json() for row in chunk]}
            try:
                matches = partial(is_for_batch, body)
                answer = self._send("POST", "transfers/batch", json=body, matches=matches)
                answers = answer["results"]
            except TollgateError as error:
                batch.record_failure(chunk, error, sent=True)
                if error.transient:
                    # The gateway failed, and not a shard, so no later row need overtake these.
                    batch.record_failure(rows[end:], error, sent=False)
                    break
            else:
                for row, answer in zip(chunk, answers, strict=True):
                    batch.record(row, answer)
        return requested

    def _submit(self, path: str, wallet: int, body: Json) -> Outcome:
        matches = partial(is_for_transfer, body)
        return Outcome.from_json(self._call("POST", path, wallet, json=body, matches=matches))

    def _call(self, method: str, path: str, about: int | None = None, **content: Any) -> Json:
        """Tries first the gateway beside the leader of the wallet that it is `about`, if known."""
        tries, unsure = _Tries(self._deadline_s), False
        hinted = self._gateways.hinted(about) if about else None
        while True:
            try:
                answer = self._send(method, path, hinted, **content)
                if unsure and method == "POST" and answer.get("status") == "tentative":
                    raise TollgateError.from_json(UNCOMMITTED)
                return answer
            except TollgateError as error:
                # One try's refusal says nothing of an earlier try whose answer was lost.
                unsure = error.may_have_happened = unsure or error.may_have_happened
                at_once = hinted is not None and error.code == "unreachable"
                if not error.transient or not (tries.has_time() if at_once else tries.pause()):
                    raise
                hinted = None

    def _send(
        self,
        method: str,
        path: str,
        hinted: httpx.Client | None = None,
        matches: Callable[[Json], bool] | None = None,
        **content: Any,
    ) -> Json:
        gateway = hinted or self._gateways.usual()
        timeout = _HINTED_TIMEOUT if hinted else _TIMEOUT
        try:
            response = gateway.request(method, path, timeout=timeout, **content)
        except httpx.TransportError as error:
            self._gateways.shun(gateway)
            raise _unreachable(error) from error
        if matches and _is_for_another_request(response, matches):
            self._gateways.shun(gateway)
            detail = "the answer was for another request"
            raise TollgateError("unreachable", detail, status=None, may_have_happened=True)
        if response.is_server_error:
            self._gateways.shun(gateway)
        if response.is_error:
            raise _refusal(response)
        self._gateways.learn(response.headers.get("tollgate-leader", ""))
        answer: Json = response.json()
        return answer


class _Tries:
    """Pauses that double up to the gateway's Retry-After of a second, within a deadline."""

    def __init__(self, deadline_s: float):
        self._end = time.monotonic() + deadline_s
        self._pause_s = 0.05

    def has_time(self) -> bool:
        """Whether another try may start now."""
        return time.monotonic() < self._end

    def pause(self) -> bool:
        """Waits before another try, unless there is no time for one."""
        pause_s = self._pause_s * random.uniform(1.0, 1.5)
        self._pause_s = min(1.0, 2 * self._pause_s)
        if time.monotonic() + pause_s > self._end:
            return False
        time.sleep(pause_s)
        return True


def _is_for_another_request(response: httpx.Response, matches: Callable[[Json], bool]) -> bool:
    try:
        return "json" in response.headers.get("content-type", "") and not matches(response.json())
    except (KeyError, TypeError, ValueError):
        return True


def _unreachable(error: httpx.TransportError) -> TollgateError:
    unsent = isinstance(error, (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout))
    return TollgateError("unreachable", repr(error), status=None, may_have_happened=not unsent)


def _refusal(response: httpx.Response) -> TollgateError:
    response.read()
    if response.headers.get("content-type") == "application/problem+json":
        return TollgateError.from_json(response.json())
    # A proxy's answer, which proves nothing.
    detail = f"HTTP {response.status_code}"
    return TollgateError("unreachable", detail, status=response.status_code, may_have_happened=True)
