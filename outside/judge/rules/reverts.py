"""The instant tier: what is reverted, what goes with it, and who is told."""

from collections import defaultdict

from ..history import TERMINAL, content
from .rule import rule

# A gateway that hung up this soon after an answer may have died with the ticket.
GATEWAY_WATCH_S = 20


def accepted_once(history):
    return [(transfer, call) for transfer in history.transfers.values() if (call := transfer.only_acceptance)]


def spent(history, transfer):
    """The transfers whose pending value it says that it spent."""
    call = transfer.only_acceptance
    return [history.transfers[id] for id in call["body"]["depends_on"] if id in history.transfers] if call else []


def payee_closed_meanwhile(history, transfer):
    """Whether it may have been waiting for pending value when its payee, on the same shard, closed."""
    closes = [call for call in history.lines["close"] if call["wallet"] == transfer.payee]
    too_early = any(call["code"] == 200 and call["answered"] < transfer.sent for call in closes)
    ended = min(transfer.events[0].latest, transfer.first_told("reverted"))
    in_time = any(call["code"] != 409 and call["sent"] < ended for call in closes)
    held = not transfer.only_acceptance or transfer.only_acceptance["body"]["depends_on"]
    return len(history.touches(transfer)) == 1 and held and in_time and not too_early


@rule("P6", "tentative answers that were reverted", needs_memory=True)
def reverts_are_told(history, check):
    """A ticket always gets a verdict, and a revert has a reason and has moved nothing."""
    for transfer in (t for t in history.transfers.values() if t.told("tentative")):
        tickets = all(call["body"]["ticket"] for call in transfer.told("tentative"))
        denied = any(call["ticket"] and call["code"] in (404, 422) for call in transfer.lookups)
        reverted = transfer.outcome == "reverted"
        check(
            tickets and not denied and transfer.told(*TERMINAL), "its ticket got no verdict", transfer, telling=reverted
        )
        if reverted:
            moved = any(event.body["debit"] or event.body["credit"] for event in transfer.events)
            known = transfer.reason in ("leader_lost", "funds_withdrawn") or (
                transfer.reason == "payee_closed" and payee_closed_meanwhile(history, transfer)
            )
            check(known and not moved, "it was not reverted whole, with a reason", transfer, telling=False)


@rule("P6", "tentative answers that were lost or reverted, and had been sent again")
def tickets_are_not_rejected(history, check):
    """If a resend was rejected, the ticket says `reverted`, and so does one event that moves nothing."""
    for transfer in history.transfers.values():
        own = [content(e.body) for e in transfer.superseded].count((transfer.payer, transfer.payee, transfer.amount))
        rejected, accepted = transfer.outcome == "rejected", bool(transfer.told("tentative"))
        # A gateway follows the ticket of an answer that never arrived, too.
        unheard = any(call["code"] is None and call["request"].get("tier") == "instant" for call in transfer.sends)
        resent = accepted and len(transfer.sends) > 1 and transfer.outcome in ("rejected", "reverted")
        # A shard learns of a lost payment from its ticket. D27 judges whether `expired` came too early.
        shown = {call["body"].get("code") for call in transfer.lookups if call["ticket"] and call["code"] in (200, 410)}
        due = (rejected and accepted and shown != {"expired"}) <= own <= (rejected and (accepted or unheard))
        check(due, f"it has {own} reverts as superseded", transfer, telling=resent)
        for event in transfer.superseded:
            sound = event.body["type"] == "reverted" and not event.body["debit"] and not event.body["credit"]
            own_shard = [e.body["number"] for e in transfer.events if e.body["shard"] == event.body["shard"]]
            decided = own_shard and min(own_shard) < event.body["number"]
            check(sound and decided, "it was not superseded by a decision", transfer, telling=False)
        for call in transfer.told(*TERMINAL):
            if call.get("ticket") and transfer.outcome == "rejected":
                said = call["body"]["status"], call["body"]["reason"]
                check(said == ("reverted", "superseded"), f"its ticket was told {said}", transfer, telling=False)


