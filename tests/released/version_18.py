"""What f6c168bc can store beyond 288e0d4b, and the folders that it leaves during an upgrade."""

from tollgate import new_key

from .cluster import Cluster, build
from .market import MarketWriter
from .record import SHARDS, ask


class Writer18(MarketWriter):
    def work(self, first: int, has_dated_keys: bool) -> None:
        """Adds refused closings, and authorisations whose voids have come first."""
        super().work(first, has_dated_keys)
        for payer in range(first, first + SHARDS):
            assert ask(self.gateway, "DELETE", f"/v1/wallets/{payer}").status_code == 409
            key = new_key()
            ask(self.gateway, "POST", f"/v1/holds/{payer}:{key}/void")
            assert self.post("holds", payer, key=key, amount=5)["status"] == "rejected"


class UpgradeWriter(MarketWriter):
    """Has 288e0d4b found the cluster. The cluster's own program takes over at the first stop."""

    def __init__(self, cluster: Cluster, finalizes: bool) -> None:
        super().__init__(cluster)
        self.finalizes = finalizes
        self.successor, cluster.binary = cluster.binary, build("288e0d4b")

    def stop(self) -> None:
        super().stop()
        self.cluster.binary = self.successor

    def work(self, first: int, has_dated_keys: bool) -> None:
        super().work(first, has_dated_keys)
        if self.finalizes and self.cluster.binary == self.successor:
            self.cluster.run("upgrade", "finalize")
