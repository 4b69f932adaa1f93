"""Which token did what, and what a tied token may do. A call without `by` showed the recorder's own token."""

from .holds import calls_by_hold, early_voids
from .rule import rule


def made_tokens(history):
    return {name: token for line in history.lines["tokens"] for name, token in line["tokens"].items()}


@rule("F35", "events of requests that were sent with several tokens")
def events_name_their_token(history, check):
    """An event that a request caused names the token of a sending that may have had an effect. No other names any."""
    made, asked, voids = made_tokens(history), calls_by_hold(history, "authorize"), calls_by_hold(history, "void")
    has_tokens, last_capture = history.header["has_token"], {}
    for event in history.events():
        body, calls = event.body, None
        if body["type"] == "released":
            calls = {"voided": voids[body["id"]], "captured": last_capture.get(body["id"], [])}.get(body["reason"])
        elif body["kind"] == "hold":
            calls = early_voids(history, body) or asked[body["id"]]
        elif body["debit"] or body["kind"] == "issue" or body["type"] in ("rejected", "counted"):
            sent = history.transfers.get(body["id"])
            calls = [call for call in (sent.sends if sent else []) if call["body"].get("effect") != "none"]
            if body["debit"]:
                last_capture[body.get("hold")] = calls
        if calls is None or not has_tokens:
            check("by" not in body and "by_id" not in body, "no token caused it", body, telling=False)
            continue
        senders = {call.get("by") for call in calls if call["sent"] <= event.latest}
        named = next((name for name, token in made.items() if token["id"] == body.get("by_id")), None)
        is_whole = "by_id" in body and (body.get("by") == named if named else body.get("by") not in made)
        check(is_whole and named in senders, "that token did not send it", body, *calls, telling=len(senders) > 1)


@rule("F34", "requests of the tied token for other wallets", needs_whole=False)
def tied_tokens_stay_within(history, check):
    for name, token in made_tokens(history).items():
        if not (own := set(token["wallets"])):
            continue
        for call in (call for call in history.lines["send"] + history.lines["hold"] if call.get("by") == name):
            request = call.get("request") or {"from": int(call["id"].partition(":")[0])}
            if request.get("from", request.get("to")) in own:
                check(call["code"] not in (401, 403), "its own wallet was refused", call, telling=False)
            else:
                check(call["code"] in (None, 403, 429, 503), "it was let in", call, telling=call["code"] == 403)
        for body in (event.body for event in history.events() if event.body.get("by_id") == token["id"]):
            check(int(body["from"] or body["to"]) in own, "it is not that token's wallet", body, telling=False)
