"""The rules for the record of banking.py."""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from .rulebook import Rulebook

FAMILY_STEP = 3840
MAY_BECOME = {
    "tentative": {"completed", "refunded", "reverted"},
    "debited": {"completed", "refunded"},
    # A hold that was granted is `completed` as a transfer.
    **{status: {"completed"} for status in ("active", "captured", "voided", "expired")},
}
RULES = Rulebook()


@dataclass
class Step:
    """A wallet just after one of its events."""

    wallet: int
    event: dict
    previous: dict
    final: int
    holds: dict[str, int]
    bounds: dict

    @property
    def free(self) -> int:
        return self.final - sum(self.holds.values())

    @property
    def spare(self) -> int:
        """What a sweep may take."""
        return self.free - max(0, self.bounds["min"])


def replay(record: dict) -> Iterator[Step]:
    for wallet, books in record["books"].items():
        final, holds, bounds, previous = 0, {}, {"min": 0}, {}
        for event in books["events"]:
            final += event.get("amount", 0) * ((event.get("credit") == wallet) - (event.get("debit") == wallet))
            if event["type"] == "bounded":
                bounds = event
            elif event["type"] == "held":
                holds[event["id"]] = event["amount"]
            elif event["type"] == "released":
                del holds[event["id"]]
            elif event.get("debit") == wallet and "hold" in event:
                holds[event["hold"]] -= event["amount"]
            yield Step(wallet, event, previous, final, dict(holds), bounds)
            previous = event


def groups(record: dict) -> list[list[dict]]:
    orders = [order["members"] for order in record["orders"] if len(order["members"]) > 1]
    return [[record["outcomes"][id] for id in members] for members in orders]


def groups_are_whole(record: dict) -> None:
    for group in groups(record):
        if any(member["status"] == "rejected" for member in group):
            assert all(member["status"] == "rejected" for member in group), group
            causes = {member["id"] for member in group if member["reason"] != "group_failed"}
            assert all(member["id"] in causes or member["caused_by"] in causes for member in group), group
            continue
        for index, member in enumerate(group):
            assert (member["group"], member["member"], member["member_count"]) == (group[0]["id"], index, len(group))
            is_far = member["to"] and (member["to"] - member["from"]) % FAMILY_STEP
            assert member["status"] == "completed" or (is_far and member["status"] == "refunded"), group


def answers_stand(record: dict) -> None:
    for order in record["orders"]:
        for answer in order["answers"]:
            outcome, asked = record["outcomes"][answer["id"]], order["members"][answer["id"]]
            assert outcome["status"] in MAY_BECOME.get(answer["status"], {answer["status"]}), (answer, outcome)
            assert answer["status"] != "tentative" or len(order["members"]) == 1, answer
            assert answer["amount"] == outcome["amount"] <= asked["amount"], (answer, outcome)
            assert asked.get("up_to") or answer["amount"] == asked["amount"], (asked, answer)


def books_match_outcomes(record: dict) -> None:
    """Each accepted transfer has moved or held its amount once, and nothing else has."""
    owed, made, last = Counter(), Counter(), {}
    for id, outcome in record["outcomes"].items():
        if outcome["status"] == "completed" and outcome["kind"] == "hold":
            owed[id, "held", outcome["from"]] = outcome["amount"]
        elif outcome["status"] == "completed":
            for wallet, sign in ((outcome["from"], -1), (outcome["to"], 1)):
                owed[id, "moved", wallet] = sign * outcome["amount"] if wallet else 0
    for step in replay(record):
        id, before = step.event.get("id"), last.get(step.wallet)
        made[id, "moved", step.wallet] += step.final - (before.final if before else 0)
        made[id, "held", step.wallet] += step.event["amount"] if step.event["type"] == "held" else 0
        last[step.wallet] = step
    assert owed == made, [(key, owed[key], made[key]) for key in owed.keys() | made.keys() if owed[key] != made[key]]
    for wallet, books in record["books"].items():
        state, step = books["state"], last[wallet]
        assert (state["final"], state["held"]) == (step.final, sum(step.holds.values())), (state, step)
        assert (state["min"], state["max"]) == (step.bounds["min"], step.bounds.get("max")), (state, step)
        assert {hold["id"]: hold["remaining"] for hold in books["holds"]} == step.holds, (books["holds"], step)


