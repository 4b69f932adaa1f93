"""Open bugs of docs/known-issues.md that take real processes to show."""

import time
from collections.abc import Callable
from pathlib import Path

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet

from tollgate import new_key

NEW_HOST = f"{SUBNET}.9"


class Symptom(Exception):
    """The bug has shown. Any other exception fails its test."""


def open_bug(number: int) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Symptom, reason=f"open bug {number}")


def expect_within_10_s(holds: Callable[[], object], symptom: str) -> None:
    deadline = time.monotonic() + 10
    while not holds():
        if time.monotonic() > deadline:
            raise Symptom(symptom)
        time.sleep(0.2)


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
        expect_within_10_s(
            lambda: f'"{NEW_HOST}"' in (tmp_path / "a/cluster.toml").read_text(),
            "the cluster keeps the old address",
        )


@open_bug(412)
def test_a_void_that_overtakes_its_hold_leaves_nothing_held() -> None:
    with dev_cluster("--shards=1", "--replicas=3") as dev, dev.client() as ledger:
        payer, key = dev.wallet(0, funds=100), new_key()
        void = f"{dev.url}/v1/holds/{payer}:{key}/void"
        wait_until(
            "the shard has answered the void",
            lambda: httpx.post(void, timeout=PATIENCE_S).status_code in (200, 404),
        )
        assert ledger.authorize(key=key, payer=payer, amount=60).id == f"{payer}:{key}"
        if held := ledger.wallet(payer).held:
            raise Symptom(f"{held} is held after the void")
