"""Checks that an answer is about what was asked.

The client never shares a connection between two requests, but a proxy or a cache on the way may.
An answer that fails a check counts as lost, so the request is sent again. So does one that makes
a check raise, as by lacking a field. A problem is checked only if it names a transfer.
"""

from __future__ import annotations

from ._types import Json, payee_of


def is_for_transfer(request: Json, answer: Json) -> bool:
    """For a payment, an issue or a redemption, and its outcome or problem."""
    if "code" in answer:
        if not answer.get("id"):
            return True
        wallet, _, key = answer["id"].partition(":")
        return key == request["key"] and int(wallet) == int(request.get("from") or request["to"])
    if int(answer["from"] or 0) != int(request.get("from", 0)):
        return False
    to = answer.get("to")
    is_as_sent = to and to == request.get("to") and answer["amount"] == request["amount"]
    if not is_as_sent and _paid(answer) != _paid(request):
        return False
    names_asset = answer.get("kind") in ("issue", "redemption")
    if names_asset and answer.get("asset") != request.get("asset"):
        return False
    is_same_text = answer.get("reference", "") == request.get("reference", "")
    return bool(answer["key"] == request["key"] and is_same_text)


def _paid(transfer: Json) -> list[tuple[int, int]]:
    if legs := transfer.get("legs"):
        return [(int(leg["to"]), int(leg["amount"])) for leg in legs]
    payee = payee_of(transfer.get("to"), transfer.get("refund_of"))
    return [(int(payee), int(transfer.get("requested") or transfer["amount"]))]


def is_for_batch(request: Json, answer: Json) -> bool:
    rows, results = request["transfers"], answer["results"]
    return len(rows) == len(results) and all(map(is_for_transfer, rows, results))


def is_for_group(request: Json, answer: Json) -> bool:
    if "code" in answer:
        return any(is_for_transfer(row, answer) for row in request["transfers"])
    return is_for_batch(request, answer) and all("code" not in it for it in answer["results"])


def is_for_lookup(id: str, answer: Json) -> bool:
    # The gateway writes a wallet's number without a sign or leading zeros.
    return str(answer["id"]) == id.lstrip("+0")


def is_for_authorization(request: Json, answer: Json) -> bool:
    return is_for_transfer(request, answer) and ("remaining" in answer or "code" in answer)


def is_for_holds(wallet: int, answer: Json) -> bool:
    return all(int(it["from"]) == int(wallet) for it in answer["holds"])


def is_for_void(id: str, _: Json, answer: Json) -> bool:
    return is_for_lookup(id, answer) and answer["status"] != "active"


def is_for_freeze(id: int, request: Json, answer: Json) -> bool:
    return is_for_wallet(id, answer) and answer["frozen"] == request["frozen"]


def is_for_bounds(id: int, request: Json, answer: Json) -> bool:
    named = request.keys() & {"min", "max"}
    return is_for_wallet(id, answer) and all(str(answer[it]) == str(request[it]) for it in named)


def is_for_wallet(id: int, answer: Json) -> bool:
    return int(answer["id"]) == int(id)


def is_for_past_balance(at_ms: int, id: int, answer: Json) -> bool:
    return is_for_wallet(id, answer) and answer["at_ms"] == int(at_ms)


def is_for_wallets(ids: list[int], answer: Json) -> bool:
    pairs = zip(ids, answer["wallets"], strict=True)
    return all(wallet is None or is_for_wallet(id, wallet) for id, wallet in pairs)


def is_for_opening(request: Json, answer: Json) -> bool:
    return int(answer["count"]) == len(request["ids"])


def is_for_status(_: None, answer: Json) -> bool:
    return "healthy" in answer


def is_for_audit(_: Json, answer: Json) -> bool:
    return "balanced" in answer


def is_for_history(id: int, answer: Json) -> bool:
    return all(int(id) in (int(it["from"] or 0), int(it["to"] or 0)) for it in answer["events"])