def spends(record: dict) -> Iterator[Step]:
    """The steps that the floor binds. A capture spends what its hold took, and a hold that is lowered takes nothing."""
    asked = {id: member for order in record["orders"] for id, member in order["members"].items()}
    for step in replay(record):
        event, request = step.event, asked.get(step.event.get("id"), {})
        if event["type"] == "held":
            if "replaces" not in request or event["amount"] > step.previous.get("released", 0):
                yield step
        elif event.get("debit") == step.wallet and not request.keys() & {"force", "hold"}:
            yield step


def floors_are_kept(record: dict) -> None:
    for step in spends(record):
        assert step.free >= step.bounds["min"], step


def sweeps_use_no_overdraft(record: dict) -> None:
    for step in spends(record):
        assert not step.event.get("up_to") or step.free >= 0, step


def short_sweeps(record: dict) -> Iterator[tuple[Step, int, list[Step]]]:
    """Each with what had come too lately for it to be sure of, and the later credits that had been acknowledged."""
    orders = {id: order for order in record["orders"] for id in order["members"]}
    told = {answer["id"]: answer["status"] for order in record["orders"] for answer in order["answers"]}

    def was_told(step: Step, statuses: set[str], sweep: Step) -> bool:
        id = step.event.get("id")
        return told.get(id) in statuses and orders[id]["answered"] < orders[sweep.event["id"]]["sent"]

    for _, steps in itertools.groupby(replay(record), lambda step: step.wallet):
        for index, sweep in enumerate(steps := list(steps)):
            if sweep.event.get("debit") != sweep.wallet or sweep.event["amount"] >= sweep.event.get("requested", 0):
                continue
            unsure = 0
            for step, earlier in itertools.pairwise(reversed(steps[:index])):
                if step.event["type"] == "credited" and was_told(step, {"completed"}, sweep):
                    break
                unsure += max(0, step.spare - earlier.spare)
            credits = (step for step in steps[index:] if step.event["type"] == "credited")
            yield sweep, unsure, [step for step in credits if was_told(step, {"debited", "completed"}, sweep)]


def sweeps_take_all_they_can(record: dict) -> None:
    for sweep, unsure, overlooked in short_sweeps(record):
        assert sweep.spare <= unsure and not overlooked, (sweep, unsure, overlooked)


def group_debits(record: dict) -> dict[str, list[dict]]:
    found = {}
    for step in replay(record):
        event = step.event
        if "group" in record["outcomes"].get(event.get("id"), {}):
            if event["type"] == "held" or event.get("debit") == step.wallet:
                found.setdefault(record["outcomes"][event["id"]]["group"], []).append(event)
    return found


def groups_are_one_step(record: dict) -> None:
    """The members' events name their group, come in order, and have no other debit of their shard between them."""
    debits = [step.event for step in replay(record) if step.event.get("debit") == step.wallet]
    debited = {(event["shard"], event["number"]): event for event in debits}
    for group, members in group_debits(record).items():
        first, *_, last = members = sorted(members, key=lambda event: event["number"])
        for index, event in enumerate(members):
            assert (event.get("group"), event.get("member"), event["shard"]) == (group, index, first["shard"]), members
        for number in range(first["number"], last["number"]):
            assert debited.get((first["shard"], number), first).get("group") == group, (members, number)


def declines(record: dict) -> Iterator[Step]:
    alone = {id for order in record["orders"] for id in order["members"] if len(order["members"]) == 1}
    for step in replay(record):
        event = step.event
        if event.get("reason") == "insufficient_funds" and event["id"] in alone:
            if not event.keys() & {"up_to", "replaces"}:
                yield step


def only_overdrafts_are_declined(record: dict) -> None:
    for step in declines(record):
        assert step.free - step.event["amount"] < step.bounds["min"], step


def capped_credits(record: dict) -> Iterator[Step]:
    for step in replay(record):
        if step.event["type"] == "credited" and step.bounds.get("max") is not None:
            yield step


def ceilings_are_kept(record: dict) -> None:
    for step in capped_credits(record):
        assert step.final <= step.bounds["max"], step


