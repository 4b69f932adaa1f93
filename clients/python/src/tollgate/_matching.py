"""Checks that an answer is about what was asked.

The client never shares a connection between two requests, but a proxy or a cache on the way may.
An answer that fails a check counts as lost, so the request is sent again.
"""

from __future__ import annotations

from ._types import Json


def is_same_id(answered: str, asked: str) -> bool:
    """Whether two texts name one transfer. The gateway writes a wallet without leading zeros."""
    return answered == asked.lstrip("+0")


def is_for_transfer(request: Json, answer: Json) -> bool:
    """For a payment, an issue or a redemption, and its outcome or problem."""
    if "code" in answer:
        if not answer.get("id"):
            return True
        wallet, _, key = answer["id"].partition(":")
        return key == request["key"] and int(wallet) == int(request.get("from") or request["to"])
    for name in ("from", "to", "amount"):
        if int(answer[name] or 0) != int(request.get(name, 0)):
            return False
    return bool(answer["key"] == request["key"])


def is_for_batch(request: Json, answer: Json) -> bool:
    if "code" in answer:
        return not answer.get("id")
    rows, results = request["transfers"], answer["results"]
    return len(rows) == len(results) and all(map(is_for_transfer, rows, results))


def is_for_lookup(id: str, answer: Json) -> bool:
    return ("code" in answer and not answer.get("id")) or is_same_id(answer["id"], id)


def is_for_wallet(id: int, answer: Json) -> bool:
    return not answer.get("id") if "code" in answer else int(answer["id"]) == int(id)


def is_for_opening(request: Json, answer: Json) -> bool:
    return not answer.get("id") if "code" in answer else answer["count"] == len(request["ids"])


def is_for_history(id: int, answer: Json) -> bool:
    if "code" in answer:
        return not answer.get("id")
    return all(int(id) in (int(it["from"] or 0), int(it["to"] or 0)) for it in answer["events"])
