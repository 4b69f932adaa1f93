"""What goes in and what comes back. Large numbers arrive as strings, and leave here as ints."""

from __future__ import annotations

import secrets
import time
import uuid
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, NamedTuple, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
Tier = Literal["instant", "fast", "safe"]
Order = Literal["newest", "oldest"]
Status = Literal[
    "tentative", "debited", "completed", "refunded", "partly_refunded", "reverted", "rejected"
]
Kind = Literal["payment", "issue", "redemption", "hold"]
HoldStatus = Literal["active", "captured", "voided", "expired", "rejected"]
# The client's own codes for a URL at which no request can succeed.
MISDIRECTED = ("tls_failed", "not_a_gateway")


def new_key() -> str:
    """A fresh UUIDv7. Store it before you send it, so that a restart sends the same one."""
    now_ms = time.time_ns() // 1_000_000
    bits = now_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


def listed(items: Iterable[T], name: str) -> list[T]:
    """A string is iterable too, and the gateway would take each of its digits for a number."""
    if isinstance(items, str | bytes | bytearray):
        raise TypeError(f"{name} must be a collection of numbers, not {items!r}")
    return list(items)


def _optional(number: int | str | None) -> int | None:
    return None if number is None else int(number)


def _new(cls: type[T], fields: Json) -> T:
    """A frozen class's own `__init__` takes several times as long."""
    instance = object.__new__(cls)
    object.__setattr__(instance, "__dict__", fields)
    return instance


class Leg(NamedTuple):
    """One payee of a payment that has several. A plain pair will do too."""

    payee: int
    amount: int


Legs = Sequence[tuple[int, int]]


@dataclass(frozen=True, kw_only=True)
class Payment:
    """A payment to make. Its key names it within the payer's wallet."""

    key: str
    payer: int
    payee: int | None = None
    amount: int | None = None
    legs: Legs | None = None
    """Up to 16 payees and their amounts, in place of `payee` and `amount`."""
    reference: str | None = None
    """Up to 128 bytes of your own text, which both sides see."""
    hold: str | None = None
    """The ID of a hold to take the money from. Its rest is released, unless `keep` is true."""
    keep: bool = False
    refund_of: str | None = None
    """The ID of the payment that this one pays back, with `leg` if that had several."""
    leg: int | None = None
    up_to: bool = False
    """Whether it pays what the payer has, up to `amount`."""
    force: bool = False
    """Whether it ignores the payer's floor and freeze."""
    tier: Tier = "safe"
    downgrade: bool = True
    after: Sequence[str] = ()
    """Up to 8 IDs of transfers whose money it may need."""
    wait_for_funds: bool = True
    """With False it awaits no other money, unless an earlier row pays its payer."""

    def __post_init__(self) -> None:
        # An iterator would be empty by the time of a resend.
        for name in ("legs", "after"):
            if isinstance(given := getattr(self, name), Iterator):
                object.__setattr__(self, name, tuple(given))
        if isinstance(self.legs, Collection):
            _legs_json(self.legs)

    def to_json(self) -> Json:
        body = payment_json(
            self.key,
            self.payer,
            self.payee,
            self.amount,
            self.legs,
            self.reference,
            self.hold,
            self.keep,
            self.refund_of,
            self.leg,
            self.up_to,
            self.force,
        )
        body = with_terms(body, self.tier, self.downgrade)
        return with_funding(body, self.after, self.wait_for_funds)


@dataclass(frozen=True, kw_only=True)
class Authorization:
    """A hold to grant as a member of a group. It has the arguments of `authorize`."""

    key: str
    payer: int
    amount: int
    expires_in_ms: int | None = None
    replaces: str | None = None
    may_grow: bool = True
    reference: str | None = None
    after: Sequence[str] = ()
    wait_for_funds: bool = True

    def to_json(self) -> Json:
        return {"kind": "hold"} | authorization_json(**vars(self))


