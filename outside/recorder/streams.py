"""Readers of /v1/events that resume from their last cursor, at any gateway."""

import asyncio
import contextlib
import itertools

from .web import LOST

SILENCE_LIMIT_S = 2
# A gateway sends a cursor every 10 s.
WITNESS_LIMIT_S = 15


async def witness(api, gateway, wallet):
    """Holds a quiet stream open to one gateway, to notice even a restart that no call ran into."""
    # A stream without a cursor is refused while its shard is away, which would pass for a restart.
    resumed = ""
    while True:
        with contextlib.suppress(*LOST):
            path = f"/v1/events?wallet={wallet}{resumed}"
            async with api.gateways[gateway].events(path, api.headers(), WITNESS_LIMIT_S) as messages:
                async for cursor, event in messages:
                    resumed = "" if "code" in event else f"&cursor={cursor}"
        api.record.write("hung_up", gateway=gateway)
        await asyncio.sleep(0.05)


class Reader:
    def __init__(self, api, name, cursor, wallet=None):
        self.api, self.name, self.cursor, self.wallet = api, name, cursor, wallet
        self.seen = set()  # the IDs of committed issues

    async def run(self, stay_s, until=lambda: False):
        """Hangs up after about `stay_s` on each connection."""
        for connection in itertools.count():
            try:
                async with asyncio.timeout(self.api.rng.uniform(0.1, 2) * stay_s):
                    if await self._listen(connection, until):
                        return
            except LOST:
                pass
            await asyncio.sleep(0.02)

    async def _listen(self, connection, until):
        path = f"/v1/events?wallet={self.wallet}&" if self.wallet else "/v1/events?"
        headers = self.api.headers()
        if connection % 2:
            path, headers = path[:-1], {**headers, "Last-Event-ID": self.cursor}
        else:
            path += f"cursor={self.cursor}"
        async with self.api.gateways[self.api.pick()].events(path, headers, SILENCE_LIMIT_S) as messages:
            async for cursor, event in messages:
                self.cursor = cursor or self.cursor
                if event.get("number"):
                    self.api.record.write("event", reader=self.name, connection=connection, event=event)
                elif event.get("type") in ("pending", "withdrawn"):
                    self.api.record.write("notice", reader=self.name, connection=connection, event=event)
                if event.get("number") and event.get("kind") == "issue":
                    self.seen.add(event["id"])
                if until():
                    return True
