"""Choosing a gateway.

Any gateway is as correct as any other, so threads need no lock here: a race costs a round trip. A
hint only chooses among the gateways that the user gave, so no answer can draw the token elsewhere.
"""

from __future__ import annotations

import re
import time
from collections.abc import Iterable

import httpx

_HINT = re.compile(r"(\S+); shard=(\d{1,4}); shards=([1-9]\d{0,3})")
_SHUN_S = 10.0


class Gateways:
    """A pool of connections for each gateway, and which to use."""

    def __init__(self, gateways: Iterable[httpx.Client]):
        self._all = list(gateways)
        self._by_address = {_address(each.base_url): each for each in self._all}
        self._turn = 0
        self._shards = 1
        self._hinted: dict[int, httpx.Client | None] = {}
        self._shunned_until: dict[httpx.Client, float] = {}

    def usual(self) -> httpx.Client:
        """The same one, until it fails."""
        return self._all[self._turn % len(self._all)]

    def hinted(self, wallet: int) -> httpx.Client | None:
        """The one beside the wallet's leader, if it is known and has not failed lately."""
        gateway = self._hinted.get(int(wallet) % self._shards)
        if gateway is None or time.monotonic() < self._shunned_until.get(gateway, 0.0):
            return None
        return gateway

    def learn(self, header: str) -> None:
        """Takes an answer's `Tollgate-Leader`. With one gateway there is nothing to choose."""
        if len(self._all) > 1 and (hint := _HINT.fullmatch(header)):
            self._shards = int(hint[3])
            self._hinted[int(hint[2])] = self._by_address.get(hint[1].lower())

    def shun(self, gateway: httpx.Client) -> None:
        """Notes that one has failed."""
        self._shunned_until[gateway] = time.monotonic() + _SHUN_S
        self._turn += gateway is self.usual()

    def close(self) -> None:
        """Closes every connection."""
        for gateway in self._all:
            gateway.close()


def _address(url: httpx.URL) -> str:
    host = f"[{url.host}]" if ":" in url.host else url.host
    return f"{host}:{url.port or (443 if url.scheme == 'https' else 80)}"
