"""The traffic: short stories, begun at a steady rate whether or not earlier ones have ended.

Rich wallets can always pay. Poor ones are kept near zero, so what they spend at instant is pending
value, and a revert upstream has something to cascade through.
"""

import asyncio
import itertools
import secrets
import time
import uuid
from collections import Counter, deque
from typing import NamedTuple

from .api import insist, is_terminal, transfer_id

STORIES_PER_SHARD = 120
BULK_ROWS = 1_000
TIERS = ["instant", "fast", "safe"]
REFERENCES = ["Order 17", "€" * 42, '=1+1,"<b>"\r\n\nid: 7\0']
RICH, POOR, CLOSING, UNOPENED, BUYERS, PER_ASSET = 8, 60, 40, 2, 2, 3  # wallets on each shard
# With so many that hardly change, most snapshots are incremental.
SLEEPERS = 5_000
RUSH_ROWS, RUSH_GAP_S = 200, 4


def dated_key():
    """A UUIDv7."""
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)))


class Pace(NamedTuple):
    stories: float  # begun a second
    bulk: float  # further payments a second, in batches


class Wallets:
    def __init__(self, first, shards):
        numbers = itertools.count(first)
        self.rich, self.poor, self.closing, self.unopened, self.buyers, euros, yen = (
            list(itertools.islice(numbers, count * shards))
            for count in (RICH, POOR, CLOSING, UNOPENED, BUYERS, PER_ASSET, PER_ASSET)
        )
        # The codes are this recording's own, so all of their supply is too.
        self.assets = {f"E{first // 10**6}": euros, f"Y{first // 10**6}": yen}
        self.sleepers = [start := next(numbers), start + SLEEPERS * shards]
        # Its number and its balance are both beyond what a JavaScript number holds.
        self.huge = 2**63 + first
        self.opened = [*self.rich, *self.poor, *self.closing, *self.buyers, *euros, *yen, self.huge]

    def openings(self):
        """The requests that open them all."""
        foreign = {wallet for wallets in self.assets.values() for wallet in wallets}
        plain = [wallet for wallet in self.opened if wallet not in foreign] + list(range(*self.sleepers))
        parts = [{"ids": plain[first : first + SLEEPERS]} for first in range(0, len(plain), SLEEPERS)]
        return parts + [{"ids": wallets, "asset": asset} for asset, wallets in self.assets.items()]


