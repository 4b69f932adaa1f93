"""Runs: named lists of payments, such as payrolls. The gateway drives them."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Literal

from ._types import Json, TollgateError, with_reference


@dataclass(frozen=True, kw_only=True)
class Row:
    """One payment of a run."""

    payer: int
    payee: int
    amount: int
    reference: str | None = None
    """Up to 128 bytes of your own text, which both sides see."""
    key: str | None = None
    """In place of a key that is derived from the run's name. Give it to every row or none."""

    def to_json(self) -> Json:
        body = {"from": self.payer, "to": self.payee, "amount": self.amount, "key": self.key}
        return with_reference(body, self.reference)


@dataclass(frozen=True, kw_only=True)
class RowOutcome:
    """What has become of one row of a run."""

    id: str
    """The ID of its latest attempt."""
    payer: int
    payee: int
    amount: int
    reference: str | None
    status: str
    """A transfer's status, or `unpaid`, `unknown`, `conflict` or `repeat`."""
    reason: str | None
    earlier: bool
    """Whether it was paid before the request that gave this answer."""
    row: int | None = None
    """Its place in its list, from 1."""

    @classmethod
    def from_json(cls, json: Json) -> RowOutcome:
        return cls(
            id=json["id"],
            payer=int(json["from"]),
            payee=int(json["to"]),
            amount=int(json["amount"]),
            reference=json.get("reference"),
            status=json["status"],
            reason=json.get("reason"),
            earlier=json["earlier"],
            row=json.get("row"),
        )


@dataclass(frozen=True, kw_only=True)
class Run:
    """A run, and what has become of each row. Every row is paid only if it is `completed`."""

    name: str
    owner: int | None
    revision: int
    """What an amendment must name. It is 0 if the run is not recorded."""
    status: Literal["completed", "ready", "incomplete", "declined", "conflict"]
    detail: str | None
    """Why it has stopped, unless only single rows have failed."""
    rows: list[RowOutcome]
    missing: list[RowOutcome]
    """The recorded rows that the request lacks."""

    @classmethod
    def from_json(cls, json: Json) -> Run:
        return cls(
            name=json["name"],
            owner=int(json["owner"]) if json.get("owner") else None,
            revision=json["revision"],
            status=json["status"],
            detail=json.get("detail"),
            rows=[*map(RowOutcome.from_json, json["rows"])],
            missing=[*map(RowOutcome.from_json, json["missing"])],
        )

    @classmethod
    def of_conflict(cls, error: TollgateError) -> Run | None:
        """The run that `error` tells of: what differs in a `conflict`, or what is in doubt."""
        run = error.problem.get("run")
        return cls.from_json(run) if run else None


def still_in_doubt(answer: Json) -> TollgateError:
    """Stands for an answer with unpaid rows, which an unanswered try may yet pay."""
    detail = (
        f"the run is {answer['status']} ({answer.get('detail') or 'some rows are unpaid'}), but an "
        "earlier try got no answer and may still pay it; send it again, or give it up by amending "
        f"revision {answer['revision']} to its paid rows"
    )
    problem = {"code": "unavailable", "detail": detail, "status": 503, "run": answer}
    return TollgateError.from_json(problem)


def is_for_run(asked: Json, answer: Json) -> bool:
    """See `_matching`. A read names no rows."""
    run = Run.from_json(answer)
    paid = [(row.payee, row.amount) for row in run.rows]
    has_rows = "rows" not in asked or paid == [
        (int(row["to"]), int(row["amount"])) for row in asked["rows"]
    ]
    return run.name == asked["name"] and (run.owner or 0) == int(asked["owner"] or 0) and has_rows
