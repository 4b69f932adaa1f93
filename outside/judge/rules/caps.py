"""Limits on exposure and on escrow, both as reported and as worked out from outside."""

import functools
from collections import Counter, defaultdict

from .reverts import accepted_once, spent
from .rule import rule

CAPS = {"amount", "total", "count", "age", "depth", "allowance", "handover"}
# A leader may read its clock, and then be kept from the CPU, before it reads a request.
AGE_SLACK_S = 0.1


@rule("P9", "downgrades and refusals for a cap", needs_whole=False)
def caps_are_named(history, check):
    for call in (call for call in history.lines["send"] if call["kind"] == "payment"):
        request, body = call["request"], call["body"]
        if body.get("code") == "capped":
            check(request.get("downgrade") is False and body.get("cap") in CAPS, "refused without cause", call)
        elif call["code"] == 200 and body["downgraded"]:
            allowed = request["tier"] == "instant" and request.get("downgrade", True)
            check(allowed and body["tier"] == "fast" and body["downgraded"] in CAPS, "wrongly downgraded", call)
        elif call["code"] == 200:
            amount = request.get("total", request["amount"])
            within = body["status"] != "tentative" or amount <= history.settings["caps"]["amount"]
            check(within and body["tier"] == request["tier"], "the answer names no cap", call, telling=False)


@rule("P9", "statuses that show some exposure", needs_whole=False)
def exposure_is_capped(history, check):
    caps = history.settings["caps"]
    for shard in (shard for call in history.answered("status") for shard in call["body"]["shards"]):
        limits = {"exposure": caps["total"], "exposure_count": caps["count"], "incoming": caps["incoming"]}
        check(
            all(int(shard[name]) <= limits[name] for name in limits), "beyond a cap", shard, telling=shard["exposure"]
        )


@rule("P9", "leaders that were lost with tentative transfers")
def losses_are_capped(history, check):
    """What one leader took with it was all uncommitted at once, so the caps bound it."""
    caps, losses = history.settings["caps"], defaultdict(list)
    for transfer, call in accepted_once(history):
        if transfer.reason == "leader_lost":
            losses[history.home(transfer), call["body"]["term"]].append(call)
    for (shard, term), calls in losses.items():
        total = sum(call["request"]["amount"] for call in calls)
        count = len({call["body"]["id"].partition("~")[0] for call in calls})
        # One that spent pending value waits for that, not to commit.
        debits = [call for call in calls if not call["body"]["depends_on"]]
        span_s = max(c["sent"] for c in calls) - min(c["answered"] for c in debits) if debits else 0
        within = total <= caps["total"] and count <= caps["count"] and span_s <= caps["age_ms"] / 1000 + AGE_SLACK_S
        check(within, f"shard {shard} lost {total} in {count} transfers over {span_s:.3f} s of term {term}")


@rule("P9", "reverted chains of two or more")
def chains_are_capped(history, check):
    """A chain that was reverted from its root was all pending at once."""

    @functools.cache
    def depth(id):
        sources = [source for source in spent(history, history.transfers[id]) if source.outcome == "reverted"]
        return 1 + max((depth(source.id) for source in sources if source.only_acceptance), default=0)

    for transfer, _ in accepted_once(history):
        if transfer.outcome == "reverted":
            links = depth(transfer.id)
            check(
                links <= history.settings["caps"]["depth"], f"it ends a chain of {links}", transfer, telling=links > 1
            )


@rule("P11", "debits that filled a window")
def escrow_is_bounded(history, check):
    window = history.answered("status")[0]["body"]["caps"]["window"]
    for shard, log in history.logs.items():
        in_escrow = Counter()
        for body in (event.body for event in log if event.body.get("kind") == "payment"):
            other = history.shard(int(body["to"]))
            if other != shard and body["type"] == "debited":
                in_escrow[other] += 1
                why = f"{in_escrow[other]} are in escrow for shard {other}"
                check(in_escrow[other] <= window, why, body, telling=in_escrow[other] == window)
            elif other != shard and body["type"] in ("completed", "refunded"):
                in_escrow[other] -= 1
