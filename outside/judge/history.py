"""A record, indexed.

The committed events that were replayed after healing are taken as what the cluster finally says
happened. They are not trusted: the rules hold them against each other, against what was sent, and
against everything that was said at the time. With a retention nothing can be replayed, so the events are those that
were heard as they happened.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

# The numbered events that tell of no transfer, hold or freeze.
OTHER_EVENTS = ("term", "opened", "closed", "bounded")
TERMINAL = {"completed", "refunded", "reverted", "rejected"}


def number(value):
    return None if value is None else int(value)


def content(movement):
    return number(movement.get("from")), number(movement.get("to")), number(movement["amount"])


@dataclass(slots=True)
class Event:
    body: dict
    earliest: float  # it cannot have been committed before this
    latest: float = math.inf  # and was known to be by this

    def change(self, wallet):
        body = self.body
        return int(body["amount"]) * ((number(body["credit"]) == wallet) - (number(body["debit"]) == wallet))


@dataclass(slots=True)
class Transfer:
    id: str
    kind: str
    payer: int | None
    payee: int | None
    amount: int
    sends: list = field(default_factory=list)
    conflicts: list = field(default_factory=list)  # sends of its ID with another payee or amount
    lookups: list = field(default_factory=list)
    events: list = field(default_factory=list)
    superseded: list = field(default_factory=list)  # reverts of lost attempts, after its ID was decided
    counts: list = field(default_factory=list)  # a refund's `counted` events
    outcome: str | None = None
    reason: str | None = None

    @property
    def sent(self):
        return min(call["sent"] for call in self.sends)

    @property
    def request(self):
        return self.sends[0]["request"]

    @property
    def total(self):
        """What its payer must have. For a leg that is the sum of all."""
        return self.request.get("total", self.amount)

    @property
    def answers(self):
        return [call for call in self.sends + self.lookups if call["code"] == 200]

    def told(self, *statuses):
        return [call for call in self.answers if call["body"]["status"] in statuses]

    def first_told(self, *statuses):
        return min((call["answered"] for call in self.told(*statuses)), default=math.inf)

    @property
    def only_acceptance(self):
        """Its tentative answer, if it was sent once. Sending again after a failover is a new attempt."""
        attempts = [call for call in self.sends if call["body"].get("effect") != "none"]
        return attempts[0] if len(attempts) == 1 and attempts[0]["body"].get("status") == "tentative" else None

    @property
    def evidence(self):
        events = self.events + self.superseded
        return sorted(self.sends + self.lookups, key=lambda call: call["sent"]) + [e.body for e in events]


class History:
    def __init__(self, lines):
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["line"]].append(line)
        (self.header,) = self.lines["header"]
        self.whole = bool(self.lines["end"])
        self.settings, self.shards = self.header["cluster"]["settings"], len(self.header["cluster"]["shards"])
        self.retention_s = 3600 * (self.settings.get("retention_hours") or 0)
        self.steps = {line["name"]: line["at"] for line in self.lines["step"]}
        self.at_rest = self.steps.get("asking", math.inf)
        self.streamed = [line for line in lines if line["line"] in ("event", "notice")]
        self.transfers = {}
        self.logs = defaultdict(list)  # by shard
        self.terms = defaultdict(list)  # by shard
        self.moves = defaultdict(list)  # by wallet: the events that changed its final balance
        self.holds = defaultdict(list)  # by wallet: the events of its holds
        self.assets = {wallet: asset for asset, wallets in self.header["assets"].items() for wallet in wallets}
        self.source = "live" if self.retention_s else "replay"
        self.readers = defaultdict(list)
        self._index_calls()
        self._index_events()
        self._bound_events()

    def answered(self, kind):
        return [call for call in self.lines[kind] if call["code"] == 200]

    def events(self):
        """Those of transfers and holds, with each shard's in order."""
        return (event for log in self.logs.values() for event in log if event.body["type"] not in OTHER_EVENTS)

    def unix_ms(self, at):
        return 1000 * (self.header["unix_s"] + at)

    def asset(self, transfer):
        return self.assets.get(transfer.payer) if transfer.kind == "payment" else transfer.request.get("asset")

    def shard(self, wallet):
        return wallet % self.shards

    def home(self, transfer):
        return self.shard(transfer.payer or transfer.payee)

    def touches(self, transfer):
        return {self.shard(wallet) for wallet in (transfer.payer, transfer.payee) if wallet}

    def last_reads(self):
        """Of every wallet, once nothing moves."""
        return [call for call in self.answered("read") if call["sent"] >= self.steps.get("reading", math.inf)]

    def _index_calls(self):
        for call in self.lines["send"]:
            payer, payee, amount = sent = content(call["request"])
            id = f"{payer or payee}:{call['request']['key']}"
            known = self.transfers.setdefault(id, Transfer(id, call["kind"], payer, payee, amount))
            (known.sends if sent == (known.payer, known.payee, known.amount) else known.conflicts).append(call)
        for call in self.lines["lookup"]:
            self.transfers[call["id"]].lookups.append(call)

    def _index_events(self):
        for line in self.lines["event"]:
            self.readers[line["reader"]].append(line)
        for body in (line["event"] for line in self.readers[self.source]):
            transfer = self.transfers.get(body.get("id"))
            event = Event(body, transfer.sent if transfer else 0)
            self.logs[body["shard"]].append(event)
            if body["type"] == "term":
                self.terms[body["shard"]].append(body)
            if body["type"] in OTHER_EVENTS:
                continue
            for wallet in {number(body["debit"]), number(body["credit"])} - {None}:
                self.moves[wallet].append(event)
            if body["kind"] == "hold":
                self.holds[int(body["from"])].append(event)
            elif transfer and body["type"] == "counted":
                transfer.counts.append(event)
            elif transfer and body["reason"] == "superseded":
                transfer.superseded.append(event)
            elif transfer:
                transfer.events.append(event)
                if body["type"] in TERMINAL:
                    transfer.outcome, transfer.reason = body["type"], body["reason"]

    def _bound_events(self):
        """A shard commits in order, so a bound on one event holds for its neighbours too."""
        events = {(shard, event.body["number"]): event for shard, log in self.logs.items() for event in log}
        for line in self.lines["event"]:
            if event := events.get((line["event"]["shard"], line["event"]["number"])):
                event.latest = min(event.latest, line["at"])
        for transfer in self.transfers.values():
            for event in transfer.events:
                if event.body["debit"]:
                    event.latest = min(event.latest, transfer.first_told("debited", "completed", "refunded"))
                elif event.body["credit"]:
                    event.latest = min(event.latest, transfer.first_told("completed", "refunded"))
        for log in self.logs.values():
            for before, after in zip(log, log[1:]):
                after.earliest = max(after.earliest, before.earliest)
            for after, before in zip(log[::-1], log[-2::-1]):
                before.latest = min(before.latest, after.latest)
