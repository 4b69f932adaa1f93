"""Choosing a gateway.

Any gateway is as correct as any other, so threads need no lock here: a race costs a round trip. A
hint only chooses among the gateways that the user gave, so no answer can draw the token elsewhere.
"""

from __future__ import annotations

import re
import time
from collections.abc import Iterator, Sequence

import httpx

from ._route import port_of

_HINT = re.compile(r"(\S+); shard=(\d{1,4}); shards=([1-9]\d{0,3})")
_SHUN_S = 10.0


class Gateways:
    """A gateway is known by the index of its URL."""

    def __init__(self, urls: Sequence[httpx.URL]):
        self.count = len(urls)
        self.usual = 0
        """The same one, until it fails."""
        self._by_address = {_address(url): gateway for gateway, url in enumerate(urls)}
        self._shards = 1
        self._hinted: dict[int, int | None] = {}
        self._shunned_until: dict[int, float] = {}
        self._turn = 0

    def hinted(self, wallet: int) -> int | None:
        """The one beside the wallet's leader, if it is known and has not failed lately."""
        gateway = self._hinted.get(int(wallet) % self._shards)
        if gateway is None or time.monotonic() < self._shunned_until.get(gateway, 0.0):
            return None
        return gateway

    def learn(self, header: str) -> None:
        """Takes an answer's `Tollgate-Leader`. With one gateway there is nothing to choose."""
        if self.count > 1 and (hint := _HINT.fullmatch(header)):
            self._shards = int(hint[3])
            self._hinted[int(hint[2])] = self._by_address.get(hint[1].lower())

    def others(self, gateway: int) -> Iterator[int]:
        """All but this one, from where the last such round was broken off."""
        first = self._turn
        for step in range(self.count):
            if (other := (first + step) % self.count) != gateway:
                self._turn = other + 1
                yield other

    def stand_ins(self, slow: int) -> list[int]:
        """The others, in the order in which to ask them beside a slow one."""
        others = ((self.usual + step) % self.count for step in range(self.count))
        return [other for other in others if other != slow]

    def replace(self, slow: int, quicker: int) -> None:
        if slow == self.usual:
            self.usual = quicker

    def shun(self, gateway: int) -> None:
        """Notes that one has failed."""
        self.ignore_hints_of(gateway)
        if gateway == self.usual:
            self.usual = (gateway + 1) % self.count

    def ignore_hints_of(self, gateway: int) -> None:
        self._shunned_until[gateway] = time.monotonic() + _SHUN_S


def _address(url: httpx.URL) -> str:
    host = f"[{url.host}]" if ":" in url.host else url.host
    return f"{host}:{port_of(url)}"