@rule("P6", "`pending` events that ended in `withdrawn` or `reverted`", needs_whole=False)
def pending_is_ended(history, check):
    """On one connection, every `pending` has had its end by name before its shard's next term, and at rest."""
    shown = defaultdict(dict)
    for line in history.streamed:
        event = line["event"]
        pending = shown[line["reader"], line["connection"], event["shard"]]
        if event["type"] == "pending":
            pending[event["id"]] = line
        elif event["type"] in ("credited", "completed", "withdrawn", "reverted") and pending.pop(event["id"], None):
            check(True, "it ended", telling=event["type"] in ("withdrawn", "reverted"))
        elif event["type"] == "term" or (event.get("kind") == "issue" and line["at"] > history.at_rest):
            check(not pending, "these never ended", line, *pending.values(), telling=False)
            pending.clear()


@rule("P6", "payments that had spent the pending value of a reverted one")
def cascades_are_whole(history, check):
    for transfer, call in accepted_once(history):
        sources = spent(history, transfer)
        real = len(sources) == len(call["body"]["depends_on"]) and all(
            source.payee == transfer.payer or source.outcome == "refunded" for source in sources
        )
        check(real, "it depends on what was not paid to its payer", transfer, telling=False)
        for source in (source for source in sources if source.outcome == "reverted"):
            check(transfer.outcome == "reverted", f"it outlived {source.id}", transfer, source)


@rule("P6", "reverts for `funds_withdrawn`")
def cascades_name_cause(history, check):
    for transfer in (t for t in history.transfers.values() if t.reason == "funds_withdrawn"):
        upstream, queue, all_known = set(), [transfer], True
        while queue:
            link = queue.pop()
            all_known &= bool(link.only_acceptance)
            queue += [source for source in spent(history, link) if source.id not in upstream]
            upstream |= {source.id for source in spent(history, link)}
        cause = transfer.events[0].body["caused_by"]
        check(cause in (upstream if all_known else history.transfers), f"it was not built on {cause}", transfer)


@rule("P6", "reverts for `leader_lost` that name a cause")
def lost_causes_are_true(history, check):
    """A cause is a lost payment to its payer within the shard. One is named if all such that it spent were lost."""
    for transfer in (t for t in history.transfers.values() if t.reason == "leader_lost"):
        named = transfer.events[0].body["caused_by"]
        local = [source for source in spent(history, transfer) if len(history.touches(source)) == 1]
        if local and all(source.reason == "leader_lost" and source.only_acceptance for source in local):
            check(named in [source.id for source in local], "it names none of them", transfer, *local, telling=False)
        if named:
            cause = history.transfers.get(named)
            funded = cause and cause.payee == transfer.payer and len(history.touches(cause)) == 1
            earlier = funded and cause.sent < transfer.events[0].latest
            lost = earlier and (cause.outcome in ("reverted", None) or not cause.only_acceptance)
            check(lost, f"it did not die with {named}", transfer, *filter(None, [cause]))


@rule("F5", "tentative answers that a new term left open")
def new_term_settles(history, check):
    """What has no committed event before the next term is reverted, and `leader_lost` needs such a term."""
    for transfer, call in accepted_once(history):
        home = history.home(transfer)
        later = [term["number"] for term in history.terms[home] if term["term"] > call["body"]["term"]]
        left_open = later and all(e.body["number"] > later[0] for e in transfer.events if e.body["shard"] == home)
        holds = transfer.outcome == "reverted" if left_open else transfer.reason != "leader_lost"
        check(holds, f"the next term began at event {later[:1]}", transfer, telling=left_open)


@rule("F6", "reverts that nobody asked about, whose gateway lived")
def gateway_follows_tickets(history, check):
    streamed = {line["event"].get("id"): line["at"] for line in history.readers["live"]}
    for transfer, call in accepted_once(history):
        asked = min(lookup["sent"] for lookup in transfer.lookups) if transfer.lookups else 0
        if transfer.outcome != "reverted" or asked < history.steps["asking"]:
            continue
        deaths = [line["at"] for line in history.lines["hung_up"] if line["gateway"] == call["gateway"]]
        if not any(0 <= at - call["sent"] < GATEWAY_WATCH_S for at in deaths):
            check(streamed.get(transfer.id, asked) < asked, "the stream was silent until it was asked for", transfer)


@rule("F7", "tentative answers of leaders that were then sent SIGTERM")
def draining_reverts_nothing(history, check):
    drained = {(line["shard"], line["term"]) for line in history.lines["drain"]}
    for transfer, call in accepted_once(history):
        if (history.home(transfer), call["body"]["term"]) in drained:
            check(transfer.reason != "leader_lost", "it was lost in a handover", transfer)
