"""The rules for the records of stores.py: those for a cluster that has lost nothing, and those for a restored one."""

import itertools
import re
from collections import Counter
from collections.abc import Callable, Iterator
from urllib.parse import parse_qsl, urlsplit

from .rulebook import Rulebook

LAG_S, NAME_END = 5, 16
KEPT_RULES, RESTORED_RULES = Rulebook(), Rulebook()


def change(event: dict, wallet: int) -> int:
    return event["amount"] * ((event["credit"] == wallet) - (event["debit"] == wallet))


def answered(record: dict, part: str) -> Iterator[dict]:
    return (read for read in record["reads"] if part in read["path"] and "code" not in read["answer"])


def old_answers_stay(record: dict) -> None:
    """The only other answer is a 503, and none is left once the faults have ended."""
    first = {}
    for read in record["reads"]:
        if "code" in read["answer"]:
            assert (read["answer"]["code"], read["answer"]["status"]) == ("unavailable", 503), read
            assert "is_sure" not in read, read
        else:
            assert read["answer"] == first.setdefault(read["path"], read["answer"]), (read, first[read["path"]])


def refusals_for_the_store(record: dict) -> list[dict]:
    """But for those that ran out of time, which no one object need have caused."""
    refusals = [read["answer"] for read in record["reads"] if "store" in read["answer"].get("detail", "")]
    return [refusal for refusal in refusals if "no answer in" not in refusal["detail"]]


def refusals_name_the_object(record: dict) -> None:
    for refusal in refusals_for_the_store(record):
        assert re.search(r"shard-\d+-of-\d+/history", refusal["detail"]), refusal


def periods_match_the_history(record: dict) -> None:
    for read in answered(record, "/v1/wallets/"):
        url, answer = urlsplit(read["path"]), read["answer"]
        history, query = record["books"][int(url.path.split("/")[3])]["history"], dict(parse_qsl(url.query))
        assert answer["complete"], read
        if "at_ms" in query:
            balances = [event["balance_after"] for event in history if event["at_ms"] <= int(query["at_ms"])]
            assert answer["final"] == [0, *balances][-1], (read, balances[-1:])
            continue
        due = [event for event in history if int(query["from_ms"]) <= event["at_ms"] < int(query["to_ms"])]
        due = [event for event in due if query.get("reference") in (None, event.get("reference"))]
        assert answer["events"] == (due if query["order"] == "oldest" else due[::-1]), (read, due)


def histories_match_outcomes(record: dict) -> None:
    """Each completed payment has moved what was asked, once, and nothing else has. So say streams and exports too."""
    owed, made, exported = Counter(), Counter(), Counter()
    for payment in record["payments"]:
        if payment["outcome"]["status"] == "completed":
            for end, sign in (("from", -1), ("to", 1)):
                if wallet := payment["request"].get(end):
                    owed[payment["id"], wallet] = sign * payment["request"]["amount"]
    for wallet, books in record["books"].items():
        balance = 0
        for event, heard in itertools.zip_longest(books["history"], books["stream"], fillvalue={}):
            made[event["id"], wallet] += change(event, wallet)
            balance += change(event, wallet)
            assert event == heard | {"balance_after": balance}, (event, heard, balance)
        assert books["final"] == balance, (wallet, books["final"], balance)
    for row in record["export"]:
        exported[row["id"], int(row["wallet"])] += int(row["change"])
    for found in (made, exported):
        assert owed == found, [(key, owed[key], found[key]) for key in owed.keys() | found if owed[key] != found[key]]


def owed_answers(record: dict) -> Iterator[dict]:
    """After a restore, those of the last seconds may be lost."""
    kept_ms = record.get("current_ms", float("inf")) - LAG_S * 1000
    for payment in record["payments"]:
        if "answer" in payment and (payment["answered_ms"] < kept_ms or "code" not in payment["outcome"]):
            yield payment


def outcomes_stand(record: dict) -> None:
    for payment in owed_answers(record):
        answer, outcome = payment["answer"], payment["outcome"]
        if "code" in answer:
            assert answer["code"] == "expired" and payment["answered_ms"] > payment["sent_ms"] + 1000, payment
        else:
            assert outcome["status"] == answer["status"].replace("debited", "completed"), payment
            assert all(outcome.get(name) == answer.get(name) for name in ("amount", "reason", "reference")), payment
            assert answer["status"] != "rejected" or "refund_of" in payment["request"], payment


def refunds(record: dict) -> list[dict]:
    return [each for each in record["payments"] if "refund_of" in each["request"] and "code" not in each["outcome"]]


def refunds_fit_their_payments(record: dict) -> None:
    """A refund is paid just if it fits, however old its payment and the earlier refunds are."""
    left = {payment["id"]: payment["request"]["amount"] for payment in record["payments"]}
    for refund in (each for each in record["payments"] if "refund_of" in each["request"]):
        sale, amount = refund["request"]["refund_of"], refund["request"]["amount"]
        # One that a restore has lost counted when the later ones were decided.
        outcome = refund.get("answer", refund["outcome"]) if "code" in refund["outcome"] else refund["outcome"]
        if "code" in outcome:
            continue
        due = ("completed", None) if amount <= left[sale] else ("rejected", "exceeds_payment")
        assert (outcome["status"], outcome["reason"]) == due, (refund, left[sale])
        left[sale] -= amount * (outcome["status"] == "completed")


