"""A token that was made shortly before a power cut (bug 494)."""

import time

from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet


def test_it_reads_the_status_while_no_shard_has_a_leader(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.found()
        fleet.run("set", "checkpoint_interval_ms=600000")
        token = fleet.run("token", "create", "pager", "--scopes=read").strip()
        # The followers hear of the commit, and nothing else is written.
        time.sleep(3)
        fleet.power_off()
        fleet.start("a"), fleet.start("b")
        log = fleet.folder / "a.log"
        wait_until("it misses c", lambda: "tollgate lost c" in log.read_text())
        shards = fleet.report("status", "--token", token)["shards"]
        assert sum(replica["up"] for shard in shards for replica in shard["replicas"]) == 6