def authorization_json(
    key: str,
    payer: int,
    amount: int,
    expires_in_ms: int | None,
    replaces: str | None,
    may_grow: bool,
    reference: str | None,
    after: Sequence[str],
    wait_for_funds: bool,
) -> Json:
    body: Json = {"key": key, "from": payer, "amount": amount, "expires_in_ms": expires_in_ms}
    if replaces is not None or may_grow is not True:
        body.update(replaces=replaces, may_grow=may_grow)
    return with_reference(with_funding(body, after, wait_for_funds), reference)


def payment_json(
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
) -> Json:
    """What a resend must repeat. The gateway says what is missing, or is there twice."""
    body: Json = {"key": key, "from": payer, "to": payee, "amount": amount}
    if legs is not None:
        body["legs"] = _legs_json(legs)
    if hold is not None or keep:
        body.update(hold=hold, keep=keep)
    if refund_of is not None or leg is not None:
        body.update(refund_of=refund_of, leg=leg)
    if up_to is not False:
        body["up_to"] = up_to
    if force is not False:
        body["force"] = force
    return with_reference(body, reference)


def _legs_json(legs: Legs) -> list[Json]:
    return [{"to": to, "amount": part} for to, part in (listed(leg, "a leg") for leg in legs)]


def with_terms(body: Json, tier: Tier, downgrade: bool) -> Json:
    """Adds what a resend may change."""
    body["tier"] = tier
    if downgrade is not True:
        body["downgrade"] = downgrade
    return body


def with_funding(body: Json, after: Sequence[str], wait_for_funds: bool) -> Json:
    """Adds which money it awaits. A resend may change that too."""
    if wait_for_funds is not True:
        body["wait_for_funds"] = wait_for_funds
    if after := list(after):
        body["after"] = after
    return body


def payee_of(payee: int | str | None, refund_of: str | None) -> int | str:
    """A refund need not name its payee."""
    return payee or str(refund_of or 0).partition(":")[0]


def with_reference(body: Json, reference: str | None) -> Json:
    return body if reference is None else body | {"reference": reference}


@dataclass(frozen=True, kw_only=True)
class LegOutcome:
    """How far one leg of a payment has got. Its events have its `id`."""

    id: str
    payee: int
    amount: int
    status: Status
    reason: str | None

    @classmethod
    def from_json(cls, json: Json) -> LegOutcome:
        same = {name: json[name] for name in ("id", "status", "reason")}
        return cls(**same, payee=int(json["to"]), amount=int(json["amount"]))


# The fields that only some outcomes have, and that need no conversion.
_OUTCOME_OPTIONS = frozenset(
    ("asset", "force", "up_to", "shard", "run", "group", "member", "member_count")
    + ("hold", "keep", "hold_status", "replaces", "may_grow")
    + ("refund_of", "part_of", "leg", "leg_count")
)


