"""The time that one call has, over all its tries."""

from __future__ import annotations

import random
from time import monotonic

from ._types import Outcome, TollgateError

# How long a gateway may be silent. Longer than a lookup's wait and a stream's heartbeat.
PATIENCE_S = 15.0


class Deadline:
    def __init__(self, deadline_s: float):
        self._deadline_s = deadline_s
        self.renew()

    def renew(self) -> None:
        now, deadline_s = monotonic(), self._deadline_s
        self.end = now + (deadline_s or PATIENCE_S)
        """When the try under way is cut off. A deadline of 0 stands for a single try."""
        self._last_start = now + deadline_s
        self._pause_s = 0.05

    def allows_try(self) -> bool:
        return monotonic() < self._last_start

    def after_share(self, share: float) -> float:
        """When this share of the time that is left will have passed."""
        now = monotonic()
        return now + share * (self.end - now)

    def has_cut_off(self, error: TollgateError) -> bool:
        return error.code == "unreachable" and monotonic() >= self.end

    def next_pause_s(self, try_s: float) -> float | None:
        """The pause before a try that takes `try_s`, or None if there is no time for both.

        Pauses double up to the gateway's Retry-After of a second.
        """
        pause_s = self._pause_s * random.uniform(1.0, 1.5)
        self._pause_s = min(1.0, 2 * self._pause_s)
        return pause_s if monotonic() + pause_s + try_s < self._last_start else None


def is_sure_refusal(result: Outcome | TollgateError) -> bool:
    """Whether a gateway has said that nothing moved, and no earlier try is in doubt."""
    return (
        isinstance(result, TollgateError) and bool(result.status) and not result.may_have_happened
    )


def time_to_repeat_s(started: float) -> float:
    """The time to allow for repeating a try that has just ended in a sure refusal.

    If the deadline cut the next try off, that would turn the refusal into doubt.
    """
    return 1.5 * (monotonic() - started) + 0.1
