"""Each call of the API, written once for both clients. See `_waiting` for how."""

from __future__ import annotations

from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import islice
from time import monotonic
from types import EllipsisType
from typing import Any, Concatenate, ParamSpec
from urllib.parse import quote

from . import _matching as matching
from ._batch import UNCOMMITTED, Batch
from ._deadline import Deadline, is_sure_refusal, time_to_repeat_s
from ._runs import Row, Run, is_for_run, still_in_doubt
from ._sender import Request, Sender, encode, wallet_path, with_query
from ._types import (
    MISDIRECTED,
    Authorization,
    Hold,
    Json,
    Legs,
    Outcome,
    PastBalance,
    Payment,
    Tier,
    TollgateError,
    Wallet,
    authorization_json,
    listed,
    payment_json,
    with_funding,
    with_reference,
    with_terms,
)

P = ParamSpec("P")

_BATCH_SIZE = 1_000
_OPEN_SIZE = 100_000
# A gateway takes 1,000. These fit in the 8 KiB that proxies commonly allow a URL.
_READ_SIZE = 350
# How long a gateway lets a lookup wait, unless it is told otherwise.
_LOOKUP_WAIT_S = 8.0
# The time that is kept for a lookup's answer to arrive, after its wait has run out.
_ANSWER_S = 0.5
_TOO_EARLY = {"instant": (), "fast": ("tentative",), "safe": ("tentative", "debited")}


def _cancelling(
    to_json: Callable[P, Json],
) -> Callable[Concatenate[Calls, P], Coroutine[Any, Any, Outcome]]:
    """Makes `Calls.cancel`, which has the arguments of `to_json`."""

    async def cancel(self: Calls, /, *args: P.args, **payment: P.kwargs) -> Outcome:
        """Ends the doubt about a payment whose error said that it `may_have_happened`.

        It takes the arguments of `transfer`, except `tier`, `downgrade`, `after` and
        `wait_for_funds`. If the payment was accepted, this gives its status and undoes nothing.
        Otherwise it is rejected as `cancelled`, which uses up its key. `transfer` does this by
        itself if it has lost an answer and is then refused by a cap.
        """
        body = to_json(*args, **payment)
        with _about_an_earlier_call():
            return await self._submit("transfers/cancel", body["from"], body)

    return cancel


