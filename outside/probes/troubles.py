"""What befalls a cluster while a probe's callers go on. Each returns once the cluster is whole again."""

import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from .banking_rules import FAMILY_STEP
from .caller import Caller, until

PAUSE_BEGINS = "pausing for a doubling"


def strand_leader(it: Caller) -> None:
    """It goes on accepting what nobody will hear of."""
    servers, leader = it.cluster.shards[0], it.status()["shards"][0]["leader"] or 0
    for follower in set(servers) - {servers[leader]}:
        follower.pause()
    time.sleep(0.15)
    for server in servers:
        server.kill()
    # The leader stays down, or its log would save all that.
    for follower in set(servers) - {servers[leader]}:
        follower.start()
    it.insist("GET", f"/v1/wallets/{FAMILY_STEP}")
    it.heal()


def pause_leader(it: Caller) -> None:
    it.cluster.shards[1][it.status()["shards"][1]["leader"] or 0].pause()
    time.sleep(1.5)
    it.heal()


def cut_off_leader(it: Caller) -> None:
    """The gateways still reach it."""
    leader = it.cluster.shards[1][it.status()["shards"][1]["leader"] or 0]
    it.cluster.network.cut([leader], [server for server in it.cluster.servers if server is not leader])
    time.sleep(1.5)
    it.heal()


def part_shards(it: Caller) -> None:
    it.cluster.network.cut(*it.cluster.shards)
    time.sleep(2)
    it.heal()


def wipe_leader(it: Caller) -> None:
    (server := it.cluster.shards[0][it.status()["shards"][0]["leader"] or 0]).kill()
    shutil.rmtree(server.folder)
    it.heal()


def kill_everything(it: Caller) -> None:
    it.cluster.stop()
    it.heal()


def double(it: Caller, shard_count: int) -> None:
    """The command refuses while a replica seems to be down, as one may on a busy machine."""

    def is_done() -> bool:
        done = it.cluster.operate("reshard", f"--shards={shard_count}")
        assert done.returncode in (0, 3), done
        return done.returncode == 0

    until(is_done, "the shards had doubled")
    assert len(it.status()["shards"]) == shard_count


def double_while_machines_die(it: Caller, shard_count: int) -> None:
    """The pause lasts only milliseconds, so the logs say when to strike."""

    def count_pauses() -> int:
        return sum(log.read_text(errors="replace").count(PAUSE_BEGINS) for log in logs)

    logs = list(it.cluster.folder.glob("**/*.log"))
    earlier, everybody = count_pauses(), it.cluster.processes
    with ThreadPoolExecutor() as pool:
        command = pool.submit(it.run, "reshard", f"--shards={shard_count}")
        while count_pauses() == earlier and not command.done():
            time.sleep(0.001)
        time.sleep(random.choice([0, 0, random.uniform(0, 0.05)]))
        for victim in random.choice([everybody[:1], [random.choice(everybody)], everybody]):
            victim.kill()
        time.sleep(0.5)
        it.cluster.heal()
    command.result()
    it.heal()
    double(it, shard_count)
