"""What ties the legs of a payment together, and references. Every other rule holds for each leg by itself."""

from collections import defaultdict

from .rule import rule

DEBITED = {"debited", "completed", "refunded"}


def splits(history):
    """The legs of each payment that has any."""
    legs = defaultdict(list)
    for transfer in (transfer for transfer in history.transfers.values() if "~" in transfer.id):
        legs[transfer.id.partition("~")[0]].append(transfer)
    return legs.values()


@rule("F25", "payments with several legs that were reverted, rejected or partly refunded")
def legs_are_debited_together(history, check):
    """Every leg is debited or none is, and what stops one stops all for the same reason."""
    for legs in splits(history):
        ends = {"debited" if leg.outcome in DEBITED else (leg.outcome, leg.reason) for leg in legs}
        has_failed = len(legs) > 1 and any(leg.outcome not in ("completed", None) for leg in legs)
        check(len(ends) == 1, "its legs parted before the debit", *legs, telling=has_failed)


@rule("F25", "answers whose legs differ in their status", needs_whole=False)
def legs_add_up(history, check):
    for call in history.answered("whole"):
        body, legs = call["body"], call["body"]["legs"]
        statuses = {leg["status"] for leg in legs}
        mixed = "debited" if "debited" in statuses else "partly_refunded"
        due = legs[0]["status"] if len(statuses) == 1 else statuses <= DEBITED and mixed
        amount = sum(int(leg["amount"]) for leg in legs)
        fits = (body["status"], int(body["amount"])) == (due, amount)
        check(fits, f"its legs make it {due}, and {amount}", call, telling=len(statuses) > 1)


@rule("F26", "answers and events of transfers that have a reference", needs_whole=False)
def references_are_kept(history, check):
    for transfer in history.transfers.values():
        sent = transfer.sends[0]["request"].get("reference")
        for body in [call["body"] for call in transfer.answers] + [event.body for event in transfer.events]:
            check(body.get("reference") == sent, f"its reference was {sent!r}", body, telling=sent)
    for call in history.lines["reworded"]:
        check(call["code"] != 200, "another reference was accepted", call, telling=call["code"] == 409)
