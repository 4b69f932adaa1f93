"""A reader of one wallet's statements, each of which begins where the last complete one ended."""

import asyncio
import time
from urllib.parse import urlencode

from .api import insist


def now_ms():
    return time.time_ns() // 10**6


class Accountant:
    def __init__(self, api, wallet, opened_ms):
        self.api, self.wallet, self.bounds = api, wallet, [opened_ms]

    async def run(self, stop):
        """Asks for each period just as it ends, when a wrong `complete` is likeliest."""
        while not stop.is_set():
            to_ms = self.bounds[-1] + self.api.rng.randint(1, 2_000)
            await asyncio.sleep((to_ms - now_ms()) / 1000)
            while not stop.is_set():
                if await self.read(self.bounds[-1], to_ms):
                    self.bounds.append(to_ms)
                    break
                await asyncio.sleep(0.05)

    async def read_again(self):
        for period in zip(self.bounds, self.bounds[1:], strict=False):
            await insist(lambda period=period: self.read(*period), lambda is_complete: is_complete is not None)

    async def read(self, from_ms, to_ms):
        """Records every page of a period. Returns whether it was complete, or None if a page did not come."""
        api, path = self.api, f"/v1/wallets/{self.wallet}"
        query = {"from_ms": from_ms, "to_ms": to_ms, "order": api.rng.choice(["oldest", "newest"])}
        pages, paging = [], {"limit": api.rng.choice([20, 1000])}
        while not pages or paging["cursor"]:
            call = await api.exchange("GET", f"{path}/history?{urlencode(query | paging)}")
            if call["code"] != 200:
                return None
            pages.append(page := call["body"])
            page["events"] = [[event["number"], event["balance_after"]] for event in page["events"]]
            paging["cursor"] = page.pop("next")
        api.record.write("statement", wallet=self.wallet, **query, pages=pages)
        await api.call("past", "GET", f"{path}?at_ms={to_ms - 1}", wallet=self.wallet)
        return pages[0]["complete"]
