"""What is known of each row of a batch, over all the requests that it takes."""

from __future__ import annotations

import re
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Sequence

from ._types import Json, Outcome, Payment, TollgateError, payee_of

# A UUIDv7 that has a time. Such a key is invalid only while that time is too far ahead.
_DATED_KEY = re.compile(r"(?!0{8}-0{4})[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[\da-f]{4}-[\da-f]{12}")
_AFTER_MAX = 8

_FUNDING_UNDECIDED = {
    "code": "funds_pending",
    "detail": "an earlier row that it names is not decided; send both again",
    "status": 429,
    "effect": "none",
}
_BEHIND_UNSENT_ROW = _FUNDING_UNDECIDED | {
    "detail": "an earlier row of its payer is not decided; send both again"
}
# Stands for a `tentative` answer after a try that may have had an effect. That try may still be on
# its way, and could revive the payment if it were lost. So only a committed status is given out.
UNCOMMITTED = {
    "code": "unavailable",
    "detail": "it was sent more than once, and has not committed yet; send it again",
    "status": 503,
    "effect": "unknown",
}


def _payees(payment: Payment) -> list[str]:
    only = payee_of(payment.payee, payment.refund_of)
    return [str(to) for to, _ in payment.legs] if payment.legs else [str(only)]


def _fundings(payments: Sequence[Payment]) -> dict[int, list[int]]:
    """For each row that names any, the earlier rows that it names, and that pay its payer."""
    fundings: dict[int, list[int]] = {}
    if not any(payment.after or payment.refund_of for payment in payments):
        return fundings
    earlier: dict[tuple[str, str], int] = {}
    for row, payment in enumerate(payments):
        if ids := (*payment.after, payment.refund_of) if payment.refund_of else payment.after:
            named = [(str(id).partition("~")[0], str(payment.payer)) for id in ids]
            fundings[row] = [earlier[each] for each in named if each in earlier]
        for payee in _payees(payment):
            earlier[f"{payment.payer}:{payment.key}", payee] = row
    return fundings


