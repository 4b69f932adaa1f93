"""What a wallet or a hold has been, after each of its committed events."""

from bisect import bisect_left, bisect_right
from itertools import accumulate


class Timeline:
    def __init__(self, events, first, step):
        self.events, self.values = events, list(accumulate(events, step, initial=first))

    def between(self, sent, answered):
        """The places in `values` where it may have stood during that time."""
        first = bisect_left(self.events, sent, key=lambda event: event.latest)
        return range(first, bisect_right(self.events, answered, key=lambda event: event.earliest) + 1)

    def during(self, sent, answered):
        return [self.values[n] for n in self.between(sent, answered)]


class Balances(Timeline):
    """The final balances that a wallet has had, in order."""

    def __init__(self, history, wallet):
        super().__init__(history.moves[wallet], 0, lambda final, event: final + event.change(wallet))


class Standing(Timeline):
    """The same, each with how much of it was held."""

    def __init__(self, history, wallet):
        def step(before, event):
            (final, held), body, change = before, event.body, event.change(wallet)
            granted = body["amount"] if body["type"] == "held" else -body.get("released", 0)
            return final + change, held + granted + (min(change, 0) if "hold" in body else 0)

        events = sorted(history.moves[wallet] + history.holds[wallet], key=lambda event: event.body["number"])
        super().__init__(events, (0, 0), step)
