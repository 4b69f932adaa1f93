"""What a cluster that forgets says of old keys. That none pays twice is for `paid_once`."""

from .rule import rule

# A leader whose clock is ahead may shorten the retention by a quarter of the time that it leads.
SHORTENED_BY = 0.25


def age_s(history, transfer, at):
    """A UUIDv7 begins with the time when it was made, in milliseconds."""
    made_s = int(transfer.id.partition(":")[2].replace("-", "")[:12], 16) / 1000
    return history.header["unix_s"] + at - made_s


@rule("D27", "answers that a key has expired", needs_whole=False)
def keys_last_their_retention(history, check):
    if not history.retention_s:
        return
    wrong_s = sum(line["at"] - line["began"] for line in history.lines["clock"] if line["shift_s"] > 0)
    for transfer in history.transfers.values():
        for call in transfer.sends + transfer.lookups:
            code = call["body"].get("code")
            is_early = code == "expired" and (
                age_s(history, transfer, call["answered"]) < history.retention_s - SHORTENED_BY * wrong_s
            )
            check(not is_early and code != "invalid_key", "a good key was refused", call, telling=code == "expired")


@rule("F22", "transfers that were sent again after they had expired")
def expired_is_for_good(history, check):
    """After `expired`, a transfer that had not begun never does."""
    for transfer in history.transfers.values():
        refusals = [call["answered"] for call in transfer.sends if call["body"].get("code") == "expired"]
        if refusals:
            debits = [event for event in transfer.events if event.body["debit"]]
            check(all(event.earliest < min(refusals) for event in debits), "it was paid afterwards", transfer)
