"""The life of one transfer: what was said of it, against what became of it."""

import math

from ..history import TERMINAL, content, number
from .rule import rule

PROGRESS = {"tentative": 1, "debited": 2, **dict.fromkeys(TERMINAL, 3)}
NEAR_S = 1


def lives(history, transfer):
    """The sets of committed events that a transfer may leave, each as (type, debit, credit)."""
    payer, payee = transfer.payer, transfer.payee
    unmoved = [[], [("rejected", None, None)], [("reverted", None, None)]]
    refunded = [("debited", payer, None), ("refunded", None, payer)]
    if len(history.touches(transfer)) == 1:
        return [*unmoved, [("completed", payer, payee)], *([refunded] if "~" in transfer.id else [])]
    return [*unmoved, [("completed", None, None), ("credited", None, payee), ("debited", payer, None)], refunded]


def before_failover(history, shards, call):
    """Whether one of these shards had a new leader soon after the answer. The clocks need only agree roughly."""
    at_s = history.header["unix_s"] + call["answered"]
    return any(0 < term["at_ms"] / 1000 - at_s < NEAR_S for shard in shards for term in history.terms[shard])


@rule("P3", "transfers that were sent more than once")
def paid_once(history, check):
    for transfer in history.transfers.values():
        life = [(e.body["type"], number(e.body["debit"]), number(e.body["credit"])) for e in transfer.events]
        life.sort(key=lambda step: step[0])
        check(
            life in lives(history, transfer), "no transfer has such events", transfer, telling=len(transfer.sends) > 1
        )


@rule("P3", "events and answers")
def nothing_invented(history, check):
    for body in (event.body for event in history.events() if event.body["kind"] != "hold"):
        sent = history.transfers.get(body["id"])
        known = [(sent.payer, sent.payee, sent.amount)] if sent else []
        if sent and body["reason"] == "superseded":
            known += [content(call["request"]) for call in sent.conflicts if call["code"] in (200, None)]
        check(content(body) in known, "nobody sent this", body)
    for sent in history.transfers.values():
        for call in sent.answers:
            same = call["body"]["id"] == sent.id and content(call["body"]) == (sent.payer, sent.payee, sent.amount)
            check(same, "the answer is about another transfer", call)


@rule("P3", "transfers with an answer that was lost, unknown or not terminal", needs_memory=True)
def outcomes_agree(history, check):
    """Whatever was acknowledged has ended, and everybody who was told how was told the same.

    Only a ticket whose resend was rejected is told something else, which `tickets_are_not_rejected` checks.
    """
    for transfer in history.transfers.values():
        told = {
            (call["body"]["status"], call["body"]["reason"])
            for call in transfer.told(*TERMINAL)
            if not (call.get("ticket") and transfer.outcome == "rejected")
        }
        ended = {(transfer.outcome, transfer.reason)} if transfer.answers or transfer.events else set()
        doubted = any(call["body"].get("status") not in TERMINAL for call in transfer.sends)
        agree = told == ended or (not told and transfer.outcome == "rejected" and transfer.superseded)
        check(agree, f"it ended {transfer.outcome}", transfer, telling=doubted)


@rule("F1", "questions asked after a committed status was known", needs_whole=False)
def status_moves_forward(history, check):
    for transfer in history.transfers.values():
        debited, ended = transfer.first_told("debited"), transfer.first_told(*TERMINAL)
        for call in transfer.sends + transfer.lookups:
            known = 3 if ended < call["sent"] else 2 if debited < call["sent"] else 0
            if known and call["code"] in (200, 404):
                check(PROGRESS.get(call["body"]["status"], 0) >= known, f"it went back at {call['answered']}", transfer)


@rule("F2", "sends of a used ID with another payee or amount", needs_whole=False)
def conflicts_are_refused(history, check):
    for transfer in history.transfers.values():
        for call in transfer.conflicts:
            check(call["code"] != 200, "a conflict was accepted", call, transfer, telling=call["code"] == 409)
        if any(call["code"] == 409 for call in transfer.sends + transfer.lookups):
            check(False, "it conflicts with itself", transfer)
    for call in (call for call in history.lines["probe"] if call["topic"] == "conflict"):
        check(call["body"]["status"] in ("reverted", 409), "the ticket of a conflict was not turned down", call)


@rule("P4", f"`completed` answers within {NEAR_S} s before a failover")
def safe_stays(history, check):
    for transfer in history.transfers.values():
        for call in transfer.sends:
            if call["code"] == 200 and call["request"].get("tier", "safe") == "safe":
                check(call["body"]["status"] in TERMINAL, "safe was answered early", call, telling=False)
        for call in transfer.told("completed"):
            near = before_failover(history, history.touches(transfer), call)
            check(transfer.outcome == "completed", f"it ended {transfer.outcome}", transfer, telling=near)


@rule("P5", f"`debited` answers within {NEAR_S} s before a failover")
def fast_stays(history, check):
    for transfer in history.transfers.values():
        for call in transfer.sends:
            if call["code"] == 200 and (call["request"].get("tier") == "fast" or call["body"]["downgraded"]):
                check(call["body"]["status"] != "tentative", "fast was answered early", call, telling=False)
        for call in transfer.told("debited"):
            near = before_failover(history, [history.home(transfer)], call)
            check(transfer.outcome in ("completed", "refunded"), f"it ended {transfer.outcome}", transfer, telling=near)


@rule("P5", "refunds")
def refunds_have_cause(history, check):
    """Only a payee that was never opened, is closed or holds another asset turns money away."""
    closed = {read["wallet"] for read in history.last_reads() if read["body"]["closed"]}
    cause = {**dict.fromkeys(closed, "payee_closed"), **dict.fromkeys(history.header["unopened"], "unknown_payee")}
    for transfer in history.transfers.values():
        if transfer.outcome == "refunded" or transfer.reason in ("payee_closed", "unknown_payee", "asset_mismatch"):
            is_foreign = history.assets.get(transfer.payee or transfer.payer) != history.asset(transfer)
            is_gone = transfer.payee in cause and cause[transfer.payee] == transfer.reason
            justified = is_foreign if transfer.reason == "asset_mismatch" else is_gone
            check(justified, "the payee could take it", transfer, telling=transfer.outcome == "refunded")


@rule("F3", "transfers of which every send was refused with `effect: none`")
def none_means_none(history, check):
    for transfer in history.transfers.values():
        if all(call["body"].get("effect") == "none" for call in transfer.sends):
            check(not transfer.events and not transfer.answers, "it happened", transfer)


@rule("F3", "payments that were cancelled")
def only_cancels_cancel(history, check):
    """A cancellation never pays, and nothing is called cancelled without one."""
    for transfer in history.transfers.values():
        cancels = [call for call in transfer.sends if call.get("cancel")]
        if transfer.reason == "cancelled":
            check(cancels and transfer.outcome == "rejected", "nobody cancelled it", transfer)
        elif len(cancels) == len(transfer.sends):
            check(not transfer.events, "its cancellation made it", transfer, telling=False)


@rule("F4", "reads, openings and payments after a close")
def closed_is_for_good(history, check):
    closed = {}
    for call in history.answered("close"):
        closed.setdefault(call["wallet"], call["answered"])
    for call in history.answered("read") + history.answered("open"):
        if closed.get(call["wallet"], math.inf) < call["sent"]:
            check(call["body"].get("closed") and not call["body"]["final"], "it was closed, and empty", call)
    for transfer in history.transfers.values():
        if closed.get(transfer.payee, math.inf) < transfer.sent:
            check(transfer.outcome != "completed", "a closed wallet was paid", transfer)