def damage_is_named_or_harmless(record: dict) -> None:
    for fetch in record["damaged"]:
        if "error" in fetch:
            # A half names an object that it has inherited by its own folder, and then its parent's.
            # Of a missing link in a chain, only the end of the name can be known.
            _, folder, name = fetch["object"].split("/", 2)
            assert folder in fetch["error"] and name[-NAME_END:] in fetch["error"], fetch
        else:
            assert "/history/" not in fetch["object"], (fetch["object"], fetch["fault"])
            assert fetch["rows"] == record["whole"]["rows"], (fetch["object"], fetch["fault"], len(fetch["rows"]))


def an_earlier_moment_is_as_it_was(record: dict) -> None:
    earlier = record["earlier"]
    assert "rows" in earlier, earlier
    rows = [row for row in earlier["rows"] if int(row["change"])]
    kept = {(row["id"], int(row["wallet"])) for row in rows}
    answers = (each for each in record["payments"] if each.get("answer", {}).get("status") == "completed")
    due = {each["id"] for each in answers if each["answered_ms"] < earlier["at_ms"]}
    for wallet, books in record["books"].items():
        # The rows of what a retention has forgotten are only a sum.
        history = [event for event in books["history"] if change(event, wallet)]
        balances = [event["balance_after"] for event in history if event["at_ms"] <= earlier["at_ms"]]
        least = max(index for index, event in enumerate(history) if event["id"] in due)
        assert sum(int(row["change"]) for row in rows if int(row["wallet"]) == wallet) in balances[least:], wallet
        assert not any((event["id"], wallet) in kept for event in history[len(balances) :]), wallet


def forges(rule: Callable) -> Callable:
    return lambda forge: [book.forges(rule)(forge) for book in (KEPT_RULES, RESTORED_RULES)]


def last_statement(record: dict) -> dict:
    return [read["answer"] for read in answered(record, "/history") if read["answer"]["events"]][-1]


@forges(old_answers_stay)
def an_old_payment_is_not_found(record: dict) -> None:
    next(answered(record, "/v1/transfers/"))["answer"] = {"code": "not_found", "status": 404}


@forges(old_answers_stay)
def a_missing_object_is_taken_for_empty(record: dict) -> None:
    last_statement(record)["events"] = []


@KEPT_RULES.forges(refusals_name_the_object)
def a_refusal_names_nothing(record: dict) -> None:
    refusals_for_the_store(record)[0]["detail"] = "the store has failed"


@forges(periods_match_the_history)
def a_statement_repeats_an_event(record: dict) -> None:
    (statement := last_statement(record))["events"].append(statement["events"][-1])


@forges(periods_match_the_history)
def a_past_balance_is_off_by_one(record: dict) -> None:
    next(answered(record, "at_ms"))["answer"]["final"] += 1


@forges(histories_match_outcomes)
def a_stream_skips_an_event(record: dict) -> None:
    del record["books"][1]["stream"][1]


@forges(histories_match_outcomes)
def an_export_lacks_a_row(record: dict) -> None:
    record["export"].remove(next(row for row in record["export"] if int(row["change"])))


@forges(histories_match_outcomes)
def a_paid_key_is_said_to_be_unused(record: dict) -> None:
    next(each for each in record["payments"] if each["outcome"]["status"] == "completed")["outcome"]["status"] = 404


@forges(outcomes_stand)
def an_acknowledged_payment_is_lost(record: dict) -> None:
    payment = next(each for each in record["payments"] if "code" not in each["answer"])
    payment["outcome"] = {"code": "not_found", "status": 404}


@forges(refunds_fit_their_payments)
def an_old_payment_cannot_be_refunded(record: dict) -> None:
    refunds(record)[-1]["outcome"] |= {"status": "rejected", "reason": "payment_expired"}


@KEPT_RULES.forges(refunds_fit_their_payments)
def earlier_refunds_are_forgotten(record: dict) -> None:
    next(each for each in refunds(record) if each["outcome"]["reason"])["outcome"] |= {
        "status": "completed",
        "reason": None,
    }


@RESTORED_RULES.forges(damage_is_named_or_harmless)
def a_damaged_object_is_left_out(record: dict) -> None:
    record["damaged"][0] = {"object": "any", "fault": "missing", "rows": record["whole"]["rows"][1:]}


@RESTORED_RULES.forges(damage_is_named_or_harmless)
def a_damaged_object_is_not_named(record: dict) -> None:
    next(fetch for fetch in record["damaged"] if "error" in fetch)["error"] = "an object is damaged"


@RESTORED_RULES.forges(an_earlier_moment_is_as_it_was)
def a_later_moment_is_restored(record: dict) -> None:
    record["earlier"]["rows"] = record["export"]


@RESTORED_RULES.forges(an_earlier_moment_is_as_it_was)
def a_much_earlier_moment_is_restored(record: dict) -> None:
    record["earlier"]["at_ms"] = record["current_ms"]
