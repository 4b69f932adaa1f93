"""A payment finds the money that its payer had been acknowledged, however late the news of it is."""

from collections import defaultdict

from .rule import rule


def acknowledged(transfer):
    """Since when it has stood. A tentative answer counts only if that very attempt went on to complete."""
    return transfer.first_told("debited", "completed", *(["tentative"] if transfer.only_acceptance else []))


def credit(transfer):
    return next(event for event in transfer.events if event.body["credit"])


def names(spend, paid):
    """Whether every sending that can have decided the spend named this payment in `after`."""
    deciding = [call for call in spend.sends if call["body"].get("effect") != "none"]
    return all(paid.id in call["request"].get("after", []) for call in deciding)


class Funding:
    """What each wallet that lives on pending value was paid and asked to pay."""

    def __init__(self, history):
        self.credits, self.debits = defaultdict(list), defaultdict(list)
        for transfer in sorted(history.transfers.values(), key=lambda transfer: transfer.sent):
            if transfer.outcome == "completed" and transfer.payee:
                self.credits[transfer.payee].append((acknowledged(transfer), transfer))
            if transfer.payer and transfer.outcome != "rejected":
                self.debits[transfer.payer].append((transfer.sent, transfer))

    def surely_had(self, spend):
        """The least that it can have found: what was known to be final, and that with what was only acknowledged."""
        sent = spend.sent
        decided = min(spend.events[0].latest, spend.first_told("rejected"))
        rivals = [t for at, t in self.debits[spend.payer] if at < decided and t is not spend]
        # One that has come to nothing had let go of the money by the time that this was known.
        final = -sum(t.amount for t in rivals if t.outcome != "reverted" or t.events[0].latest > sent)
        news = 0
        for told, paid in self.credits[spend.payer]:
            if credit(paid).latest < sent:
                final += paid.amount
            elif told < sent:
                news += paid.amount
        return final, final + news


def covered(history):
    """Each decided spend that its payer surely had the money for, and whether that took news of a payment."""
    funding, poor = Funding(history), set(history.header["poor"])
    for spend in (t for t in history.transfers.values() if t.payer in poor and t.events):
        final, with_news = funding.surely_had(spend)
        if spend.total <= with_news:
            yield spend, spend.total > final


@rule("P8", "spends of money that was acknowledged, and not yet known to be credited")
def spends_find_their_money(history, check):
    for spend, needed_news in covered(history):
        check(spend.reason != "insufficient_funds", "it had been paid enough", spend, telling=needed_news)


def awaited(history):
    """Each decided spend, with a payment that it named, that stood when it was sent, and that was credited."""
    for spend in (t for t in history.transfers.values() if t.payer and t.events):
        for paid in (history.transfers.get(id) for id in spend.sends[0]["request"].get("after", [])):
            is_funding = paid and paid.payee == spend.payer and paid.outcome == "completed"
            if is_funding and names(spend, paid) and acknowledged(paid) < spend.sent:
                yield spend, paid


@rule("P8", "spends that named a payment which was not yet known to be credited")
def named_funding_is_awaited(history, check):
    """Both events are on the spender's shard, so their numbers give their order, whatever was out of reach."""
    for spend, paid in awaited(history):
        too_soon = spend.reason == "insufficient_funds" and spend.events[0].body["number"] < credit(paid).body["number"]
        was_in_flight = credit(paid).latest > spend.sent
        check(not too_soon, "it was rejected before its funding came", spend, paid, telling=was_in_flight)
