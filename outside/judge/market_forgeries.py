"""The forgeries for the rules about holds, refunds, assets, statements and tokens."""

from .forgeries import call, complete, forges, some
from .rules.refunds import decided_refunds
from .rules.tokens import made_tokens


def event(history, where):
    return next(event.body for event in history.events() if where(event.body))


def pay_after_all(transfer):
    complete(transfer)
    transfer.events[0].body.update(debit=transfer.payer, credit=transfer.payee)


def reject(transfer, reason):
    transfer.events[0].body.update(type="rejected", reason=reason, debit=None, credit=None)


def paid_within_a_shard(history, field):
    return some(history, lambda t: field in t.request and len(t.events) == 1 and t.outcome == "completed")


def full_page(history):
    """The only page of a complete statement that has several events."""
    pages = (line["pages"] for line in history.lines["statement"] if line["order"] == "oldest")
    return next(page for page, *more in pages if page["complete"] and len(page["events"]) > 1 and not more)


@forges("holds_add_up")
def a_capture_takes_more_than_its_hold_has(history, _):
    pay_after_all(some(history, lambda t: t.reason == "exceeds_hold"))


@forges("holds_add_up")
def a_hold_pays_after_its_end(history, _):
    pay_after_all(some(history, lambda t: t.reason == "hold_not_active"))


@forges("holds_add_up")
def a_capture_lacks_funds(history, _):
    reject(paid_within_a_shard(history, "hold"), "insufficient_funds")


@forges("holds_are_read_truly")
def a_void_is_answered_and_a_capture_had_won(history, _):
    call(history, "hold", lambda body: body["status"] == "captured")["body"]["status"] = "voided"


@forges("held_money_stays")
def a_payment_takes_held_money(history, _):
    pay_after_all(some(history, lambda t: t.payer in history.header["buyers"] and t.reason == "insufficient_funds"))


@forges("refunds_fit_their_payment")
def both_of_two_racing_refunds_are_paid(history, lines):
    refund, _, left = next(each for each in decided_refunds(history) if each[0].reason == "exceeds_payment")
    counted = {**refund.events[0].body, "type": "counted", "reason": None, "refundable": left - refund.amount}
    pay_after_all(refund)
    lines.append({**history.lines["event"][-1], "reader": history.source, "event": counted})


@forges("refunds_fit_their_payment")
def a_refund_is_counted_short(history, _):
    event(history, lambda body: body["type"] == "counted")["refundable"] += 1


@forges("refunds_are_refused_truly")
def a_refund_that_fits_is_too_much(history, _):
    reject(paid_within_a_shard(history, "refund_of"), "exceeds_payment")


@forges("answers_name_their_asset")
def euros_are_answered_for_as_the_default(history, _):
    del call(history, "send", lambda body: "asset" in body)["body"]["asset"]


@forges("assets_never_mix")
def yen_enter_a_wallet_of_euros(history, _):
    pay_after_all(some(history, lambda t: (t.kind, t.outcome, t.reason) == ("payment", "rejected", "asset_mismatch")))


@forges("assets_never_mix")
def another_asset_is_shown_as_pending(history, _):
    refused = some(history, lambda t: t.outcome == "refunded" and t.reason == "asset_mismatch")
    call(history, "read", lambda body: body["id"] == refused.payee)["body"]["depends_on"] = [refused.id]


@forges("audits_balance")
def the_surplus_of_one_asset_hides_the_gap_of_another(history, _):
    for sums, change in zip(call(history, "audit")["body"]["assets"].values(), (1, -1), strict=False):
        sums["final"] += change


@forges("supply_is_ours")
def an_asset_has_money_that_nobody_issued(history, _):
    history.answered("audit")[-1]["body"]["assets"][next(iter(history.header["assets"]))]["issued"] += 1


@forges("statements_fit_together")
def an_event_falls_between_two_statements(history, _):
    page = full_page(history)
    page["events"].pop()
    page["closing_balance"] = page["events"][-1][1]


@forges("statements_fit_together")
def a_running_balance_is_a_unit_off(history, _):
    full_page(history)["events"][0][1] += 1


@forges("statements_fit_together")
def a_past_balance_is_a_unit_off(history, _):
    next(reversed(history.answered("past")))["body"]["final"] += 1


@forges("statements_keep_their_period")
def a_statement_has_events_from_after_its_end(history, _):
    line = next(line for line in history.lines["statement"] if line["pages"][0]["events"])
    line["to_ms"] = line["from_ms"]


@forges("events_name_their_token")
def a_rejection_names_the_token_of_another_request(history, _):
    rejected = some(history, lambda t: t.outcome == "rejected" and [c.get("by") for c in t.sends] == ["first"])
    rejected.events[0].body.update(by="second", by_id=made_tokens(history)["second"]["id"])


@forges("events_name_their_token")
def a_debit_names_no_token(history, _):
    body = event(history, lambda body: body["debit"] and "by" in body)
    del body["by"], body["by_id"]


@forges("tied_tokens_stay_within")
def the_tied_token_voids_the_hold_of_another_wallet(history, _):
    next(line for line in history.lines["hold"] if line["code"] == 403)["code"] = 200
