"""The status tells of each limit in force (bug 565), and names the mildest remedy (bug 566)."""

import shutil
import subprocess

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet
from test_room import SmallDisks

from tollgate import new_key


@pytest.fixture
def fleet(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        yield fleet


def found(fleet, *flags, names="abc", up=()):
    fleet.init(*flags, names=names)
    fleet.up("--found", *up)
    fleet.wait_until_healthy()
    with fleet.client() as ledger:
        ledger.open_wallets([1])
        ledger.issue(key=new_key(), to=1, amount=5)


def status_that_says(fleet, words):
    said = []

    def says():
        said.append(fleet._try("status").stdout)
        return words in said[-1]

    wait_until(f"the status says {words}", says)
    return said[-1]


def test_the_status_and_a_metric_go_by_the_memory_budget(fleet):
    found(fleet, "--shards=4", names="a", up=["--memory=1GiB"])
    with fleet.connect() as http:

        def used():
            lines = http.get("/metrics").text.splitlines()
            return max(
                float(it.split()[-1]) for it in lines if it.startswith("tollgate_budget_used")
            )

        firsts = iter(range(2, 20_000_000, 100_000))

        def open_more():
            first = next(firsts)
            return http.post(
                "/v1/wallets", json={"range": {"first": first, "last": first + 99_999}}
            )

        while used() < 0.8:
            if open_more().json().get("code") == "wallet_limit":
                break
        status_that_says(fleet, "its memory budget")
        while open_more().json().get("code") != "wallet_limit":
            pass
        assert "--memory" in status_that_says(fleet, "has reached its memory budget")
        wait_until("the metric tells", lambda: 1 <= used() < 1.1)


def test_the_status_goes_by_wallets_max_too(fleet):
    found(fleet, "--shards=1", "--set=wallets_max=10", names="a")
    with fleet.client() as ledger:
        ledger.open_wallets(list(range(2, 10)))
        status_that_says(fleet, "Shard 0 has filled 90% of `wallets_max`")
        ledger.open_wallets([10])
        status_that_says(fleet, "has reached `wallets_max`")


def test_lost_is_offered_only_once_a_machine_has_stopped_and_then_replace(fleet):
    found(fleet, "--shards=1")
    fleet.power_off()
    # While a server loads, only the gateway beside it answers.
    fleet._spawn("c", "gateway", "--machine=c", "--cluster=cluster.toml", "--secrets=secrets")
    for name in "ab":
        fleet.start(name)
    status_that_says(fleet, "2 of 3 replicas up")
    assert "tollgate lost" not in status_that_says(fleet, "its machine runs")

    fleet.kill("c")
    status_that_says(fleet, "tollgate lost c")

    def is_led():
        for name in "ab":
            fleet._try("lost", "c", f"--dir={name}")
        return "1 of 1 shard led" in fleet._try("status").stdout

    wait_until("the shard goes on without c", is_led)
    said = fleet.run("status")
    assert "declared lost" in said and "tollgate replace c" in said
    fleet.start("c")
    fleet.wait_until_healthy()
    fleet.kill("c")
    assert "declared lost" not in status_that_says(fleet, "It does not answer")


def test_trust_disk_is_not_offered_where_lost_is_enough(fleet):
    found(fleet, "--shards=1", names="abcde")
    fleet.power_off()
    shutil.rmtree(fleet.folder / "d")
    for name in "abcd":
        fleet.start(name)
    status_that_says(fleet, "4 of 5 replicas up")

    def is_mild():
        said = fleet.run("status")
        return "tollgate lost e" in said and "trust-disk" not in said and "restarted" not in said

    wait_until("only `lost` is offered", is_mild)

    def is_led():
        fleet._try("lost", "e", "--dir=a")
        return "1 of 1 shard led" in fleet._try("status").stdout

    wait_until("the shard goes on without e", is_led)


def test_a_server_that_cannot_start_on_a_full_disk_is_said_to_have_one(tmp_path):
    with SmallDisks(tmp_path) as fleet:
        fleet.found_with_history(5000)
        fleet.drain("c")
        shutil.rmtree(fleet.disk("c") / "data/server")
        (fleet.disk("c") / "data/server").mkdir()
        ballast = fleet.disk("c") / "ballast"
        subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4k"], capture_output=True)
        fleet.start("c")
        said = status_that_says(fleet, "Its disk is full")
        assert "2 of 3 replicas up" in said and "It does not answer" not in said
        ballast.unlink()
        fleet.wait_until_healthy()


def test_a_wiped_machine_with_old_addresses_is_told_to_take_the_latest_file(fleet):
    found(fleet, "--shards=1")
    fleet.drain("c")
    shutil.rmtree(fleet.folder / "c")
    text = (fleet.folder / "cluster.toml").read_text()
    for host in (1, 2):
        text = text.replace(f'"{SUBNET}.{host}"', f'"{SUBNET}.{host + 20}"')
    (fleet.folder / "old.toml").write_text(text)
    fleet.start("c", "--cluster=old.toml")
    assert "Start the silent" not in status_that_says(fleet, "the latest cluster file")
    wait_until("its log says so", lambda: "the latest cluster file" in fleet.logs("c"))
