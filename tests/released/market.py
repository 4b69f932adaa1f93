"""What 288e0d4b can store beyond d3b4137: assets, legs, refunds, holds, freezes and tied tokens."""

from tollgate import new_key

from .record import SHARDS, UNOPENED, Json
from .write import PAYER, Writer


class MarketWriter(Writer):
    def administer(self) -> None:
        super().administer()
        for name, wallet, statuses in [("tied", "100-999", [200, 200]), ("other", "7", [403, 403])]:
            self.grant(name, statuses, "--scopes=read,transfer", f"--wallets={wallet}")
        self.cluster.run("set", "cap_weights.EUR=650000")

    def work(self, first: int, has_dated_keys: bool) -> None:
        super().work(first, has_dated_keys)
        wallets = list(range(first + 10 * SHARDS, first + 12 * SHARDS))
        self.call("POST", "/v1/wallets", {"ids": wallets, "asset": "EUR"})
        self.wallets += wallets
        for shard, buyer in enumerate(wallets[:SHARDS]):
            self.post("issues", to=buyer, amount=10_000, asset="EUR")
            self.trade(buyer, near=buyer + SHARDS, far=wallets[SHARDS + (shard + 1) % SHARDS])
        for wallet, frozen in [(wallets[0], True), (wallets[1], True), (wallets[1], False)]:
            self.freeze(wallet, frozen)
            self.pay(wallet, wallets[-1], 1)

    def freeze(self, wallet: int, frozen: bool) -> None:
        path = f"/v1/wallets/{wallet}"
        version = self.call("GET", path).get("freeze_version")
        self.call(
            "PATCH", path, {"frozen": frozen} | ({"freeze_version": version} if version else {})
        )

    def post(self, what: str, payer: int | None = None, **fields: object) -> Json:
        return self.send(
            f"/v1/{what}", {"key": new_key()} | fields | ({"from": payer} if payer else {})
        )

    def trade(self, buyer: int, near: int, far: int) -> None:
        legs = [{"to": payee, "amount": 40} for payee in [near, far, UNOPENED[far % SHARDS]]]
        order = self.post("transfers", buyer, legs=legs, reference="commande n° 7")
        for amount in [30, 30]:
            self.post("transfers", far, refund_of=order["id"], leg=1, amount=amount)
        self.post("transfers", buyer, to=PAYER, amount=5)
        self.post("redemptions", buyer, amount=9, asset="EUR")

        captured, voided = (self.post("holds", buyer, amount=100)["id"] for _ in range(2))
        self.post("transfers", buyer, to=far, amount=60, hold=captured)
        self.post("transfers", buyer, to=near, amount=20, hold=voided, keep=True)
        self.call("POST", f"/v1/holds/{voided}/void")

    def observe(self) -> None:
        """Leaves a hold active. A sample outlives it, so its wallet is not among those observed."""
        wallet = 8000
        self.call("POST", "/v1/wallets", {"id": wallet})
        self.post("issues", to=wallet, amount=100)
        body = {"key": new_key(), "from": wallet, "amount": 70, "expires_in_ms": 365 * 86_400_000}
        self.record.holds.append(self.call("POST", "/v1/holds", body))
        self.record.in_flight.append(self.record.holds[-1]["id"])
        super().observe()
