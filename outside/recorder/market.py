"""The stories of a marketplace, on top of the plain ones: holds, refunds, other assets and a tied token."""

import asyncio

from .api import transfer_id
from .load import TIERS, Load

# The longest ends before the recorder reads everything back.
HOLD_LIFETIMES_MS = [30, 200, 1_000, 5_000]
BUYER_FUNDS = 600
ACKNOWLEDGED = ("tentative", "debited", "completed", "partly_refunded")


class Market(Load):
    def weights(self):
        return super().weights() | {
            self.check_out: 6, self.take_back: 5, self.pay_abroad: 5, self.pay_sleeper: 3, self.trespass: 1,
        }  # fmt: skip

    async def after_a_moment(self, action, *arguments):
        await asyncio.sleep(self.rng.choice([0, 0, 0.03, 0.3]) * self.rng.random())
        return await action(*arguments)

    async def send_and_follow(self, request):
        await self.follow(call := await self.send(request))
        return call

    def order(self, buyer, seller, price):
        """A payment of that price, which is sometimes the sum of a seller's leg and a fee."""
        if self.rng.random() < 0.6:
            return self.payment(buyer, seller, price)
        collector = self.rng.choice([wallet for wallet in self.wallets.rich[:3] if wallet not in (buyer, seller)])
        return self.split(buyer, {seller: price - 1, collector: 1})

    def authorisation(self, buyer, amount):
        lifetime_ms = self.rng.choice(HOLD_LIFETIMES_MS)
        return {"key": next(self.keys), "from": buyer, "amount": amount, "expires_in_ms": lifetime_ms}

    async def check_out(self, seller):
        """Captures race each other, a void and the expiry, while a plain payment wants the same money."""
        buyer, amount = self.rng.choice(self.wallets.buyers), self.rng.randint(50, 200)
        hold = transfer_id("hold", request := self.authorisation(buyer, amount))
        if (await self.api.authorize(request))["code"] != 200 or self.rng.random() < 0.2:
            await self.api.authorize(request)
        requests = [
            {**self.order(buyer, seller, self.rng.randint(10, amount)), "hold": hold, "keep": self.rng.random() < 0.7}
            for _ in range(self.rng.randint(0, 3))
        ]
        requests += [self.payment(buyer, seller, self.rng.randint(1, BUYER_FUNDS))] * (self.rng.random() < 0.4)
        rivals = [self.after_a_moment(self.send_and_follow, request) for request in requests]
        rivals += [self.after_a_moment(self.rng.choice([self.api.void, self.api.read_hold]), hold)]
        await asyncio.gather(*rivals)
        if (lacking := BUYER_FUNDS - (await self.api.read(buyer))["body"].get("final", BUYER_FUNDS)) > 0:
            await self.send(self.payment(seller, buyer, min(lacking, 2 * amount)))

    async def take_back(self, buyer):
        """Refunds race for more than their payment, as soon as it is acknowledged. One may be a stranger's."""
        seller = self.other(self.rng.choice([self.wallets.rich, self.wallets.rich, self.wallets.poor]), buyer)
        request = self.order(buyer, seller, price := self.rng.randint(20, 200))
        paid = await self.send(request)
        if paid["body"].get("status") not in ACKNOWLEDGED:
            return
        leg = next((f"~{n}" for n, leg in enumerate(request.get("legs", [])) if leg["to"] == seller), "")
        payers = [seller, seller, self.rng.choice([seller, seller, self.other(self.wallets.rich, buyer)])]
        refunds = [
            {**self.payment(payer, buyer, self.rng.randint(price // 4, price)), "refund_of": paid["body"]["id"] + leg}
            for payer in payers
        ]
        await asyncio.gather(self.follow(paid), *(self.after_a_moment(self.send_and_follow, each) for each in refunds))

    async def pay_abroad(self, native):
        """Money of another asset is passed on while it is pending, and sometimes to a wallet that must refuse it."""
        (asset, own), (_, foreign) = self.rng.sample(list(self.wallets.assets.items()), 2)
        bank, customer = self.rng.choice(own[: self.shards]), self.rng.choice(own[self.shards :])
        stranger = self.rng.choice(self.rng.choice([foreign, self.wallets.poor]))
        amount, payee = self.rng.randint(1, 200), self.rng.choice([bank, stranger])
        calls = [await self.send(self.payment(bank, customer, amount, "instant"))]
        calls.append(await self.send(self.payment(customer, payee, amount, self.rng.choice(["instant", None]))))
        await self.api.read(payee)
        supply = {"key": next(self.keys), "amount": amount, "asset": asset}
        extras = [
            (self.split(bank, {customer: amount}), "payment"),
            (self.payment(native, customer), "payment"),
            ({**supply, "to": payee}, "issue"),
            ({**supply, "from": payee}, "redemption"),
        ]
        calls.append(await self.send(*self.rng.choice(extras)))
        await asyncio.gather(*(self.follow(call) for call in calls if call["kind"] == "payment"))

    async def pay_sleeper(self, payer):
        """Its payee changes only once, so no later snapshot makes up for one that has missed it."""
        self.woken.add(payee := self.rng.randrange(*self.wallets.sleepers))
        await self.send_and_follow(self.payment(payer, payee))

    async def trespass(self, _):
        """The tied token tries to use a wallet that is not its own."""
        if not (tied := self.api.tokens.get("tied")):
            return
        own = self.rng.choice([wallet for wallet in self.wallets.rich if wallet in tied["wallets"]])
        other = self.rng.choice([wallet for wallet in self.wallets.buyers if wallet not in tied["wallets"]])
        api, tier = self.api.showing("tied"), self.rng.choice(TIERS)
        hold = transfer_id("hold", request := self.authorisation(other, 5))
        await self.api.authorize(request)
        await api.authorize(self.authorisation(other, 5))
        await api.void(hold)
        self.remember(await api.send("payment", {**self.payment(other, own, 5), "hold": hold}))
        self.remember(await api.send("issue", {"key": next(self.keys), "to": other, "amount": 5}))
        rows = [self.payment(*ends, 5, tier) for ends in ((own, other), (other, own), (own, other))]
        for call in await api.send_batch(rows):
            self.remember(call)