class Calls:
    def __init__(self, sender: Sender):
        self._sender = sender

    async def open_wallets(self, ids: Iterable[int], *, asset: str | None = None) -> int:
        """Opens those that are not open yet, and says how many it made.

        No wallet is counted twice, and one whose answer was lost is not counted at all. After
        `wallet_closed`, all the others are open.

        They hold `asset` for life, such as "EUR". One that holds another raises `asset_mismatch`.
        After any error some may be open, unless its `may_have_happened` is false.
        """
        ids, closed, created = listed(ids, "ids"), None, 0
        for at in range(0, len(ids), _OPEN_SIZE):
            body = _with_asset({"ids": ids[at : at + _OPEN_SIZE]}, asset)
            request = Request("POST", "wallets", matching.is_for_opening, body)
            try:
                created += (await self._sender.call(request))["created_count"]
            except TollgateError as error:
                error.may_have_happened |= at > 0
                if error.code != "wallet_closed":
                    raise
                closed = closed or error
        if closed:
            raise closed
        return created

    async def close_wallet(self, id: int) -> None:
        """Closes an empty wallet, for good."""
        deadline = Deadline(self._sender.deadline_s)
        path = wallet_path(id)
        try:
            await self._sender.call(Request("DELETE", path, matching.is_for_wallet, id), deadline)
        except TollgateError as error:
            if not (version := error.problem.get("close_version")):
                raise
            path = with_query(path, close_version=format(version))
            await self._sender.call(Request("DELETE", path, matching.is_for_wallet, id), deadline)

    async def wallet(self, id: int) -> Wallet:
        """A wallet's balances."""
        return await self._wallet(id)

    async def balance_at(self, id: int, at_ms: int) -> PastBalance:
        """A wallet's final balance at the end of a Unix millisecond."""
        path = with_query(wallet_path(id), at_ms=format(at_ms))
        request = Request("GET", path, partial(matching.is_for_past_balance, at_ms), id)
        return PastBalance.from_json(await self._sender.call(request))

    async def wallets(self, ids: Iterable[int]) -> list[Wallet | None]:
        """Any number of wallets, in order, with None for one that was never opened.

        Each is read by itself, so together they are not the books of a single moment.
        """
        ids = listed(ids, "ids")
        wallets: list[Wallet | None] = []
        for at in range(0, len(ids), _READ_SIZE):
            some = ids[at : at + _READ_SIZE]
            path = with_query("wallets", ids=",".join(map(format, some)))
            answer = await self._sender.call(Request("GET", path, matching.is_for_wallets, some))
            wallets += [Wallet.from_json(each) if each else None for each in answer["wallets"]]
        return wallets

    async def issue(
        self,
        *,
        key: str,
        to: int,
        amount: int,
        asset: str | None = None,
        reference: str | None = None,
    ) -> Outcome:
        """Makes new money. It is rejected unless `asset` is the wallet's."""
        body = _with_asset({"key": key, "to": to, "amount": amount}, asset)
        return await self._submit("issues", to, with_reference(body, reference))

    async def redeem(
        self,
        *,
        key: str,
        payer: int,
        amount: int,
        asset: str | None = None,
        reference: str | None = None,
        after: Sequence[str] = (),
        wait_for_funds: bool = True,
    ) -> Outcome:
        """Takes final money out of the ledger. It must name the wallet's `asset`.

        `after` and `wait_for_funds` are as for a transfer.
        """
        body = {"key": key, "from": payer, "amount": amount}
        body = with_funding(_with_asset(body, asset), after, wait_for_funds)
        return await self._submit("redemptions", payer, with_reference(body, reference))

    async def transfer(
        self,
        *,
        key: str,
        payer: int,
        payee: int | None = None,
        amount: int | None = None,
        legs: Legs | None = None,
        reference: str | None = None,
        hold: str | None = None,
        keep: bool = False,
        refund_of: str | None = None,
        leg: int | None = None,
        up_to: bool = False,
        force: bool = False,
        tier: Tier = "safe",
        downgrade: bool = True,
        after: Sequence[str] = (),
        wait_for_funds: bool = True,
    ) -> Outcome:
        """Pays, and returns at the tier asked for. `settle` gives the outcome that is terminal.

        Give `payee` and `amount`, or up to 16 pairs of them as `legs`. The payer is debited their
        sum or nothing, and a leg whose payee is unknown or closed comes back alone.

        With `hold` the money comes from that hold, whose rest is released unless `keep` is true.

        With `refund_of` it pays that payment back, or its `leg` if it had several, and needs no
        `payee`. It is rejected if the refunds would add up to more than was paid.

        With `up_to` it pays what the payer has, up to `amount`, and the outcome says how much. With
        `force` it ignores the payer's floor and freeze, which needs the `force` scope.

        `after` names up to 8 transfers whose money this one may need. While one of them may still
        arrive, the payment is not rejected for lack of funds, but tried again until the deadline.
        The same holds for every overdraft while any shard is away. The error then has the code
        `funds_pending` and names that shard, and `may_have_happened` is False unless an answer was
        lost. With `wait_for_funds=False` it awaits no money but that of `after`, so an overdraft is
        rejected at once.
        """
        body = payment_json(
            key, payer, payee, amount, legs, reference, hold, keep, refund_of, leg, up_to, force
        )
        body = with_funding(with_terms(body, tier, downgrade), after, wait_for_funds)
        deadline = Deadline(self._sender.deadline_s)
        try:
            return await self._submit("transfers", payer, body, deadline)
        except TollgateError as error:
            # Every resend may meet the same cap, so none would ever tell what the lost try did.
            if error.code != "capped" or not error.may_have_happened:
                raise
        with _about_an_earlier_call():
            return await self._submit("transfers/cancel", payer, body, deadline)

    cancel = _cancelling(payment_json)

    async def batch(self, payments: Sequence[Payment]) -> list[Outcome | TollgateError]:
        """Makes any number of payments, and gives each one's outcome or error, in order.

        Every row is tried once before any is tried again, so rows for a dead shard do not hold up
        the others. It gives up once `deadline_s` has passed in which no row was decided.
        """
        # The caller may change its list while this waits.
        payments = list(payments)
        # It must not raise once it has paid some of its rows.
        for payment in islice(payments, _BATCH_SIZE, None):
            encode(payment.to_json())
        batch, left = Batch(payments), list(range(len(payments)))
        deadline = Deadline(self._sender.deadline_s)
        while (last_sent_at := await self._send_rows(batch, left, deadline)) is not None:
            left = [row for row in left if batch.should_retry(row)]
            if deadline.allows_try() and (payers := batch.unreached_payers(left)):
                await self._sender.find_better_for(payers, deadline)
            is_refused = any(is_sure_refusal(batch.results[row]) for row in left)
            try_s = time_to_repeat_s(last_sent_at) if is_refused else 0.0
            if not left or not await self._sender.pause(deadline, try_s):
                break
        return [batch.results[row] for row in range(len(payments))]

    async def group(self, members: Iterable[Payment | Authorization]) -> list[Outcome]:
        """Makes up to 16 payments and holds: all of them, in order, or none.

        Their payers must be of one family. If one is rejected, so are the others, and their
        `caused_by` names it. A payee of another family may still return its member. A group is
        never instant. After an error, send the same group again: that never pays twice.
        """
        rows = [member.to_json() for member in members]
        body, payer = {"atomic": True, "transfers": rows}, rows[0]["from"] if rows else None
        request = Request("POST", "transfers/batch", matching.is_for_group, body, payer)
        return [*map(Outcome.from_json, (await self._sender.call(request))["results"])]

    async def lookup(
        self, id: str, *, ticket: str | None = None, wait: Tier = "instant"
    ) -> Outcome:
        """A transfer's status once it satisfies `wait`, or as it is when the deadline passes."""
        deadline, adopts_ticket = Deadline(self._sender.deadline_s), not ticket
        while True:
            path = partial(_lookup_path, id, ticket, wait, deadline)
            try:
                with _about_an_earlier_call():
                    request = Request("GET", path, matching.is_for_lookup, id)
                    outcome = Outcome.from_json(await self._sender.call(request, deadline))
            except TollgateError as error:
                # A token that can only read is told a ticket, but may not show it.
                if error.code != "forbidden" or not adopts_ticket or not ticket:
                    raise
                ticket, adopts_ticket = None, False
                continue
            is_over = (
                outcome.status not in _TOO_EARLY[wait] or deadline.end - monotonic() < _ANSWER_S
            )
            if is_over or not await self._sender.pause(deadline, _ANSWER_S / 2):
                return outcome
            if adopts_ticket:
                ticket = ticket or outcome.ticket

    async def settle(self, outcome: Outcome) -> Outcome:
        """Follows a payment until it is terminal. If that raises, call it again."""
        try:
            outcome = await self._follow_as_payer(outcome)
        except TollgateError as error:
            if error.code != "forbidden":
                raise
            outcome = await self._follow_as_reader(outcome)
        if not outcome.terminal:
            detail = f"{outcome.id} is still {outcome.status}"
            raise TollgateError("unavailable", detail, status=503, may_have_happened=True)
        return outcome

    async def authorize(
        self,
        *,
        key: str,
        payer: int,
        amount: int,
        expires_in_ms: int | None = None,
        replaces: str | None = None,
        may_grow: bool = True,
        reference: str | None = None,
        after: Sequence[str] = (),
        wait_for_funds: bool = True,
    ) -> Hold:
        """Holds money for transfers that name its `id` as their `hold`, by default for 7 days.

        The hold that it `replaces` is voided in the same step, which raises or lowers it to
        `amount`. If this is rejected, that one stays. With `may_grow=False` it takes no more than
        that one has left, which even a frozen wallet may do.
        """
        body = authorization_json(
            key, payer, amount, expires_in_ms, replaces, may_grow, reference, after, wait_for_funds
        )
        request = Request("POST", "holds", matching.is_for_authorization, body, payer)
        return Hold.from_json(await self._sender.call(request))

    async def hold(self, id: str) -> Hold:
        """What has become of a hold."""
        request = Request("GET", _hold_path(id), matching.is_for_lookup, id)
        with _about_an_earlier_call():
            return Hold.from_json(await self._sender.call(request))

    async def holds(self, wallet: int) -> list[Hold]:
        """A wallet's active holds, the first to expire first. It reads 1,000 at a time."""
        holds: list[Hold] = []
        cursor = None
        while True:
            path = with_query(f"{wallet_path(wallet)}/holds", limit=1_000, cursor=cursor)
            page = await self._sender.call(Request("GET", path, matching.is_for_holds, wallet))
            holds += map(Hold.from_json, page["holds"])
            if not (cursor := page["next"]):
                return holds

    async def void(self, id: str) -> Hold:
        """Releases what a hold has left. If it has ended already, `status` says how."""
        request = Request("POST", f"{_hold_path(id)}/void", partial(matching.is_for_void, id), {})
        return Hold.from_json(await self._sender.call(request))

    async def pay_run(
        self,
        name: str,
        rows: Iterable[Row],
        *,
        owner: int | None = None,
        tier: Tier = "safe",
        hold_for_ms: int | None = None,
        count: int | None = None,
        total: int | None = None,
        dry_run: bool = False,
        amend: int | None = None,
        again: bool = False,
    ) -> Run:
        """Pays the unpaid rows of a named run, such as a payroll. Check that it is `completed`.

        After an error, call it again: no row is paid twice. It raises `conflict` for other rows
        unless `amend` is the run's revision, and for rows that another run of the `owner` has had
        unless `again` is true. `Run.of_conflict` then says what differs.

        If rows are unpaid while an earlier try may still pay them, it raises `unavailable`. To give
        such a run up, amend it to its paid rows.
        """
        body: Json = {"name": name, "owner": owner, "rows": [row.to_json() for row in rows]}
        body |= {"tier": tier, "hold_for_ms": hold_for_ms, "count": count, "total": total}
        body |= {"dry_run": dry_run, "amend": amend, "again": again}
        request = Request("POST", "runs", is_for_run, body)
        answer = await self._sender.call(request)
        if request.is_in_doubt and not dry_run and answer["status"] != "completed":
            raise still_in_doubt(answer)
        return Run.from_json(answer)

    async def run(self, name: str, *, owner: int | None = None) -> Run:
        """What has become of each row of a run."""
        path = with_query(f"runs/{quote(name, safe='')}", owner=owner)
        request = Request("GET", path, is_for_run, {"name": name, "owner": owner})
        with _about_an_earlier_call():
            return Run.from_json(await self._sender.call(request))

    async def set_frozen(self, id: int, frozen: bool) -> Wallet:
        """Stops a wallet from paying, or lets it pay again. This needs the `freeze` scope.

        It raises `conflict` if it would undo a change that was made during the call.
        """
        deadline = Deadline(self._sender.deadline_s)
        read = await self._wallet(id, deadline)
        body: Json = {"frozen": frozen}
        if read.freeze_version:
            body["freeze_version"] = read.freeze_version
        request = Request("PATCH", wallet_path(id), partial(matching.is_for_freeze, id), body, id)
        return Wallet.from_json(await self._sender.call(request, deadline))

    async def set_bounds(
        self,
        id: int,
        *,
        min: int | None = None,
        max: int | EllipsisType | None = ...,
        bounds_version: int | None = None,
    ) -> Wallet:
        """Sets a wallet's floor, its ceiling or both. `max=None` takes the ceiling away.

        It raises `conflict` if it would undo a change that was made since `bounds_version` was
        read, or without that during the call. This needs the `admin` scope.
        """
        deadline = Deadline(self._sender.deadline_s)
        if bounds_version is None:
            bounds_version = (await self._wallet(id, deadline)).bounds_version
        body: Json = {"bounds_version": bounds_version}
        if min is not None:
            body["min"] = min
        if max is not ...:
            body["max"] = max
        request = Request("PATCH", wallet_path(id), partial(matching.is_for_bounds, id), body, id)
        return Wallet.from_json(await self._sender.call(request, deadline))

    async def status(self) -> Json:
        """Every shard's state, as `GET /v1/status` gives it."""
        return await self._sender.call(Request("GET", "status", matching.is_for_status, None))

    async def audit(self) -> Json:
        """Takes a checkpoint, and gives its sums and whether it is `balanced`.

        This needs the `audit` scope. A sum above 2^53-1 is a string, so read each with `int`.
        """
        request = Request("POST", "checkpoints", matching.is_for_audit, {}, is_slow=True)
        return await self._sender.call(request)

    async def _follow_as_payer(self, outcome: Outcome) -> Outcome:
        if outcome.ticket or (("~" in outcome.id or outcome.group) and not outcome.terminal):
            # Never by sending it again: after a failover that would be a new attempt. Nor can one
            # leg, or one member of a group, be sent again alone.
            outcome = await self.lookup(outcome.id, ticket=outcome.ticket, wait="safe")
        elif not outcome.terminal:
            # Its debit is committed, so this only waits, and needs no scope that paying did not.
            assert outcome.payer
            legs = [(leg.payee, leg.amount) for leg in outcome.legs] or None
            amount = None if legs else outcome.requested or outcome.amount
            named = ("key", "payer", "payee", "reference", "hold", "keep", "refund_of", "leg")
            same = {name: getattr(outcome, name) for name in (*named, "up_to", "force")}
            body = payment_json(**same, amount=amount, legs=legs)
            with _about_an_earlier_call():
                outcome = await self._submit("transfers", outcome.payer, body)
        return outcome

    async def _follow_as_reader(self, outcome: Outcome) -> Outcome:
        """A reader may neither show a ticket nor pay again, so it learns only what has the ID."""
        found = await self.lookup(outcome.id, wait="safe")
        if _content(found) == _content(outcome):
            return found
        if outcome.ticket and found.status != "tentative":
            return replace(outcome, status="reverted", reason="superseded", ticket=None)
        detail = f"another transfer now has the ID {outcome.id}"
        raise TollgateError("conflict", detail, status=409, may_have_happened=True)

    async def _wallet(self, id: int, deadline: Deadline | None = None) -> Wallet:
        request = Request("GET", wallet_path(id), matching.is_for_wallet, id, wallet=id)
        return Wallet.from_json(await self._sender.call(request, deadline))

    async def _submit(
        self, path: str, wallet: int, body: Json, deadline: Deadline | None = None
    ) -> Outcome:
        request = Request("POST", path, matching.is_for_transfer, body, wallet)
        return Outcome.from_json(await self._sender.call(request, deadline))

    async def _send_rows(self, batch: Batch, rows: list[int], deadline: Deadline) -> float | None:
        """Tries each of the rows once, a chunk at a time. Says when its last request began."""
        sent_at = None
        for start in range(0, len(rows), _BATCH_SIZE):
            end = start + _BATCH_SIZE
            if not (chunk := batch.select(rows[start:end])):
                continue
            sent_at, body = monotonic(), {"transfers": batch.to_json(chunk)}
            request = Request("POST", "transfers/batch", matching.is_for_batch, body)
            try:
                answers = (await self._sender.send(request, deadline))["results"]
            except TollgateError as error:
                record = (
                    batch.record_deadline if deadline.has_cut_off(error) else batch.record_failure
                )
                record(chunk, error, sent=True)
                if error.transient or error.code in MISDIRECTED:
                    # The gateway failed, and not a shard, so no later row need overtake these.
                    record(rows[end:], error, sent=False)
                    break
                continue
            if request.is_in_doubt:
                batch.record_failure(chunk, TollgateError.from_json(UNCOMMITTED), sent=True)
            for row, answer in zip(chunk, answers, strict=True):
                batch.record(row, answer)
            if not all(map(batch.should_retry, chunk)):
                deadline.renew()
        return sent_at


def _content(it: Outcome) -> tuple[object, ...]:
    legs = [(leg.payee, leg.amount) for leg in it.legs]
    return it.payer, it.payee, it.amount, legs, it.reference, it.hold, it.keep, it.refund_of


def _lookup_path(id: str, ticket: str | None, wait: Tier, deadline: Deadline) -> str:
    left_s = deadline.end - monotonic()
    wait_s = max(left_s / 2, left_s - _ANSWER_S)
    timeout_ms = max(1, int(1000 * wait_s)) if wait_s < _LOOKUP_WAIT_S else None
    path = f"transfers/{quote(id, safe='')}"
    return with_query(path, wait=wait, ticket=ticket or None, timeout_ms=timeout_ms)


def _with_asset(body: Json, asset: str | None) -> Json:
    return body if asset is None else body | {"asset": asset}


def _hold_path(id: str) -> str:
    return f"holds/{quote(id, safe='')}"


@contextmanager
def _about_an_earlier_call() -> Iterator[None]:
    """Whatever a failed request did itself, it has not ruled out the payment that it is about."""
    try:
        yield
    except TollgateError as error:
        error.may_have_happened = True
        raise