def replacements(record: dict) -> Iterator[Step]:
    return (step for step in replay(record) if step.event["type"] == "held" and "replaces" in step.event)


def holds_are_replaced_in_one_step(record: dict) -> None:
    for step in replacements(record):
        new, old = step.event, step.previous
        assert (old["type"], old.get("id"), old.get("reason")) == ("released", new["replaces"], "voided"), step
        assert new["may_grow"] or new["amount"] <= old["released"], step


def a_replaced_hold_counts_once(record: dict) -> None:
    """A guest is never seen with no hold or with two, which would hold more than any one does."""
    granted = {(step.wallet, step.event["amount"]) for step in replay(record) if step.event["type"] == "held"}
    for read in record["reads"]:
        assert (read["id"], read["held"]) in granted, read


@RULES.forges(groups_are_whole)
def a_member_of_a_rejected_group_is_paid(record: dict) -> None:
    next(group for group in groups(record) if group[0]["status"] == "rejected")[-1]["status"] = "completed"


@RULES.forges(groups_are_whole)
def a_member_of_a_paid_group_is_lost(record: dict) -> None:
    next(group for group in groups(record) if group[0]["status"] == "completed")[-1]["status"] = "reverted"


@RULES.forges(answers_stand)
def a_sweep_changes_its_amount(record: dict) -> None:
    next(outcome for outcome in record["outcomes"].values() if outcome.get("up_to"))["amount"] -= 1


@RULES.forges(books_match_outcomes)
def a_member_is_debited_twice(record: dict) -> None:
    step = next(step for step in spends(record) if "group" in step.event and step.event["debit"])
    record["books"][step.wallet]["events"].append(step.event)
    record["books"][step.wallet]["state"]["final"] -= step.event["amount"]


@RULES.forges(books_match_outcomes)
def a_replaced_hold_is_still_listed(record: dict) -> None:
    step = next(replacements(record))
    record["books"][step.wallet]["holds"].append({"id": step.event["replaces"], "remaining": 1})


@RULES.forges(floors_are_kept)
def a_payment_passes_the_floor_by_one(record: dict) -> None:
    step = next(step for step in spends(record) if step.event["debit"])
    step.event["amount"] += step.free - step.bounds["min"] + 1


@RULES.forges(sweeps_use_no_overdraft)
def a_sweep_overdraws_by_one(record: dict) -> None:
    step = next(step for step in spends(record) if step.event.get("up_to"))
    step.event["amount"] += step.free + 1


@RULES.forges(sweeps_take_all_they_can)
def a_sweep_leaves_one_too_many(record: dict) -> None:
    sweep, unsure, _ = next(short_sweeps(record))
    sweep.event["amount"] -= unsure - sweep.spare + 1


@RULES.forges(sweeps_take_all_they_can)
def a_sweep_does_not_await_acknowledged_money(record: dict) -> None:
    sweep, *_ = next(short_sweeps(record))
    events = record["books"][sweep.wallet]["events"]
    events.append(next(event for event in events if event["type"] == "credited"))


@RULES.forges(groups_are_one_step)
def a_payment_comes_between_two_members(record: dict) -> None:
    members = next(iter(group_debits(record).values()))
    last = max(members, key=lambda event: event["number"])
    record["books"][last["from"]]["events"].append(
        {**last, "type": "debited", "debit": last["from"], "id": "1:x", "group": None}
    )
    last["number"] += 1


@RULES.forges(only_overdrafts_are_declined)
def a_payment_that_just_fits_is_declined(record: dict) -> None:
    step = next(declines(record))
    step.event["amount"] = step.free - step.bounds["min"]


@RULES.forges(ceilings_are_kept)
def a_credit_passes_the_ceiling_by_one(record: dict) -> None:
    step = next(capped_credits(record))
    step.event["amount"] += step.bounds["max"] - step.final + 1


@RULES.forges(holds_are_replaced_in_one_step)
def the_old_hold_stays(record: dict) -> None:
    step = next(replacements(record))
    record["books"][step.wallet]["events"].remove(step.previous)


@RULES.forges(a_replaced_hold_counts_once)
def both_holds_are_counted(record: dict) -> None:
    record["reads"][0]["held"] *= 2
