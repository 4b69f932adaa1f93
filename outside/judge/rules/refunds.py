"""Refunds that name their payment. Every other rule holds for them as for any payment."""

from collections import Counter

from .funding import acknowledged
from .rule import rule


def decided_refunds(history):
    """In their shard's order: each refund that was debited or rejected, its payment, and what was left of that."""
    taken = Counter()
    for body in (event.body for event in history.events() if event.body["debit"] or event.body["type"] == "rejected"):
        refund = history.transfers.get(body["id"])
        if refund and "refund_of" in refund.request:
            paid = history.transfers[refund.request["refund_of"]]
            yield refund, paid, paid.amount - taken[paid.id]
            taken[paid.id] += refund.amount if body["debit"] else 0


@rule("F31", "refunds that were paid after another of the same payment")
def refunds_fit_their_payment(history, check):
    counts = {}
    for refund, paid, left in decided_refunds(history):
        if refund.outcome != "rejected":
            is_own = paid.outcome == "completed" and (paid.payee, paid.payer) == (refund.payer, refund.payee)
            check(is_own and refund.amount <= left, f"{left} was left", refund, paid, telling=left < paid.amount)
            counts[refund.id] = [left - refund.amount]
    for transfer in (t for t in history.transfers.values() if t.counts or t.id in counts):
        said, due = [event.body["refundable"] for event in transfer.counts], counts.get(transfer.id)
        check(said == due, f"it was counted as leaving {said}, and left {due}", transfer, telling=False)


@rule("F31", "refunds that were rejected")
def refunds_are_refused_truly(history, check):
    for refund, paid, left in decided_refunds(history):
        has_completed = paid.outcome == "completed"
        causes = {
            "exceeds_payment": paid.payee == refund.payer and refund.amount > left,
            "unknown_payment": paid.payee != refund.payer or not has_completed or acknowledged(paid) > refund.sent,
            "not_refundable": not has_completed,
            "payment_expired": history.retention_s,
            "insufficient_funds": True,  # The rules of P8 judge this one.
        }
        if refund.outcome == "rejected":
            check(causes.get(refund.reason), f"{left} was left to refund", refund, paid)
