"""Statements and past balances, against the events that were replayed at the end."""

from collections import defaultdict

from ..timeline import Balances
from .contract import by_wallet, first_difference
from .rule import rule


def true_rows(history):
    """The events of each wallet that had its statements read, as [number, balance after it]."""
    places, rows = by_wallet(history), defaultdict(list)
    for wallet in {line["wallet"] for line in history.lines["statement"]}:
        balances, balance = Balances(history, wallet), 0
        after = dict(zip((event.body["number"] for event in balances.events), balances.values[1:], strict=True))
        for number, _ in places[wallet]:
            rows[wallet].append([number, balance := after.get(number, balance)])
    return rows


def oldest_first(line):
    step = 1 if line["order"] == "oldest" else -1
    return [{**page, "events": page["events"][::step]} for page in line["pages"][::step]]


@rule("F30", "complete statements that have events", needs_memory=True)
def statements_fit_together(history, check):
    """Each goes on where the last ended, with true balances, and a complete one is the same whenever it is read."""
    rows, reached = true_rows(history), {}  # how many events each wallet had before each bound
    for line in history.lines["statement"]:
        wallet, place = line["wallet"], reached.setdefault((line["wallet"], line["from_ms"]), 0)
        first, balances = place, [0, *(balance for _, balance in rows[wallet])]
        for page in oldest_first(line):
            due = rows[wallet][place : place + len(page["events"])]
            ends = [balances[place], balances[place := place + len(due)]]
            said = [*page["events"], page["opening_balance"], page["closing_balance"]]
            check(said == due + ends, f"it has {first_difference(said, due + ends)}", line, telling=False)
        if line["pages"][0]["complete"]:
            is_same = reached.setdefault((wallet, line["to_ms"]), place) == place
            check(is_same, "a complete period has changed", line, telling=place > first)
        else:
            check((wallet, line["to_ms"]) not in reached, "it had been complete", line, telling=False)
    for call in (call for call in history.answered("past") if call["body"]["complete"]):
        if (place := reached.get((call["wallet"], call["body"]["at_ms"] + 1))) is not None:
            due = rows[call["wallet"]][place - 1][1] if place else 0
            check(call["body"]["final"] == due, f"its statement closed with {due}", call, telling=False)


@rule("F30", "events in complete statements", needs_memory=True)
def statements_keep_their_period(history, check):
    """An event is dated before its period only if a clock has stepped back, and never after it."""
    dates = {(event.body["shard"], event.body["number"]): event.body["at_ms"] for event in history.events()}
    for line in history.lines["statement"]:
        from_ms = 0 if history.lines["clock"] else line["from_ms"]
        for number, _ in (row for page in line["pages"] for row in page["events"]):
            at_ms = dates.get((history.shard(line["wallet"]), number), -1)
            why = f"event {number} is dated {at_ms}"
            check(from_ms <= at_ms < line["to_ms"], why, line, telling=line["pages"][0]["complete"])
