"""Shards with home regions, while a region is lost and comes back."""

from .caller import STEADY, Caller, alone, expect, until
from .traffic import Traffic

HOMES = ("east", "west", "north")
SETUP = {"shards": 3, "replicas": 5, "machines": 6, "homes": HOMES, "settings": [*STEADY, "strain_limit_percent=0"]}


def leading_regions(it: Caller) -> tuple:
    zones = {machine["name"]: machine["zone"] for machine in it.cluster.file["machines"]}
    shards = it.status()["shards"]
    return tuple(each["leader"] is not None and zones[each["replicas"][each["leader"]]["machine"]] for each in shards)


@alone("D146", **SETUP)
def a_lost_region_loses_no_payment_and_its_shards_go_home_without_a_revert(it: Caller) -> None:
    until(lambda: leading_regions(it) == HOMES, "every shard was led at home")
    with Traffic(it) as before:
        for machine in it.cluster.processes[1::3]:
            machine.kill()
        until(lambda: leading_regions(it)[1] in ("east", "north"), "the shard was led elsewhere")
        expect(it.status()["shards"][1], home="west", away=True)
        before.wait_for_more()
    before.check()
    with Traffic(it) as after:
        it.heal()
        until(lambda: leading_regions(it) == HOMES, "the shard had gone home")
        after.wait_for_more()
    assert "reverted" not in after.check()


@alone("D147", **SETUP)
def no_home_is_emptied_and_no_region_gets_a_majority(it: Caller) -> None:
    def seats() -> list[list[str]]:
        return [[replica["machine"] for replica in shard["replicas"]] for shard in it.status()["shards"]]

    before, net = seats(), it.cluster.gateways[0].host.rpartition(".")[0]
    # Shard 0 has both machines of its home, and would get a third.
    seat = next(seat for seat, machine in enumerate(before[0]) if machine not in ("m0", "m3"))
    for words in (
        ["shrink", "m1", "m4"],
        ["move", f"0.{seat}", f"--to=new={net}.99:17400@east"],
        ["replace", before[0][seat], f"--with=new={net}.99:17400@east"],
    ):
        done = it.cluster.operate(*words, "--timeout=10s")
        assert done.returncode and any(home in done.stderr for home in HOMES), done
        assert seats() == before and len(it.insist("GET", "/v1/cluster")["machines"]) == len(it.cluster.processes)
