"""Shards that lose their majority, disks that forget, and coming back from either."""

import re

from ..history import TERMINAL
from .rule import rule

RESOLVE_LIMIT_S = 10
COMMITTED = ("debited", *TERMINAL)
ARCHIVE_FAILED = re.compile("the archive in .* has failed")


def check_silence(history, check, why):
    """Nothing that was first sent during the outage is said, during it, to have committed on that shard."""
    for outage in (line for line in history.lines["outage"] if line["why"] == why):
        shard, began, ended = outage["shard"], outage["began"], outage["at"]
        for transfer in history.transfers.values():
            if began < transfer.sent < ended and shard in history.touches(transfer):
                needs_it = COMMITTED if history.home(transfer) == shard else ("completed", "refunded")
                check(transfer.first_told(*needs_it) > ended, f"shard {shard} answered", outage, transfer)
        for audit in history.lines["audit"]:
            if began < audit["sent"] and audit["answered"] < ended:
                check(audit["code"] != 200, "an audit passed without a shard", outage, audit)


def returns(history):
    """When each shard had a majority again, and until when it was left in peace."""
    if history.lines["fault"]:
        for outage in history.lines["outage"]:
            faults = [line["at"] for line in history.lines["fault"] if line["at"] > outage["at"]]
            yield outage["shard"], outage["at"], min(faults, default=history.steps["reading"])
        return
    # Somebody else made the faults. A leader where there was none is the only sign of a return.
    statuses = [(call["answered"], {s["shard"] for s in call["body"]["shards"] if s["leader"] is None})
                for call in history.answered("status")]  # fmt: skip
    for (_, before), (at, leaderless) in zip(statuses, statuses[1:]):
        if before and not leaderless:
            until = next((later for later, down in statuses if later > at and down), history.steps["reading"])
            yield from ((shard, at, until) for shard in before)


@rule("P10", "requests to a shard without a majority", needs_whole=False)
def minority_commits_nothing(history, check):
    check_silence(history, check, "no majority")


@rule("P10", "outages", needs_whole=False)
def other_shards_go_on(history, check):
    for outage in history.lines["outage"]:
        others = [t for t in history.transfers.values() if outage["shard"] not in history.touches(t)]
        halfway = (outage["began"] + outage["at"]) / 2
        went_on = any(halfway < t.sent and t.first_told("completed") < outage["at"] for t in others)
        check(went_on, "nothing completed elsewhere in its second half", outage)


@rule("P10", "transfers that were in escrow when a majority returned")
def escrow_resolves(history, check):
    for shard, returned, until in returns(history):
        for transfer in history.transfers.values():
            if len(transfer.events) < 2 or shard not in history.touches(transfer):
                continue
            debited = min(event.latest for event in transfer.events)
            resolved = max(event.latest for event in transfer.events)
            if debited < returned < resolved and min(resolved, returned + RESOLVE_LIMIT_S) <= until:
                why = f"shard {shard} returned at {returned}, and this was not seen to resolve until {resolved}"
                check(resolved <= returned + RESOLVE_LIMIT_S, why, transfer)


@rule("P12", "requests to a shard whose majority needed a disk that had forgotten", needs_whole=False)
def bad_disk_waits(history, check):
    check_silence(history, check, "bad disk")


@rule("P12", "requests to a shard whose every folder was a copy from before it paid another", needs_whole=False)
def other_shards_know_better(history, check):
    check_silence(history, check, "rolled back")


@rule("P12", "requests to a shard whose majority needed a volume that was reverted in place", needs_whole=False)
def reverted_volume_waits(history, check):
    check_silence(history, check, "reverted volume")


@rule("B5", "requests to a shard whose every volume went back while its witness was away", needs_whole=False)
def witnesses_are_awaited(history, check):
    check_silence(history, check, "absent witness")


@rule("P12", "requests to a shard with old copies for a majority of its folders", needs_whole=False)
def old_copies_wait(history, check):
    check_silence(history, check, "old copies")


@rule("D34", "requests to a shard whose lost disks were founded again", needs_whole=False)
def founding_forgets_nothing(history, check):
    check_silence(history, check, "founded again")


@rule("P10", "returns of a bare majority, or of a whole shard after a reboot", needs_whole=False)
def good_majority_serves(history, check):
    for line in history.lines["majority"]:
        own = (t for t in history.transfers.values() if history.home(t) == line["shard"] and line["began"] < t.sent)
        served = any(t.first_told(*COMMITTED) <= min(line["at"], line["began"] + RESOLVE_LIMIT_S) for t in own)
        check(served, f"it committed nothing for {RESOLVE_LIMIT_S} s", line)


@rule("D16", "statuses after a restore or an override", needs_whole=False)
def terms_only_rise(history, check):
    for loss in history.lines["loss"]:
        for shard in (shard for call in history.answered("status") for shard in call["body"]["shards"]):
            if shard["leader"] is not None:
                check(shard["term"] >= loss["terms"][shard["shard"]], "its term went back", loss, shard)


@rule("P12", "statuses after a disk was spoiled", needs_whole=False)
def replicas_agree(history, check):
    spoiled = min((line["at"] for line in history.lines["disk"]), default=float("inf"))
    for call in history.answered("status"):
        shards = call["body"]["shards"]
        apart = [s for s in shards if s["halted"] or any(replica["diverged"] for replica in s["replicas"])]
        check(not apart, f"books disagree at {call['at']}", *apart, telling=call["sent"] > spoiled)


@rule("F8", "recoveries", needs_whole=False)
def cluster_recovers(history, check):
    """By itself, once the faults end; and no process stops unless it was stopped or its files were damaged."""
    check(
        history.whole, "the recorder gave up at this step", *history.lines["step"][-1:], *history.lines["status"][-1:]
    )
    for line in history.lines["healed"] + history.lines["stuck"]:
        check(line["line"] == "healed", "it did not recover", line, *history.lines["fault"][-1:])
    for line in history.lines["exit"]:
        # Every error exits with 1, so only its last words show that the damage was the cause.
        is_excused = line["damaged"] and line["code"] == 1 and any(ARCHIVE_FAILED.search(it) for it in line["words"])
        check(is_excused, "a process stopped by itself", line, telling=False)


@rule("D46", "commands that move seats or finalize an upgrade, while machines or the command died", needs_whole=False)
def operations_finish(history, check):
    for line in history.lines["operation"]:
        check(line["codes"][-1] == 0 and line["done"], "it did not do its work", line)


@rule("F24", "times that every replica and gateway was sent SIGHUP", needs_whole=False)
def hangups_stop_nothing(history, check):
    for fault in (line for line in history.lines["fault"] if line["name"] == "hang_up"):
        healed = min((line["at"] for line in history.lines["healed"] if line["at"] > fault["at"]), default=fault["at"])
        stopped = [line for line in history.lines["exit"] if fault["at"] < line["at"] < healed]
        check(not stopped, "a process stopped", fault, *stopped)
