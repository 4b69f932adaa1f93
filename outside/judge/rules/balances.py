"""Where the money is: audits, final balances and pending value."""

from collections import defaultdict

from ..timeline import Balances, Standing
from .rule import rule


def supply(transfer):
    return {"issue": transfer.amount, "redemption": -transfer.amount, "payment": 0}[transfer.kind]


def sums(cut):
    """A checkpoint's sums, by asset."""
    return {None: cut, **cut.get("assets", {})}


def total(cut, name):
    return sum(int(each[name]) for each in sums(cut).values())


@rule("P1", "checkpoints with money in escrow", needs_whole=False)
def audits_balance(history, check):
    shown = {call["body"]["checkpoint"]["number"]: call["body"]["checkpoint"]
             for call in history.answered("status") if call["body"]["checkpoint"]}  # fmt: skip
    for cut in [*(call["body"] for call in history.answered("audit")), *shown.values()]:
        adds_up = all(int(each["final"]) + int(each["escrow"]) == int(each["issued"]) for each in sums(cut).values())
        check(adds_up and cut["balanced"] and not cut.get("findings"), "unbalanced", cut, telling=int(cut["escrow"]))


@rule("P2", "audits with pending value", needs_whole=False)
def audits_show_backing(history, check):
    """Backing covers the pending value, but for payments that are named, and those were really lost or reverted."""
    for audit in history.answered("audit"):
        body = audit["body"]
        pending, unbacked = total(body, "pending"), total(body, "unbacked")
        covered = all(
            max(int(each["escrow"]), int(each["pending"]) - int(each["unbacked"])) <= int(each["backing"])
            for each in sums(body).values()
        )
        named = [history.transfers.get(id) for id in body["unbacked_ids"]]
        whole = all(named) and (len(named) == 100 or unbacked == sum(t.amount for t in named))
        check(covered and whole, "its pending value is neither backed nor named", audit, telling=pending)
        for transfer in filter(None, named):
            survived = transfer.only_acceptance and transfer.outcome in ("completed", "refunded")
            check(not survived, "its debit was there", audit, transfer, telling=False)


@rule("P1", "audits")
def supply_is_ours(history, check):
    """`issued` is what the recorder issued and redeemed, give or take what was under way."""
    supplies = [t for t in history.transfers.values() if supply(t) and t.outcome == "completed"]
    for asset, before in {None: int(history.header["issued"]), **dict.fromkeys(history.header["assets"], 0)}.items():
        changes = [(supply(t), t.events[0]) for t in supplies if history.asset(t) == asset]
        for audit in history.answered("audit"):
            surely = before + sum(change for change, e in changes if e.latest < audit["sent"])
            maybe = [change for change, e in changes if e.latest >= audit["sent"] and e.earliest <= audit["answered"]]
            least, most = surely + sum(min(c, 0) for c in maybe), surely + sum(max(c, 0) for c in maybe)
            issued = int(sums(audit["body"]).get(asset, {"issued": 0})["issued"])
            check(least <= issued <= most, f"issued of {asset} should be from {least} to {most}", audit)


@rule("P1", "wallets read at rest", needs_memory=True)
def wallets_add_up(history, check):
    """By the recorder's own sums, each wallet holds just what its completed transfers left there."""
    owed = defaultdict(int)
    for transfer in history.transfers.values():
        if transfer.told("completed"):
            owed[transfer.payer] -= transfer.amount
            owed[transfer.payee] += transfer.amount
    for read in history.last_reads():
        final, due = int(read["body"]["final"]), owed[read["wallet"]]
        check(final == due, f"it should hold {due}", read)


@rule("P2", "reads that show pending value", needs_whole=False)
def pending_is_backed(history, check):
    """Behind it are payments to that wallet, or refunds to it, that were not known to be final."""
    for read in history.answered("read"):
        backing = [history.transfers.get(id) for id in set(read["body"]["depends_on"])]
        real = all(
            t and t.sent <= read["answered"] and t.first_told("completed", "refunded") >= read["sent"]
            and (t.payee == read["wallet"] or t.payer == read["wallet"] and t.outcome in ("refunded", None))
            for t in backing
        )  # fmt: skip
        pending = int(read["body"]["pending"])
        # A long list may have been cut short.
        covered = real and (len(backing) >= 32 or pending <= sum(t.amount for t in backing))
        check(covered, "nothing under way backs this", read, *filter(None, backing), telling=pending)