@dataclass(frozen=True, kw_only=True)
class Outcome:
    """How far a transfer has got. A rejection or a revert is an outcome, not an error."""

    id: str
    key: str
    payer: int | None
    payee: int | None
    amount: int
    status: Status
    tier: Tier
    downgraded: str | None
    reason: str | None
    caused_by: str | None
    ticket: str | None
    depends_on: tuple[str, ...]
    reference: str | None = None
    hold: str | None = None
    keep: bool = False
    refund_of: str | None = None
    leg: int | None = None
    """If this is one leg, its index among `leg_count`. For a refund, the leg that it names."""
    leg_count: int | None = None
    legs: tuple[LegOutcome, ...] = ()
    """If it has any, `payee` is None and `amount` is their sum."""
    asset: str | None = None
    """What it moves. None is the default asset."""
    kind: Kind = "payment"
    hold_status: HoldStatus | None = None
    """For a hold: what has become of it. Its `status` says only whether it was granted."""
    part_of: str | None = None
    """If this is one leg, the ID of the whole payment."""
    group: str | None = None
    """If it was sent in a group, the ID of that group's first member."""
    member: int | None = None
    """Its index in that group, which has `member_count` members."""
    member_count: int | None = None
    up_to: bool = False
    """If true, `amount` is what it pays, and `requested` the most that was asked for."""
    requested: int | None = None
    force: bool = False
    replaces: str | None = None
    """For a hold that takes the place of another: that one."""
    may_grow: bool | None = None
    """For such a hold: whether it may take more than that one had left."""
    run: Json | None = field(default=None, hash=False)
    """For a hold or a payment that a run has made: that run, as the gateway gives it."""
    term: int | None = None
    """While it is tentative: the term of the leader of `shard` that accepted it."""
    shard: int | None = None

    @property
    def terminal(self) -> bool:
        """Whether the status will never change."""
        return self.status not in ("tentative", "debited")

    @classmethod
    def from_json(cls, json: Json) -> Outcome:
        fields = {
            "id": json["id"],
            "key": json["key"],
            "payer": _optional(json["from"]),
            "payee": _optional(json["to"]),
            "amount": int(json["amount"]),
            "status": json["status"],
            "tier": json["tier"],
            "downgraded": json["downgraded"],
            "reason": json["reason"],
            "caused_by": json["caused_by"],
            "ticket": json["ticket"],
            "depends_on": tuple(json["depends_on"]),
            "reference": json.get("reference"),
            "kind": json.get("kind", "payment"),
            "term": json.get("term"),
        }
        for name in json.keys() & _OUTCOME_OPTIONS:
            fields[name] = json[name]
        if "requested" in json:
            fields["requested"] = int(json["requested"])
        if "legs" in json:
            fields["legs"] = tuple(map(LegOutcome.from_json, json["legs"]))
        return _new(cls, fields)


@dataclass(frozen=True, kw_only=True)
class Wallet:
    """A wallet, now. Only `final` is money: `pending` may be withdrawn."""

    id: int
    final: int
    reserved: int
    pending: int
    depends_on: tuple[str, ...]
    closed: bool
    held: int = 0
    """The part of `final` that only captures of its holds can spend."""
    frozen: bool = False
    asset: str | None = None
    """What it holds. None is the default asset."""
    freeze_version: int = 0
    """Rises with each request to freeze or unfreeze it."""
    min: int = 0
    """Its floor. Below zero it is an overdraft, and `final` may be negative."""
    max: int | None = None
    """Its ceiling, if it has one."""
    bounds_version: int = 0
    """Rises with each change of `min` or `max`."""

    @classmethod
    def from_json(cls, json: Json) -> Wallet:
        fields = {
            "id": int(json["id"]),
            "final": int(json["final"]),
            "reserved": int(json["reserved"]),
            "pending": int(json["pending"]),
            "depends_on": tuple(json["depends_on"]),
            "closed": json["closed"],
            "held": int(json["held"]),
            "frozen": json["frozen"],
            "freeze_version": json.get("freeze_version", 0),
            "min": int(json.get("min", 0)),
            "max": _optional(json.get("max")),
            "bounds_version": json.get("bounds_version", 0),
            "asset": json.get("asset"),
        }
        return _new(cls, fields)


@dataclass(frozen=True, kw_only=True)
class PastBalance:
    """A wallet's final balance after all events through `at_ms`."""

    id: int
    final: int
    asset: str | None
    at_ms: int
    complete: bool
    """Whether its shard has committed something later, so that this can no longer change."""

    @classmethod
    def from_json(cls, json: Json) -> PastBalance:
        same = {name: json[name] for name in ("asset", "at_ms", "complete")}
        return cls(**same, id=int(json["id"]), final=int(json["final"]))