class Load:
    def __init__(self, api, wallets, cluster, rng):
        self.api, self.wallets, self.rng = api, wallets, rng
        self.shards, self.caps = len(cluster["shards"]), cluster["settings"]["caps"]
        self.forgets = bool(cluster["settings"].get("retention_hours"))
        self.keys = (dated_key() if self.forgets else f"k{n}" for n in itertools.count())
        self.tickets = {}  # of every ID that was sent; None if it was never given one
        self.requests = {}  # the first of each ID, with its kind, in the order of their answers
        self.recent = deque(maxlen=50)  # payments known to be committed
        self.closing = deque(wallets.closing)
        self.woken = set()  # the sleepers that were sent a payment

    def weights(self):
        return {
            self.pay: 30, self.chain: 25, self.read: 15, self.sweep: 8, self.repeat: 6, self.race: 3,
            self.conflict: 3, self.overdraw: 3, self.pay_nobody: 2, self.issue_and_redeem: 2,
            self.exceed_cap: 2, self.pay_rent: 4, self.batch: 1, self.close: 0.5, self.sell: 12,
        }  # fmt: skip

    async def run(self, pace, stop):
        weights = self.weights()
        running, busy, due = set(), Counter(), self.api.record.now()

        async def tell(story, payer):
            try:
                await story(payer)
            finally:
                busy[payer % self.shards] -= 1
                running.discard(asyncio.current_task())

        async with asyncio.TaskGroup() as group:
            for _ in range(int(pace.bulk * RUSH_GAP_S / RUSH_ROWS)):
                group.create_task(self.keep_rushing(stop))
            while not stop.is_set():
                due = max(due + self.rng.expovariate(pace.stories), self.api.record.now() - 0.1)
                await asyncio.sleep(due - self.api.record.now())
                payer = self.rng.choice(self.wallets.rich)
                if busy[payer % self.shards] < STORIES_PER_SHARD:
                    busy[payer % self.shards] += 1
                    (story,) = self.rng.choices(list(weights), list(weights.values()))
                    running.add(group.create_task(tell(story, payer)))

    def payment(self, payer, payee, amount=None, tier=None):
        amount, tier = amount or self.rng.randint(1, 200), tier or self.rng.choice(TIERS)
        request = {"key": next(self.keys), "from": payer, "to": payee, "amount": amount, "tier": tier}
        if self.rng.random() < 0.2:
            request["reference"] = self.rng.choice(REFERENCES)
        return {**request, "downgrade": False} if tier == "instant" and self.rng.random() < 0.2 else request

    def split(self, payer, amounts, tier=None):
        """A payment with a leg for each payee in `amounts`, and sometimes one for a wallet that may refuse it."""
        legs = [{"to": payee, "amount": amount} for payee, amount in amounts.items()]
        if self.rng.random() < 0.3:
            legs.append({"to": self.rng.choice([*self.wallets.unopened, self.closing[-1]]), "amount": 1})
        self.rng.shuffle(legs)
        request = self.payment(payer, None, tier=tier)
        del request["to"], request["amount"]
        return {**request, "legs": legs}

    def on_shard(self, wallets, shard):
        return [wallet for wallet in wallets if wallet % self.shards == shard]

    def other(self, wallets, but):
        return self.rng.choice([wallet for wallet in self.rng.sample(wallets, 2) if wallet != but])

    def remember(self, call):
        id = transfer_id(call["kind"], call["request"])
        self.requests.setdefault(id, (call["kind"], call["request"]))
        self.tickets[id] = call["body"].get("ticket") or self.tickets.get(id)
        if call["kind"] == "payment" and call["code"] == 200 and call["body"]["status"] != "tentative":
            self.recent.append(call["request"])
        return call

    async def send(self, request, kind="payment"):
        """Sends again after most failures, as a client should, and gives up after some, as clients do."""
        for _ in range(3):
            call = self.remember(await self.api.send(kind, request))
            if call["code"] in (200, 409) or self.rng.random() < 0.4:
                break
            await asyncio.sleep(self.rng.uniform(0, 0.3))
        return call

    async def follow(self, call):
        """Asks after some unfinished transfers, and sends some again. The rest are left alone until the end."""
        if call["code"] != 200 or is_terminal(call) or (dice := self.rng.random()) < 0.5:
            return
        asking = [self.api.look_up(call["body"]["id"], call["body"]["ticket"], self.rng.choice([None, "fast", "safe"]))]
        if dice > 0.85:
            asking.append(self.send_later({**call["request"], "tier": self.rng.choice(TIERS)}))
        await asyncio.gather(*asking)

    async def send_later(self, request):
        """About when a new leader would take over, so that this races the revert."""
        await asyncio.sleep(self.rng.uniform(0, 0.6))
        await self.send(request)

    async def pay(self, payer):
        call = await self.send(self.payment(payer, self.other(self.wallets.rich, payer)))
        if self.rng.random() < 0.3:
            await self.api.read(call["request"][self.rng.choice(["from", "to"])])
        await self.follow(call)

    async def chain(self, payer):
        """Passes one amount through poor wallets as fast as it is acknowledged, and sometimes peeks."""
        hops = self.caps["depth"] + 2 if self.rng.random() < 0.15 else self.rng.randint(1, 3)
        path = [payer, *self.rng.sample(self.wallets.poor, min(hops, POOR)), payer]
        amount, calls = self.rng.randint(1, 200), []
        for source, target in itertools.pairwise(path):
            tier = "instant" if self.rng.random() < 0.9 else None
            request = self.payment(source, target, amount, tier)
            if calls and self.rng.random() < 0.5:
                request["after"] = [calls[-1]["body"]["id"]]
            calls.append(await self.send(request))
            if calls[-1]["body"].get("status") not in ("tentative", "debited", "completed"):
                break
            if self.rng.random() < 0.15:
                await self.api.read(target)
        await asyncio.gather(*map(self.follow, calls))

    async def sell(self, buyer):
        """An order pays a seller and some fees. The seller at once passes its leg on, also in legs.

        The supplier may then try an order of which it can afford only one leg.
        """
        (seller, supplier), price = self.rng.sample(self.wallets.poor, 2), self.rng.randint(3, 200)
        fees = {self.other(self.wallets.rich, buyer): self.rng.randint(1, 9) for _ in range(self.rng.randint(0, 4))}
        tiers = [self.rng.choice(["instant", "instant", None]) for _ in range(2)]
        calls = [await self.send(self.split(buyer, {seller: price, **fees}, tiers[0]))]
        if calls[0]["code"] == 200:
            onward = self.split(seller, {supplier: 1, buyer: price - 2}, tiers[1])
            calls.append(await self.send({**onward, "after": self.rng.choice([[], [calls[0]["body"]["id"]]])}))
            if self.rng.random() < 0.2:
                await self.send(self.split(supplier, {seller: 1, buyer: 10**6}))
            await self.api.read(self.rng.choice([seller, supplier, buyer]))
        await asyncio.gather(*map(self.follow, calls))

    async def pay_rent(self, payer):
        """A salary is spent in full at a committed tier, by a payment that names it among IDs that bring nothing."""
        wallet, amount = self.rng.choice(self.wallets.poor), self.rng.randint(1, 200)
        salary = self.payment(payer, wallet, amount, self.rng.choice(["instant", "fast"]))
        await self.send(salary)
        after = [transfer_id("payment", salary), f"{self.other(self.wallets.rich, payer)}:never-sent"]
        await self.send({**self.payment(wallet, payer, amount, self.rng.choice(["fast", "safe"])), "after": after})

    async def read(self, payer):
        await self.api.read(self.rng.choice([payer, self.rng.choice(self.wallets.poor)]))

    async def sweep(self, payer):
        wallet = self.rng.choice(self.wallets.poor)
        if final := (await self.api.read(wallet))["body"].get("final"):
            await self.send(self.payment(wallet, payer, final))

    async def repeat(self, _):
        if self.recent:
            request = self.rng.choice(self.recent)
            await self.send({**request, "tier": self.rng.choice(TIERS)})
            await self.api.look_up(transfer_id("payment", request))

    async def race(self, payer):
        """The same transfer through several gateways at once."""
        request = self.payment(payer, self.other(self.wallets.rich, payer))
        await asyncio.gather(*(self.send({**request, "tier": tier}) for tier in TIERS))

    async def conflict(self, _):
        if self.recent:
            request = self.rng.choice(self.recent)
            if "legs" in request:
                change = {"legs": [{**leg, "amount": leg["amount"] + 1} for leg in request["legs"]]}
            else:
                change = self.rng.choice([{"amount": request["amount"] + 1}, {"to": self.wallets.huge}])
            await self.api.send("payment", {**request, **change, "tier": self.rng.choice(TIERS)})
            await self.api.call("reworded", "POST", "/v1/transfers", {**request, "reference": "other", "tier": "fast"})

    async def overdraw(self, payer):
        """Two payments race for pending value that covers only one."""
        wallet, amount = self.rng.choice(self.wallets.poor), self.rng.randint(100, 200)
        await self.send(self.payment(payer, wallet, amount, "instant"))
        await asyncio.gather(*(self.send(self.payment(wallet, payer, amount)) for _ in range(2)))

    async def pay_nobody(self, payer):
        await self.follow(await self.send(self.payment(payer, self.rng.choice(self.wallets.unopened))))

    async def issue_and_redeem(self, payer):
        await self.send({"key": next(self.keys), "to": payer, "amount": self.rng.randint(1, 999)}, "issue")
        wallet = self.rng.choice([payer, self.rng.choice(self.wallets.poor)])
        await self.send({"key": next(self.keys), "from": wallet, "amount": self.rng.randint(1, 99)}, "redemption")

    async def exceed_cap(self, payer):
        payee = self.other(self.wallets.rich, payer)
        await self.send(self.payment(payer, payee, self.caps["amount"] + 1, "instant"))

    async def batch(self, payer):
        tier = self.rng.choice(TIERS)
        requests = [self.payment(payer, self.other(self.wallets.rich, payer), tier=tier) for _ in range(40)]
        for call in await self.api.send_batch(requests):
            self.remember(call)

    async def keep_rushing(self, stop):
        """Many of these run side by side, so that neither a slow answer nor a busy recorder lowers the rate much."""
        await asyncio.sleep(self.rng.uniform(0, RUSH_GAP_S))
        while not stop.is_set():
            await asyncio.gather(self.rush(), asyncio.sleep(RUSH_GAP_S))

    async def rush(self):
        """A batch at one tier, in which a few payers are far busier than the rest."""
        rich, tier = self.wallets.rich, self.rng.choice(TIERS)
        payers = [rich[int(len(rich) * self.rng.random() ** 3)] for _ in range(RUSH_ROWS)]
        for call in await self.api.send_batch([self.payment(it, self.other(rich, it), tier=tier) for it in payers]):
            self.remember(call)

    async def pay_in_bulk(self, count):
        for _ in range(count // BULK_ROWS):
            requests = [self.payment(*self.rng.sample(self.wallets.rich, 2), 1, "safe") for _ in range(BULK_ROWS)]
            for call in await self.api.send_batch(requests):
                self.remember(call)

    async def close(self, payer):
        """A payment races the closing of its payee. Then the wallet is paid, and opened, once more."""
        wallet = self.closing[0]
        self.closing.rotate()
        _, closed = await asyncio.gather(self.send(self.payment(payer, wallet)), self.api.close_wallet(wallet))
        if closed["code"] == 200:
            await self.api.call("open", "POST", "/v1/wallets", {"id": wallet}, wallet=wallet)
            await self.follow(await self.send(self.payment(payer, wallet)))
        await self.api.read(wallet)

    async def fund(self, wallet, amount, **more):
        request = {"key": next(self.keys), "to": wallet, "amount": amount, **more}
        return self.remember(await insist(lambda: self.api.send("issue", request)))
