"""A token that was made just before a power cut."""

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 494")
def test_it_reads_the_status_while_no_shard_has_a_leader(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.found("--set=checkpoint_interval_ms=600000")
        token = fleet.run("token", "create", "pager", "--scopes=read").strip()
        fleet.power_off()
        fleet.start("a"), fleet.start("b")
        log = fleet.folder / "a.log"
        wait_until("it misses c", lambda: "tollgate lost c" in log.read_text())
        assert sum(replica["up"] for replica in replicas(fleet, token)) == 6


def replicas(fleet, token):
    shards = fleet.report("status", "--token", token)["shards"]
    return [replica for shard in shards for replica in shard["replicas"]]