@dataclass(frozen=True, kw_only=True)
class Hold:
    """A hold, now. Unless rejected, `captured`, `released` and `remaining` add up to `amount`."""

    id: str
    key: str
    payer: int
    amount: int
    reference: str | None
    status: HoldStatus
    reason: str | None
    remaining: int
    captured: int
    released: int
    expires_at_ms: int | None
    asset: str | None = None
    group: str | None = None
    """If it was sent in a group, the ID of that group's first member."""
    caused_by: str | None = None
    """The member of that group that was at fault, if that is why it was rejected."""
    replaces: str | None = None
    """The hold whose place it has taken, or was to take."""
    member: int | None = None
    """Its index in its group, which has `member_count` members."""
    member_count: int | None = None

    @classmethod
    def from_json(cls, json: Json) -> Hold:
        fields = {name: json[name] for name in ("id", "key", "status", "reason", "expires_at_ms")}
        for name in ("amount", "remaining", "captured", "released"):
            fields[name] = int(json[name])
        membership = ("group", "member", "member_count")
        for name in ("reference", "asset", "caused_by", "replaces", *membership):
            fields[name] = json.get(name)
        return cls(**fields, payer=int(json["from"]))


@dataclass(frozen=True, kw_only=True)
class Event:
    """A step in a transfer's life, or news about the stream, which has no `id`."""

    type: str
    id: str | None
    payer: int | None
    payee: int | None
    amount: int | None
    reason: str | None
    caused_by: str | None
    cursor: str | None
    """Store it along with what the event made you do, and resume from it. None in a history."""
    json: Json = field(repr=False)
    reference: str | None = None
    hold: str | None = None
    refund_of: str | None = None
    part_of: str | None = None
    """If the event is about one leg, the ID of the whole payment."""
    by: str | None = None
    """The name of the token whose request caused it."""
    by_id: str | None = None
    asset: str | None = None
    balance_after: int | None = None
    """In a history: the wallet's final balance after this event."""
    kind: Kind | None = None
    group: str | None = None
    """If it was sent in a group, the ID of that group's first member."""
    replaces: str | None = None
    """For a hold that takes the place of another: that one."""

    @classmethod
    def from_json(cls, json: Json, cursor: str | None = None) -> Event:
        get = json.get
        fields = {
            "type": json["type"],
            "id": get("id"),
            "payer": _optional(get("from")),
            "payee": _optional(get("to")),
            "amount": _optional(get("amount")),
            "reason": get("reason"),
            "caused_by": get("caused_by"),
            "cursor": cursor,
            "json": json,
            "reference": get("reference"),
            "hold": get("hold"),
            "refund_of": get("refund_of"),
            "part_of": get("part_of"),
            "kind": get("kind"),
            "group": get("group"),
            "replaces": get("replaces"),
            "by": get("by"),
            "by_id": get("by_id"),
            "asset": get("asset"),
            "balance_after": _optional(get("balance_after")),
        }
        return _new(cls, fields)


class TollgateError(Exception):
    """A request that was refused, or that got no answer in time."""

    def __init__(self, code: str, detail: str, *, status: int | None, may_have_happened: bool):
        super().__init__(f"{detail} ({code})")
        self.detail = detail
        self.code = code
        """The gateway's stable code, or else `unreachable`, `tls_failed` or `not_a_gateway`."""
        self.status = status
        """The HTTP status, if there was an answer."""
        self.may_have_happened = may_have_happened
        """False only if every try of this call surely moved no money."""
        self.problem: Json = {}
        """Every field of the gateway's answer, such as `cap` or `shard`."""

    def __reduce__(self) -> tuple[Any, ...]:
        rebuild = partial(type(self), status=self.status, may_have_happened=self.may_have_happened)
        return rebuild, (self.code, self.detail), self.__dict__

    @property
    def existing(self) -> Outcome | None:
        """For a `conflict`, the transfer that has the key already, if the token may read."""
        existing = self.problem.get("existing")
        return Outcome.from_json(existing) if existing else None

    @property
    def transient(self) -> bool:
        """Whether the same request may succeed later. A cap is what `downgrade=False` asks for."""
        if self.code == "unreachable" and self.status:
            return self.status in (408, 429) or self.status >= 500
        is_lasting = self.code == "capped" or self.code in MISDIRECTED
        return not is_lasting and (self.status is None or self.status == 429 or self.status >= 500)

    @classmethod
    def from_json(cls, json: Json) -> TollgateError:
        unproven = json.get("effect") != "none"
        error = cls(json["code"], json["detail"], status=json["status"], may_have_happened=unproven)
        error.problem = json
        return error
