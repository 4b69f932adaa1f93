"""A machine that has lost its folder, and comes back at a new address."""

import time
from pathlib import Path

import httpx
import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet


def reported_shards(gateway: httpx.Client) -> list[dict[str, object]]:
    try:
        return gateway.get("/v1/status").json().get("shards", [])
    except httpx.TransportError:
        return []


@pytest.mark.parametrize("starts", [1, 2])
def test_an_empty_machine_at_a_new_address_can_start_first_after_a_power_cut(
    tmp_path: Path, starts: int
) -> None:
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.found()
        fleet.power_off()
        file, log, new_host = tmp_path / "cluster.toml", tmp_path / "c.log", f'"{SUBNET}.9"'
        file_of_the_peers = file.read_text()
        file.write_text(file_of_the_peers.replace(f'"{SUBNET}.3"', new_host))
        fleet.run("certify")
        (tmp_path / "c").rename(tmp_path / "lost")
        for start in range(starts):
            if start > 0:
                fleet.drain("c")
            log.unlink()
            fleet.start("c")
            wait_until("c runs", lambda: "logs are in" in log.read_text())
        file.write_text(file_of_the_peers)
        fleet.start("a")
        fleet.start("b")

        with fleet.connect() as gateway:
            wait_until("a's gateway reports", lambda: reported_shards(gateway))
            began = time.monotonic()
            while all(it["leader"] is None for it in reported_shards(gateway)):
                assert time.monotonic() < began + 10, "no shard has a leader"
                time.sleep(0.2)

        copies = [tmp_path / name / "cluster.toml" for name in "ab"]
        wait_until("the peers know", lambda: all(new_host in it.read_text() for it in copies))
        fleet.wait_until_healthy()
