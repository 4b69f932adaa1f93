"""A token that was made just before a power cut."""

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 494")
def test_it_reads_the_status_while_no_shard_has_a_leader(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.found()
        fleet.run("set", "checkpoint_interval_ms=600000")
        token = fleet.run("token", "create", "pager", "--scopes=read").strip()
        fleet.power_off()
        fleet.start("a"), fleet.start("b")
        log = fleet.folder / "a.log"
        wait_until("it misses c", lambda: "tollgate lost c" in log.read_text())
        if (up := replicas_up(fleet, token)) != 6:
            pytest.fail(f"it sees {up} of the 6 running replicas")


def replicas_up(fleet, token):
    try:
        shards = fleet.report("status", "--token", token)["shards"]
    except AssertionError as error:
        assert "no replica could be reached to check the token" in str(error)
        return 0
    return sum(replica["up"] for shard in shards for replica in shard["replicas"])
