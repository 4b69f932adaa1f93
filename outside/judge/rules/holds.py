"""Holds: each one's life, what is said of it, and the money that it sets aside."""

from collections import defaultdict
from dataclasses import dataclass, replace

from ..timeline import Standing, Timeline
from .rule import rule

# A shard's time may be this far behind the recorder's.
CLOCK_SLACK_MS = 1_000


@dataclass(frozen=True)
class State:
    status: str | None = None
    remaining: int = 0
    captured: int = 0
    released: int = 0

    def after(self, body):
        amount = int(body["amount"])
        if body["debit"]:
            return replace(self, remaining=self.remaining - amount, captured=self.captured + amount)
        if body["type"] == "released":
            return replace(self, status=body["reason"], remaining=0, released=self.remaining)
        if body["kind"] == "hold":
            return State("active", amount) if body["type"] == "held" else State("rejected")
        return self


def lives(history):
    """Each hold's own events and those that decided its captures, with its state after each."""
    events = defaultdict(list)
    for event in history.events():
        if event.body["kind"] == "hold":
            events[event.body["id"]].append(event)
        elif event.body["debit"] or event.body["type"] == "rejected":
            transfer = history.transfers.get(event.body["id"])
            if transfer and "hold" in transfer.request:
                events[transfer.request["hold"]].append(event)
    return {id: Timeline(own, State(), lambda state, event: state.after(event.body)) for id, own in events.items()}


def calls_by_hold(history, act):
    calls = defaultdict(list)
    for call in (call for call in history.lines["hold"] if call["act"] == act):
        calls[call["id"]] += [call] * (call["body"].get("effect") != "none")
    return calls


def early_voids(history, body):
    """The voids that can have caused this event, if it tells of one that found no hold."""
    if (body["type"], body["reason"], int(body["amount"])) != ("rejected", "cancelled", 0):
        return []
    voids = (call for call in history.lines["hold"] if (call["act"], call["id"]) == ("void", body["id"]))
    return [call for call in voids if call["code"] == 404 or call["body"].get("effect") != "none"]


@rule("F27", "captures that were decided, and ends of holds")
def holds_add_up(history, check):
    """A hold is granted once, pays no more than it has, and ends once and for a true reason."""
    asked, voids = calls_by_hold(history, "authorize"), calls_by_hold(history, "void")
    for id, life in lives(history).items():
        evidence, expires_ms, is_spent = [event.body for event in life.events], 0, False
        for event, state in zip(life.events, life.values, strict=False):
            body, is_active = event.body, state.status == "active"
            capture, may_be_over = history.transfers.get(body["id"]), history.unix_ms(event.latest) >= expires_ms
            if body["type"] == "released":
                causes = {"captured": is_spent, "voided": voids[id] and not is_spent, "expired": may_be_over}
                sound = is_active and causes[body["reason"]] and body["released"] == state.remaining
                check(sound, "it should not have ended so", *evidence)
            elif body["kind"] == "hold":
                expires_ms = body.get("expires_at_ms") or 0
                is_asked = any(call["request"]["amount"] == body["amount"] for call in asked[id])
                is_asked = is_asked or early_voids(history, body)
                check(is_asked and not state.status, "nobody asked for this", *evidence, telling=False)
            elif body["debit"]:
                in_time = history.unix_ms(capture.sent) < expires_ms + CLOCK_SLACK_MS
                is_open = is_active and (not is_spent or body.get("leg"))
                check(is_open and in_time and capture.amount <= state.remaining, "it could not pay this", *evidence)
                is_spent = not capture.request.get("keep") or capture.amount == state.remaining
            else:
                causes = {
                    "exceeds_hold": is_active and capture.total > state.remaining,
                    "hold_not_active": not is_active or may_be_over,
                }
                check(causes.get(body["reason"]), f"it could have paid {capture.id}", *evidence)
        check(life.values[-1].status != "active", "it never expired", *evidence, telling=False)


@rule("F27", "answers about holds that had been captured from")
def holds_are_read_truly(history, check):
    known = lives(history)
    for call in history.lines["hold"]:
        life, body = known.get(call["id"]), call["body"]
        states = life.during(call["sent"], call["answered"]) if life else [State()]
        if call["code"] == 200:
            said = State(body["status"], body["remaining"], body["captured"], body["released"])
            check(said in states, f"it was one of {states}", call, telling=said.captured)
        elif call["code"] == 404:
            is_early = life and call in early_voids(history, life.events[0].body)
            check(is_early or State() in states, "it had been decided", call, telling=False)


@rule("F27", "reads and plain debits of wallets with money on hold")
def held_money_stays(history, check):
    standings = {wallet: Standing(history, wallet) for wallet in history.header["buyers"]}
    for standing in standings.values():
        for event, (final, held) in zip(standing.events, standing.values[1:], strict=True):
            is_plain = event.body["debit"] and "hold" not in event.body
            check(0 <= held <= final, f"{held} of {final} is held", event.body, telling=held and is_plain)
    for read in (read for read in history.answered("read") if read["wallet"] in standings):
        states = standings[read["wallet"]].during(read["sent"], read["answered"])
        said = read["body"]["final"], read["body"]["held"]
        check(said in states, f"it stood at one of {states[:20]}", read, telling=said[1])