class Batch:
    """The latest result of each row. A row is known by its index."""

    def __init__(self, payments: Sequence[Payment]):
        self.results: dict[int, Outcome | TollgateError] = {}
        self._payments = payments
        # The rows whose last result is that of a whole request, and so says nothing of the row.
        self._unanswered: set[int] = set()
        # For each payer, in order, the rows that were left waiting for a funding.
        self._waiting: dict[str, list[int]] = {}
        self._fundings = _fundings(payments)
        # For each payer, in order, the rows that pay it, without some that are decided.
        self._incoming: dict[str, deque[int]] = {str(it.payer): deque() for it in payments}
        for row, payment in enumerate(payments):
            for payee in self._incoming.keys() & _payees(payment):
                self._incoming[payee].append(row)
        # For each payer that some row pays, its own rows, likewise.
        self._outgoing: dict[str, deque[int]] = {
            payer: deque() for payer, rows in self._incoming.items() if rows
        }
        for row, payment in enumerate(payments if self._outgoing else ()):
            if (own := self._outgoing.get(str(payment.payer))) is not None:
                own.append(row)
        self._first_incoming = {payer: rows[0] for payer, rows in self._incoming.items() if rows}

    def record(self, row: int, answer: Json) -> None:
        """Takes the gateway's answer for one row, which is a transfer or a problem."""
        self._unanswered.discard(row)
        last = self.results.get(row)
        unsure = isinstance(last, TollgateError) and last.may_have_happened
        if unsure and answer.get("status") == "tentative":
            answer = UNCOMMITTED
        if "code" not in answer:
            self.results[row] = Outcome.from_json(answer)
            self._set_waiting(row, False)
            return
        error = TollgateError.from_json(answer)
        # One try's refusal says nothing of an earlier try whose answer was lost.
        error.may_have_happened |= unsure
        self.results[row] = error
        self._note_failure(row)

    def record_failure(self, rows: Iterable[int], error: TollgateError, *, sent: bool) -> None:
        """Takes the failure of a whole request, for its own rows or for those behind it."""
        effect = "unknown" if sent and error.may_have_happened else "none"
        problem = {"code": error.code, "detail": error.detail, "status": error.status}
        for row in rows:
            self.record(row, problem | {"effect": effect})
            self._unanswered.add(row)
            self._note_failure(row)

    def record_deadline(self, rows: Iterable[int], error: TollgateError, *, sent: bool) -> None:
        """Takes a failure at the deadline, which says less about a row than an earlier one did."""
        for row in rows:
            if isinstance(last := self.results.get(row), TollgateError):
                last.may_have_happened |= sent and error.may_have_happened
            else:
                self.record_failure([row], error, sent=sent)

    def select(self, chunk: Sequence[int]) -> list[int]:
        """The rows of a chunk that may be sent. The others are answered `funds_pending`.

        The gateway makes a row wait for a funding in the same request. It knows nothing of a
        funding that an earlier request left undecided, so that row would be rejected for good.
        Nor does it know of a payer's undecided row, whose money a later row could take if that
        still waits for its funding, or if the later row's own funding is undecided.
        """
        if not self._fundings and not self._waiting and not self._outgoing:
            return sorted(chunk)
        selected: set[int] = set()
        sent, payers = set(chunk), {str(self._payments[row].payer) for row in chunk}
        exposed_after = {
            payer: max(
                self._first_missing(self._outgoing[payer], sent),
                self._first_missing(self._incoming[payer], set()),
            )
            for payer in payers & self._outgoing.keys()
        }
        for row in chunk:
            payer = str(self._payments[row].payer)
            waiting = self._waiting.get(payer)
            fundings = self._fundings.get(row, ())
            if not all(each in selected or self._is_decided(each) for each in fundings):
                self.record(row, _FUNDING_UNDECIDED)
            elif (waiting and waiting[0] < row) or exposed_after.get(payer, row) < row:
                self.record(row, _BEHIND_UNSENT_ROW)
            else:
                selected.add(row)
                self._set_waiting(row, False)
        return sorted(selected)

    def to_json(self, rows: Sequence[int]) -> list[Json]:
        """The rows of one request.

        The gateway knows of the fundings in that request alone. So a row names itself if another
        earlier row that pays its payer is undecided, and is then not rejected for lack of funds.
        """
        sent = set(rows)
        payers = {str(self._payments[row].payer) for row in rows}
        missing = {payer: self._first_missing(self._incoming[payer], sent) for payer in payers}
        bodies = [self._payments[row].to_json() for row in rows]
        for row, body in zip(rows, bodies, strict=True):
            payment = self._payments[row]
            # It must wait for the money of earlier rows, which may have gone in another request.
            if self._first_incoming.get(str(payment.payer), row) < row:
                body.pop("wait_for_funds", None)
            named = body.get("after") or []
            if missing[str(payment.payer)] < row and len(named) <= _AFTER_MAX:
                body["after"] = [*named[: _AFTER_MAX - 1], f"{payment.payer}:{payment.key}"]
        return bodies

    def should_retry(self, row: int) -> bool:
        """Whether the row's last try failed for a passing reason."""
        result = self.results[row]
        return isinstance(result, TollgateError) and result.transient

    def unreached_payers(self, rows: Iterable[int]) -> set[int]:
        """The payers of those rows whose shard a gateway has said that it did not reach."""
        return {
            int(self._payments[row].payer)
            for row in rows
            if row not in self._unanswered and self.results[row].status == 503
        }

    def _first_missing(self, rows: deque[int], sent: set[int]) -> int:
        """The first of these rows that is neither decided nor among those `sent`."""
        while rows and self._is_decided(rows[0]):
            rows.popleft()
        missing = (row for row in rows if row not in sent and not self._is_decided(row))
        return next(missing, len(self._payments))

    def _note_failure(self, row: int) -> None:
        result = self.results[row]
        is_pending = isinstance(result, TollgateError) and result.code == "funds_pending"
        lacks_funding = is_pending or not all(map(self._is_decided, self._fundings.get(row, ())))
        self._set_waiting(row, lacks_funding and not self._is_decided(row))

    def _set_waiting(self, row: int, is_waiting: bool) -> None:
        if not is_waiting and not self._waiting:
            return
        rows = self._waiting.setdefault(str(self._payments[row].payer), [])
        at = bisect_left(rows, row)
        if rows[at : at + 1] == [row]:
            del rows[at]
        if is_waiting:
            rows.insert(at, row)

    def _is_decided(self, row: int) -> bool:
        result = self.results.get(row)
        if not isinstance(result, TollgateError):
            return result is not None
        # This client sends none of the others again, but its caller may.
        is_refused_for_now = result.code in ("capped", "unauthenticated")
        is_dated = _DATED_KEY.fullmatch(str(self._payments[row].key)) is not None
        is_early = result.code == "invalid_key" and (is_dated or not result.may_have_happened)
        is_undecided = row in self._unanswered or is_refused_for_now
        return not (result.transient or is_undecided or is_early)
