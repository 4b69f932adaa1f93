"""A new address for a machine that has no replica to announce it."""

from pathlib import Path

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet

NEW_HOST = f"{SUBNET}.9"


def readdress(fleet: Fleet, name: str) -> None:
    """Takes the first two steps of docs/operations.md for a new address."""
    path = fleet.folder / "cluster.toml"
    old = next(it["host"] for it in fleet.file["machines"] if it["name"] == name)
    path.write_text(path.read_text().replace(f'"{old}"', f'"{NEW_HOST}"'))
    fleet.run("certify")


def boot(fleet: Fleet, name: str) -> None:
    """Returns once the machine has settled on a cluster file and started its processes."""
    fleet.start(name)
    log = fleet.folder / f"{name}.log"
    wait_until(f"{log} says that it runs", lambda: "logs are in" in log.read_text())


def test_a_machine_without_seats_can_take_a_new_address(tmp_path: Path) -> None:
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init(f"d={SUBNET}.4:18400", "--shards=1")
        assert [it["machine"] for it in fleet.file["shards"][0]["seats"]] == list("abc")
        fleet.up("--found")
        wait_until("d runs", lambda: "logs are in" in (tmp_path / "d.log").read_text())
        fleet.wait_until_healthy()
        readdress(fleet, "d")
        fleet.drain("d")
        boot(fleet, "d")
        wait_until(
            "a knows the address",
            lambda: f'"{NEW_HOST}"' in (tmp_path / "a/cluster.toml").read_text(),
        )


@pytest.mark.parametrize("restarts", [False, True])
def test_even_if_it_starts_empty_while_all_the_others_are_down(
    tmp_path: Path, restarts: bool
) -> None:
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init(f"d={SUBNET}.4:18400", "--shards=1")
        fleet.up("--found")
        fleet.wait_until_healthy()
        for name in "abcd":
            fleet.drain(name)
        file_of_the_peers = (tmp_path / "cluster.toml").read_text()
        readdress(fleet, "d")
        (tmp_path / "d").rename(tmp_path / "lost")
        boot(fleet, "d")
        if restarts:
            fleet.drain("d")
            (tmp_path / "d.log").unlink()
            boot(fleet, "d")
        (tmp_path / "cluster.toml").write_text(file_of_the_peers)
        for name in "abc":
            boot(fleet, name)
        saved = tmp_path / "a/cluster.toml"
        wait_until("a knows the address", lambda: f'"{NEW_HOST}"' in saved.read_text())