@rule("P2", "reads that show pending value")
def pending_is_not_final(history, check):
    """No read has the same payment in both `final` and `pending`."""
    balances = {wallet: Balances(history, wallet) for wallet in history.header["opened"]}
    for read in (read for read in history.answered("read") if read["body"]["depends_on"]):
        wallet = balances[read["wallet"]]
        places = [
            n for n in wallet.between(read["sent"], read["answered"]) if wallet.values[n] == int(read["body"]["final"])
        ]
        if places:
            counted = {event.body["id"] for event in wallet.events[: places[0]] if event.change(read["wallet"]) > 0}
            check(counted.isdisjoint(read["body"]["depends_on"]), "counted twice", read)


@rule("P2", "wallets read at rest")
def nothing_lingers(history, check):
    for read in history.last_reads():
        check(not any(read["body"][name] for name in ("pending", "reserved", "held", "depends_on")), "left over", read)
    audit = history.answered("audit")[-1]
    check(not total(audit["body"], "escrow") and not total(audit["body"], "pending"), "left over", audit)


@rule("P7", "reads, during the load, of wallets that a revert touched")
def reads_are_linearizable(history, check):
    """Each `final` is a balance that the wallet had during the read, and no read goes back on an earlier one.

    Only committed debits and credits are in those balances, so one that a revert moved fits nowhere.
    """
    touched = {w for t in history.transfers.values() if t.outcome == "reverted" for w in (t.payer, t.payee)}
    moments = defaultdict(list)
    for index, read in enumerate(reads := history.answered("read")):
        moments[read["wallet"]] += [(read["sent"], False, index), (read["answered"], True, index)]
    for wallet, steps in moments.items():
        balances, reached, placed = Balances(history, wallet), 0, {}
        for _, ended, index in sorted(steps):
            if ended:
                reached = max(reached, placed[index])
                continue
            read = reads[index]
            places = [n for n in balances.between(read["sent"], read["answered"]) if n >= reached]
            fits = [n for n in places if balances.values[n] == int(read["body"]["final"])]
            placed[index] = min(fits, default=0)
            why = f"it stood at one of {[balances.values[n] for n in places[:20]]}"
            check(fits, why, read, telling=wallet in touched and read["sent"] < history.steps["healing"])


@rule("P8", "debits that left a wallet empty")
def never_overdrawn(history, check):
    """A debit that took pending value would take the committed balance below zero."""
    for wallet in list(history.moves):
        balances = Balances(history, wallet)
        for event, after in zip(balances.events, balances.values[1:]):
            check(after >= 0, f"wallet {wallet} goes to {after}", event.body, telling=after == 0)
    for read in history.answered("read"):
        check(
            int(read["body"]["reserved"]) <= int(read["body"]["final"]), "reserved is beyond final", read, telling=False
        )


@rule("P8", "fast and safe payments from wallets that live on pending value", needs_whole=False)
def only_instant_speculates(history, check):
    poor = set(history.header["poor"])
    for transfer in history.transfers.values():
        if all(call["request"].get("tier") != "instant" or call["body"].get("downgraded") for call in transfer.sends):
            spent_pending = transfer.outcome == "reverted" or any(
                call["body"]["depends_on"] for call in transfer.answers
            )
            check(not spent_pending, "it was never instant", transfer, telling=transfer.payer in poor)


@rule("P8", "rejections for lack of funds")
def rejections_are_true(history, check):
    standings = {wallet: Standing(history, wallet) for wallet in history.header["opened"]}
    for transfer in (t for t in history.transfers.values() if t.reason == "insufficient_funds"):
        states = standings[transfer.payer].during(transfer.sent, transfer.events[0].latest)
        check(any(final - held < transfer.total for final, held in states), "the funds were always there", transfer)
