"""Callers that have no right to anything, and machines whose clocks or disks misbehave."""

from .rule import rule

FLOOD_LOG_BYTES_PER_S = 10_000
FLOOD_MEMORY_BYTES = 512 << 20
# How far an event's time may lie outside the span in which it was proposed.
DATE_SLACK_S = 60


@rule("F12", "requests with a revoked token, of kinds that it had been served, at stale replicas", needs_whole=False)
def stale_replicas_refuse(history, check):
    for line in history.lines["revoked"]:
        check(not line["served"], "a revoked token was served", line, telling=line["served_before"])


@rule("F19", "floods without a token", needs_whole=False)
def floods_stop_nothing(history, check):
    for line in history.lines["flood"]:
        check(line["paid"], "no payment got through", line)
        check(line["revoked"], "an operator could not revoke a token", line, telling=False)
        log_rate = line["log_bytes"] / (line["at"] - line["began"])
        check(log_rate <= FLOOD_LOG_BYTES_PER_S, "it filled the log", line, telling=False)
        check(line["memory_bytes"] <= FLOOD_MEMORY_BYTES, "it filled the memory", line, telling=False)


@rule("D89", "payments of which every send was refused by an overloaded server")
def overload_refuses_truly(history, check):
    for transfer in history.transfers.values():
        if refusals := [call for call in transfer.sends if call["body"].get("code") == "overloaded"]:
            is_refused = len(refusals) == len(transfer.sends)
            check(not (is_refused and transfer.events), "it happened", transfer, telling=is_refused)
    for call in history.lines["lookup"]:
        if call["ticket"]:
            check(call["body"].get("code") != "overloaded", "a ticket was refused", call, telling=False)


def dated_with_right_clocks(history):
    """The events that cannot have been proposed while a clock was wrong."""
    for event in (event for log in history.logs.values() for event in log):
        if not any(line["began"] <= event.latest and event.earliest <= line["at"] for line in history.lines["clock"]):
            yield event


@rule("D79", "events after a wrong clock was put right")
def events_are_dated_truly(history, check):
    righted = min((line["at"] for line in history.lines["clock"]), default=float("inf"))
    for event in dated_with_right_clocks(history):
        at = event.body["at_ms"] / 1000 - history.header["unix_s"]
        # Nothing bounds the first events from below, since the cluster is older than the record.
        is_true = at <= event.latest + DATE_SLACK_S and (not event.earliest or event.earliest - DATE_SLACK_S <= at)
        check(is_true, f"it is dated {at:.0f} s into the record", event.body, telling=event.earliest > righted)


@rule("D53", "times that a minority's disks hung", needs_whole=False)
def hung_disks_are_shown(history, check):
    for line in history.lines["hang"]:
        check(line["check"] == 3, "`status --check` did not say no", line)
        halfway = (line["began"] + line["at"]) / 2
        own = (t for t in history.transfers.values() if history.home(t) == line["shard"] and halfway < t.sent)
        check(any(t.first_told("completed") < line["at"] for t in own), "the shard stopped", line, telling=False)
