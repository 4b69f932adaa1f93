"""For each rule, a small lie that it must catch. A rule that cannot fail proves nothing.

A forgery alters a fresh copy of a real record. It raises StopIteration if the record has nothing of
the kind to alter.
"""

import math
import multiprocessing
import os

from .history import History
from .rules import RULES
from .rules.funding import awaited, covered, credit
from .rules.hostile import dated_with_right_clocks
from .rules.legs import splits
from .rules.outages import returns
from .rules.reverts import accepted_once, spent

FORGERIES = {}  # a list for each rule
OWN_COPY = []  # in the process that tries one: the record, indexed and as lines
JOBS_MAX = 4


def forges(*names):
    return lambda forgery: [FORGERIES.setdefault(name, []).append(forgery) for name in names]


def report(lines, only):
    """Returns whether every rule caught its forgery, of those that could be made. `only` may name some rules."""
    honest = History(lines)
    names = [name for name in only or RULES if not (RULES[name].needs_memory and honest.retention_s)]
    trials = [(name, n) for name in names for n in range(len(FORGERIES[name]))]
    print("\nDoctored records:", flush=True)
    # A forked process has its own copy of the record, at no cost.
    jobs = min(JOBS_MAX, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("fork").Pool(jobs, OWN_COPY.extend, [(honest, lines)], maxtasksperchild=1) as pool:
        verdicts = pool.starmap(try_forgery, trials, chunksize=1)
    for (name, _), verdict in zip(trials, verdicts, strict=True):
        print(f"  {name:30}{verdict}")
    return not any(verdict.startswith("MISSED") for verdict in verdicts)


def try_forgery(name, n):
    (history, lines), rule, forgery = OWN_COPY, RULES[name], FORGERIES[name][n]
    honest_count = len(rule.apply(history).breaches)
    try:
        forgery(history, lines)
    except StopIteration:
        return "nothing in this record to doctor"
    caught = len(rule.apply(History(lines)).breaches) > honest_count
    return f"{'caught' if caught else 'MISSED'}: {forgery.__name__.replace('_', ' ')}"


def some(history, where):
    return next(transfer for transfer in history.transfers.values() if where(transfer))


def call(history, kind, where=lambda _: True):
    return next(line for line in history.answered(kind) if where(line["body"]))


def erase(history, lines, transfer):
    lines[:] = [line for line in lines if line.get("event", {}).get("id") != transfer.id]


def complete(transfer):
    transfer.events[0].body.update(type="completed", reason=None)


@forges("audits_balance")
def escrow_loses_a_unit(history, _):
    call(history, "audit", lambda body: body["escrow"])["body"]["escrow"] -= 1


@forges("audits_show_backing")
def pending_exceeds_its_backing(history, _):
    body = call(history, "audit", lambda body: not body["unbacked"])["body"]
    body["pending"] = body["backing"] + 1


@forges("audits_show_backing")
def a_sound_payment_is_called_unbacked(history, _):
    sound = some(history, lambda t: t.only_acceptance and t.outcome == "completed")
    call(history, "audit")["body"].update(unbacked=sound.amount, unbacked_ids=[sound.id])


@forges("supply_is_ours")
def the_last_audit_has_money_that_nobody_issued(history, _):
    body = history.answered("audit")[-1]["body"]
    body["issued"] = body["final"] = str(int(body["issued"]) + 1)


@forges("wallets_add_up")
def a_wallet_ends_a_unit_richer(history, _):
    next(iter(history.last_reads()))["body"]["final"] += 1


@forges("pending_is_backed")
def pending_exceeds_its_payment(history, _):
    body = call(history, "read", lambda body: len(body["depends_on"]) == 1)["body"]
    body["pending"] = history.transfers[body["depends_on"][0]].amount + 1


@forges("pending_is_not_final")
def a_credited_payment_is_still_pending(history, _):
    read = next(iter(history.last_reads()))
    read["body"]["depends_on"] = [history.moves[read["wallet"]][0].body["id"]]


@forges("nothing_lingers")
def funds_stay_reserved(history, _):
    next(iter(history.last_reads()))["body"]["reserved"] = 1


@forges("reads_are_linearizable")
def a_read_is_one_event_stale(history, _):
    read = next(iter(history.last_reads()))
    read["body"]["final"] -= history.moves[read["wallet"]][-1].change(read["wallet"])


@forges("never_overdrawn")
def a_debit_commits_before_the_credit_that_it_spent(history, lines):
    wallet = next(w for w in history.header["poor"] if any(event.change(w) < 0 for event in history.moves[w]))
    debit = next(event.body for event in history.moves[wallet] if event.change(wallet) < 0)
    lines.insert(0, lines.pop(next(n for n, line in enumerate(lines) if line.get("event") is debit)))


@forges("only_instant_speculates")
def a_fast_payment_spends_pending_value(history, _):
    fast = some(history, lambda t: len(t.sends) == 1 and t.sends[0]["body"].get("tier") == "fast")
    fast.sends[0]["body"]["depends_on"] = ["1:pending"]


@forges("rejections_are_true")
def a_rich_wallet_is_told_that_it_lacks_funds(history, _):
    rich = history.header["rich"]
    paid = some(history, lambda t: t.payer in rich and len(t.events) == 1 and t.sends[0]["code"] == 200)
    paid.events[0].body.update(type="rejected", reason="insufficient_funds", debit=None, credit=None)


@forges("spends_find_their_money")
def an_onward_spend_is_rejected_before_the_news_arrives(history, _):
    spend = next(spend for spend, needed_news in covered(history) if needed_news and len(spend.events) == 1)
    spend.events[0].body.update(type="rejected", reason="insufficient_funds", debit=None, credit=None)
    for answer in spend.answers:
        answer["body"]["status"] = "rejected"


@forges("named_funding_is_awaited")
def a_spend_is_rejected_just_before_the_funding_that_it_named(history, _):
    spend, paid = next((spend, paid) for spend, paid in awaited(history) if len(spend.events) == 1)
    rejection, credited = spend.events[0].body, credit(paid).body
    rejection.update(type="rejected", reason="insufficient_funds", debit=None, credit=None)
    rejection["number"], credited["number"] = sorted([rejection["number"], credited["number"]])


@forges("paid_once")
def a_credit_is_repeated(history, lines):
    lines.append(next(line for line in history.readers["replay"] if line["event"]["type"] == "credited"))


@forges("nothing_invented")
def an_event_has_another_amount(history, _):
    some(history, lambda t: t.events).events[0].body["amount"] += 1


@forges("outcomes_agree")
def a_rejection_is_told_of_a_completed_transfer(history, _):
    some(history, lambda t: t.told("completed")).told("completed")[0]["body"]["status"] = "rejected"


@forges("status_moves_forward")
def a_completed_transfer_is_debited_again(history, _):
    asked = some(history, lambda t: t.lookups and t.first_told("completed") < t.lookups[-1]["sent"])
    asked.lookups[-1].update(code=200, body={**asked.lookups[-1]["body"], "status": "debited"})


@forges("conflicts_are_refused")
def a_conflict_is_accepted(history, _):
    reused = some(history, lambda t: t.conflicts and t.conflicts[0]["code"] == 409)
    reused.conflicts[0].update(code=200, body=reused.answers[0]["body"])


@forges("safe_stays")
def a_completed_transfer_is_forgotten(history, lines):
    erase(history, lines, some(history, lambda t: t.told("completed")))


@forges("fast_stays")
def a_debited_transfer_is_forgotten(history, lines):
    erase(history, lines, some(history, lambda t: t.told("debited")))


@forges("refunds_have_cause")
def an_open_payee_turns_money_away(history, _):
    history.header["unopened"].remove(some(history, lambda t: t.reason == "unknown_payee").payee)


@forges("none_means_none", "overload_refuses_truly")
def a_transfer_that_happened_was_said_not_to_have(history, _):
    paid = some(history, lambda t: len(t.sends) == 1 and t.outcome == "completed")
    paid.sends[0].update(code=429, body={"code": "overloaded", "effect": "none"})


@forges("only_cancels_cancel")
def a_payment_is_cancelled_unasked(history, _):
    for call in some(history, lambda t: t.reason == "cancelled").sends:
        call.pop("cancel", None)


@forges("closed_is_for_good")
def a_closed_wallet_reopens(history, _):
    wallet = call(history, "close")["wallet"]
    next(read for read in history.last_reads() if read["wallet"] == wallet)["body"]["closed"] = False


@forges("reverts_are_told")
def a_ticket_is_not_found(history, _):
    lost = some(history, lambda t: t.outcome == "reverted" and t.told("tentative"))
    lost.lookups[-1].update(code=404, body={"code": "not_found"})


@forges("reverts_are_told")
def a_revert_blames_a_close_that_nobody_asked_for(history, _):
    closing = {line["wallet"] for line in history.lines["close"]}
    local = (t for t in history.transfers.values() if len(history.touches(t)) == 1 and t.payee not in closing)
    held = next(t for t in local if t.outcome == "reverted" and spent(history, t))
    held.events[0].body.update(reason="payee_closed", caused_by=None)


@forges("tickets_are_not_rejected")
def a_lost_transfer_ends_rejected(history, _):
    lost = some(history, lambda t: t.outcome == "reverted" and t.told("tentative"))
    for body in [lost.events[0].body, *(call["body"] for call in lost.told("reverted"))]:
        body.update(status="rejected", reason="insufficient_funds")
    lost.events[0].body["type"] = "rejected"


@forges("tickets_are_not_rejected")
def a_transfer_is_superseded_before_its_id_is_decided(history, _):
    lost = some(history, lambda t: t.superseded and t.events)
    lost.superseded[0].body["number"] = 0


@forges("pending_is_ended")
def a_new_term_withdraws_nothing(history, lines):
    term = next(line for line in history.readers["live"] if line["event"]["type"] == "term")
    pending = next(line["event"] for line in history.lines["notice"] if line["event"]["type"] == "pending")
    lines.insert(lines.index(term), {**term, "line": "notice", "event": {**pending, "shard": term["event"]["shard"]}})


@forges("late_streams_skip_nothing")
def a_wallets_stream_skips_a_term(history, lines):
    late = (line for line in history.lines["event"] if line["reader"].startswith("late "))
    lines.remove(next(line for line in late if line["event"]["type"] == "term"))


@forges("history_matches_stream")
def a_payee_on_the_same_shard_is_not_told_of_a_revert(history, _):
    lost = some(history, lambda t: t.outcome == "reverted" and len(history.touches(t)) == 1)
    events = next(line["events"] for line in history.lines["history"] if line["wallet"] == lost.payee)
    events[:] = [event for event in events if event[1] != lost.id]


@forges("cascades_are_whole")
def a_dependent_survives(history, _):
    complete(some(history, lambda t: any(source.outcome == "reverted" for source in spent(history, t))))


@forges("cascades_name_cause")
def a_cascade_names_no_cause(history, _):
    some(history, lambda t: t.reason == "funds_withdrawn").events[0].body["caused_by"] = None


@forges("lost_causes_are_true")
def a_lost_transfer_blames_one_that_completed(history, _):
    sound = some(history, lambda t: t.outcome == "completed" and t.only_acceptance)
    some(history, lambda t: t.reason == "leader_lost").events[0].body["caused_by"] = sound.id


@forges("lost_causes_are_true")
def a_lost_chain_within_a_shard_names_no_cause(history, _):
    def died_together(t):
        sources = spent(history, t)
        return len(sources) == 1 and sources[0].only_acceptance and sources[0].reason == t.reason == "leader_lost"

    some(history, lambda t: died_together(t) and t.events[0].body["caused_by"]).events[0].body["caused_by"] = None


@forges("new_term_settles")
def a_lost_transfer_completes_in_a_later_term(history, _):
    complete(some(history, lambda t: t.reason == "leader_lost" and t.only_acceptance))


@forges("gateway_follows_tickets")
def reverts_are_not_streamed_although_no_gateway_died(history, lines):
    some(history, lambda t: t.outcome == "reverted" and t.only_acceptance and len(t.lookups) == 1)
    lines[:] = [line for line in lines if line.get("reader") != "live" and line["line"] != "hung_up"]


@forges("draining_reverts_nothing")
def a_leader_that_lost_transfers_had_been_drained(history, lines):
    lost = some(history, lambda t: t.reason == "leader_lost" and t.only_acceptance)
    lines.append({"line": "drain", "shard": history.home(lost), "term": lost.only_acceptance["body"]["term"]})


@forges("caps_are_named")
def a_downgrade_is_silent(history, _):
    call(history, "send", lambda body: body["downgraded"])["body"]["downgraded"] = None


@forges("exposure_is_capped")
def exposure_passes_its_cap(history, _):
    call(history, "status")["body"]["shards"][0]["exposure"] = history.settings["caps"]["total"] + 1


@forges("losses_are_capped")
def a_leader_loses_more_than_the_cap(history, _):
    history.settings["caps"]["total"] = (
        some(history, lambda t: t.reason == "leader_lost" and t.only_acceptance).amount - 1
    )


@forges("chains_are_capped")
def a_chain_is_deeper_than_the_cap(history, _):
    next(
        t for t, _ in accepted_once(history) for s in spent(history, t) if s.outcome == "reverted" and s.only_acceptance
    )
    history.settings["caps"]["depth"] = 1


@forges("escrow_is_bounded")
def more_is_in_escrow_than_the_window(history, _):
    call(history, "status")["body"]["caps"]["window"] = 1


def answer_during(history, why):
    outage = next(line for line in history.lines["outage"] if line["why"] == why)
    sent = some(history, lambda t: outage["began"] < t.sent < outage["at"] and history.home(t) == outage["shard"])
    sent.sends[0].update(code=200, answered=sent.sent, body={"status": "debited"})


@forges("minority_commits_nothing")
def a_minority_acknowledges_a_debit(history, _):
    answer_during(history, "no majority")


@forges("bad_disk_waits")
def a_forgetful_majority_acknowledges_a_debit(history, _):
    answer_during(history, "bad disk")


@forges("other_shards_know_better")
def a_shard_of_old_copies_acknowledges_a_debit(history, _):
    answer_during(history, "rolled back")


@forges("reverted_volume_waits")
def a_reverted_volume_helps_to_acknowledge_a_debit(history, _):
    answer_during(history, "reverted volume")


@forges("witnesses_are_awaited")
def a_shard_that_went_back_acknowledges_a_debit(history, _):
    answer_during(history, "absent witness")


@forges("old_copies_wait")
def a_majority_of_old_copies_acknowledges_a_debit(history, _):
    answer_during(history, "old copies")


@forges("founding_forgets_nothing")
def a_shard_that_was_founded_again_acknowledges_a_debit(history, _):
    answer_during(history, "founded again")


@forges("good_majority_serves")
def a_majority_was_back_long_before_it_served(history, _):
    line = next(iter(history.lines["majority"]))
    for call in history.lines["send"] + history.lines["lookup"]:
        call["answered"] += 11 * (call["answered"] > line["began"])


@forges("terms_only_rise")
def a_term_before_the_loss_was_higher(history, _):
    next(iter(history.lines["loss"]))["terms"][0] = 2**64


@forges("stale_replicas_refuse")
def a_stale_replica_serves_a_revoked_token(history, _):
    next(line for line in history.lines["revoked"] if not line["served"])["served"] = True


@forges("floods_stop_nothing")
def a_flood_keeps_an_operator_out(history, _):
    next(line for line in history.lines["flood"] if line["revoked"])["revoked"] = False


@forges("events_are_dated_truly")
def an_event_is_dated_a_day_ahead(history, _):
    next(event for event in dated_with_right_clocks(history) if event.latest < math.inf).body["at_ms"] += 86_400_000


@forges("hung_disks_are_shown")
def the_check_passes_with_hung_disks(history, _):
    next(line for line in history.lines["hang"] if line["check"] == 3)["check"] = 0


@forges("operations_finish")
def a_command_succeeds_and_leaves_its_work_undone(history, _):
    next(line for line in history.lines["operation"] if line["done"] and line["codes"][-1] == 0)["done"] = False


@forges("keys_last_their_retention")
def a_new_key_has_expired(history, _):
    new = some(history, lambda t: history.retention_s and t.sends[0]["code"] == 200)
    new.sends[0].update(code=410, body={"code": "expired"})


@forges("expired_is_for_good")
def a_transfer_is_paid_after_it_has_expired(history, _):
    paid = some(history, lambda t: history.retention_s and t.outcome == "completed" and t.payer)
    paid.sends[0].update(code=410, body={"code": "expired"}, answered=0)


@forges("other_shards_go_on")
def an_outage_stops_every_shard(history, _):
    outage = next(iter(history.lines["outage"]))
    for line in history.lines["send"] + history.lines["lookup"]:
        line["answered"] = max(line["answered"], outage["at"])


@forges("escrow_resolves")
def everything_after_a_return_comes_late(history, lines):
    if not RULES["escrow_resolves"].apply(history).exercised:
        raise StopIteration
    for _, returned, _ in sorted(returns(history), key=lambda each: -each[1]):
        for line in lines:
            line.update(
                {name: line[name] + 11 for name in ("at", "sent", "answered", "began") if line.get(name, 0) > returned}
            )


@forges("replicas_agree")
def a_replica_diverges(history, _):
    call(history, "status")["body"]["shards"][0]["replicas"][0]["diverged"] = True


@forges("cluster_recovers")
def the_record_has_no_end(history, lines):
    lines.remove(next(iter(history.lines["end"])))


@forges("cluster_recovers")
def a_damaged_server_stops_for_another_reason(history, lines):
    at, words = next(iter(history.lines["end"]))["at"], ["port 17401 is taken"]
    lines.append({"line": "exit", "at": at, "process": "server-m0", "code": 1, "damaged": True, "words": words})


@forges("hangups_stop_nothing")
def a_hangup_ends_a_replica(history, lines):
    fault = next(line for line in history.lines["fault"] if line["name"] == "hang_up")
    lines.append({"line": "exit", "at": fault["at"] + 0.1, "process": fault["leader"], "code": -1, "damaged": False})


@forges("streams_resume_exactly")
def a_resumed_stream_skips_an_event(history, lines):
    lines.remove(next(line for line in history.readers["live"] if line["connection"]))


@forges("history_matches_stream")
def a_history_repeats_an_event(history, _):
    events = next(line["events"] for line in history.lines["history"] if line["events"])
    events.append(events[-1])


@forges("errors_are_problems")
def an_error_does_not_say_its_effect(history, _):
    del next(line for line in history.lines["send"] if "type" in line)["body"]["effect"]


@forges("numbers_keep_digits")
def a_large_balance_is_a_bare_number(history, _):
    body = call(history, "read", lambda body: isinstance(body["final"], str))["body"]
    body["final"] = int(body["final"])


@forges("hints_name_the_leader")
def a_hint_names_a_followers_machine(history, _):
    hinted = [line for line in history.answered("send") if "hint" in line and line["body"]["term"]]
    first = next(iter(hinted))
    gateway, rest = first["hint"].split(";", 1)
    other = next(line["hint"] for line in hinted if not line["hint"].startswith(gateway))
    first["hint"] = f"{other.split(';')[0]};{rest}"


@forges("hints_name_the_leader")
def every_hint_of_a_shard_names_one_machine(history, _):
    hinted = [line for line in history.answered("send") if "hint" in line and line["body"]["term"]]
    shard = hinted[0]["hint"].partition(";")[2]
    hinted = [line for line in hinted if line["hint"].endswith(shard)]
    other = next(line["hint"] for line in hinted if line["hint"] != hinted[0]["hint"])
    for line in hinted:
        line["hint"] = other


@forges("legs_are_debited_together")
def the_fee_of_a_failed_order_is_paid(history, _):
    complete(next(legs[1] for legs in splits(history) if len(legs) > 1 and legs[1].outcome in ("rejected", "reverted")))


@forges("legs_add_up")
def a_leg_that_came_back_is_overlooked(history, _):
    call(history, "whole", lambda body: body["status"] == "partly_refunded")["body"]["status"] = "completed"


@forges("references_are_kept")
def an_event_loses_its_reference(history, _):
    del some(history, lambda t: t.events and "reference" in t.events[-1].body).events[-1].body["reference"]


def accept_probe(history, topic):
    next(line for line in history.lines["probe"] if line["topic"] == topic).update(code=200, body={})


@forges("bad_input_is_refused")
def a_float_is_accepted(history, _):
    accept_probe(history, "input")


@forges("tickets_are_sealed")
def an_altered_ticket_is_accepted(history, _):
    accept_probe(history, "ticket")


@forges("tokens_are_checked")
def a_bad_token_is_accepted(history, _):
    accept_probe(history, "token")
