"""What fc1cbfc0 can store beyond f6c168bc: bounds, groups, runs, doublings and an object store."""

from tollgate import new_key

from .cluster import wait_until
from .record import SHARDS, Record
from .version_18 import Writer18
from .write import NO_MORE_SNAPSHOTS, PAYER, SHAPE, Writer

# Every process runs in the cluster's folder, so this URL holds wherever a sample is unpacked.
STORE = ["file:///proc/self/cwd/store", "--store-key=store.key"]


class Writer19(Writer18):
    def administer(self) -> None:
        super().administer()
        self.grant("collector", [200, 200], "--scopes=read,transfer,force,redeem,freeze,audit")

    def work(self, first: int, has_dated_keys: bool) -> None:
        super().work(first, has_dated_keys)
        wallets = list(range(first + 15 * SHARDS, first + 17 * SHARDS))
        self.call("POST", "/v1/wallets", {"ids": wallets})
        self.wallets += wallets
        for shard, customer in enumerate(wallets[:SHARDS]):
            self.bank(customer, shop=wallets[SHARDS + (shard + 1) % SHARDS])
        self.pay_run(first, wallets[SHARDS:])

    def bank(self, customer: int, shop: int) -> None:
        bounds = {"min": -100, "max": 50, "bounds_version": 0}
        self.call("PATCH", f"/v1/wallets/{customer}", bounds)
        coat = self.post("transfers", customer, to=shop, amount=70)
        for amounts in [(5, 6), (5, 600)]:
            members = [
                {"key": new_key(), "from": customer, "to": shop, "amount": it} for it in amounts
            ]
            self.send("/v1/transfers/batch", {"atomic": True, "transfers": members})
        assert self.post("issues", to=customer, amount=500)["reason"] == "payee_limit"
        assert self.post("transfers", shop, to=PAYER, amount=10**9, up_to=True)["amount"] == 81
        dispute = self.post("transfers", shop, refund_of=coat["id"], amount=70, force=True)
        assert dispute["status"] == "completed"

    def pay_run(self, owner: int, payees: list[int]) -> None:
        name = new_key()
        rows = [{"from": owner, "to": it, "amount": it, "reference": name} for it in payees]
        run = self.send("/v1/runs", {"name": name, "owner": owner, "rows": rows})
        assert run["status"] == "completed"
        self.record.reads[f"/v1/runs/{name}?owner={owner}"] = {}


def write_doubled_folder(writer: Writer) -> Record:
    """Leaves a dev cluster that has been doubled, and whose first events only its store has."""
    cluster = writer.cluster
    shape = [*SHAPE, f"--shards={SHARDS // 2}", "--set=snapshot_bytes=1024", "--machines=3"]
    cluster.dev(*shape, "--set=retention_hours=0.002", f"--store={STORE[0]}", STORE[1])
    writer.administer()
    writer.work(PAYER, has_dated_keys=True)
    first = writer.record.requests[0]

    def has_forgotten() -> bool:
        writer.pay(PAYER, PAYER + 1, 1)
        return writer.gateway.post(first["path"], json=first["body"]).status_code == 410

    wait_until("the first keys are forgotten", has_forgotten)
    writer.stop()
    cluster.dev("--set=retention_hours=1000000", f"--set=snapshot_bytes={NO_MORE_SNAPSHOTS}")
    cursor = writer.call("GET", f"/v1/wallets/{PAYER + 2}/history?limit=2")["next"]
    writer.record.reads[f"/v1/wallets/{PAYER + 2}/history?cursor={cursor}"] = {}
    cluster.run("reshard", f"--shards={SHARDS}")
    writer.work(200, has_dated_keys=True)
    writer.observe()
    assert writer.record.streams[0]["events"][0]["number"] == 1
    writer.stop()
    return writer.record
