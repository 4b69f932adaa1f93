"""Assets stay apart. That each is conserved is for the rules of P1."""

from ..history import number
from .rule import rule


@rule("F29", "transfers whose two ends differ in their asset")
def assets_never_mix(history, check):
    """No unit enters or leaves a wallet of another asset, or is shown there as pending."""
    for transfer in history.transfers.values():
        asset = history.asset(transfer)
        is_mixed = any(history.assets.get(wallet) != asset for wallet in (transfer.payer, transfer.payee) if wallet)
        moved = {number(event.body[side]) for event in transfer.events for side in ("debit", "credit")} - {None}
        labels = {history.assets.get(wallet) for wallet in moved} | {e.body.get("asset") for e in transfer.events}
        check(labels <= {asset}, f"it is in {asset}", transfer, telling=is_mixed)
    shown = [(line["event"]["id"], int(line["event"]["to"]), line) for line in history.lines["notice"]]
    for read in history.answered("read"):
        check(read["body"]["asset"] == history.assets.get(read["wallet"]), "its asset has changed", read, telling=False)
        shown += [(id, read["wallet"], read) for id in read["body"]["depends_on"]]
    for id, wallet, line in shown:
        if transfer := history.transfers.get(id):
            check(history.asset(transfer) == history.assets.get(wallet), "it was shown as pending", line, telling=False)


@rule("D125", "answers about payments and holds in a further asset")
def answers_name_their_asset(history, check):
    asked = [(history.asset(t), call) for t in history.transfers.values() for call in t.answers]
    asked += [(history.assets.get(int(call["body"]["from"])), call) for call in history.answered("hold")]
    for asset, call in asked:
        if call["body"]["reason"] != "unknown_payer":
            check(call["body"].get("asset") == asset, f"it is in {asset}", call, telling=asset)
