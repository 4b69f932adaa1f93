"""What a rule is."""

from collections.abc import Callable
from dataclasses import dataclass, field

RULES = {}


@dataclass
class Tally:
    checked: int = 0
    exercised: int = 0
    breaches: list = field(default_factory=list)

    def check(self, holds, why, *evidence, telling=True):
        """One observation. It is `telling` if it is of the hard case that the promise is about."""
        self.checked += 1
        self.exercised += bool(telling)
        if not holds:
            lines = [line for item in evidence for line in getattr(item, "evidence", [item])]
            self.breaches.append((why, lines))


@dataclass
class Rule:
    promise: str
    name: str
    exercised_by: str
    test: Callable
    needs_whole: bool
    needs_memory: bool

    def apply(self, history):
        tally = Tally()
        if (history.whole or not self.needs_whole) and not (history.retention_s and self.needs_memory):
            self.test(history, tally.check)
        return tally


def rule(promise, exercised_by, needs_whole=True, needs_memory=False):
    """A rule that `needs_whole` says nothing of a record that could not be read back to its end.

    One that `needs_memory` says nothing of a cluster with a retention, which cannot be asked about old transfers.
    """

    def register(test):
        RULES[test.__name__] = Rule(promise, test.__name__, exercised_by, test, needs_whole, needs_memory)
        return test

    return register
