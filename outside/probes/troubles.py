"""What befalls a cluster while a probe's callers go on. Each returns once the cluster is whole again."""

import contextlib
import os
import random
import select
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed.cluster import Process

from .banking_rules import FAMILY_STEP
from .caller import RECOVERY_LIMIT_S, Caller, until

PAUSE_BEGINS = "pausing for a doubling"


def children_of(process: Process) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{process.child.pid}\n" in (path / "status").read_text():
                pids.append(int(path.name))
    return pids


def kill(victims: list[Process], when: Callable[[], None] = lambda: None) -> None:
    """The processes of an `up` die after it, and on a busy machine they hold their ports for seconds."""
    children = []
    for pid in (pid for victim in victims for pid in children_of(victim)):
        with contextlib.suppress(ProcessLookupError):
            children.append(os.pidfd_open(pid))
    when()
    for victim in victims:
        victim.signal(signal.SIGKILL)
    for victim in victims:
        victim.kill()
    for child in children:
        (exits := select.poll()).register(child)
        exits.poll(RECOVERY_LIMIT_S * 1000)
        os.close(child)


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
    kill(it.cluster.processes)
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

    def await_pause() -> None:
        while count_pauses() == earlier and not command.done():
            time.sleep(0.001)
        time.sleep(random.choice([0, 0, random.uniform(0, 0.05)]))

    logs = list(it.cluster.folder.glob("**/*.log"))
    earlier, everybody = count_pauses(), it.cluster.processes
    with ThreadPoolExecutor() as pool:
        command = pool.submit(it.run, "reshard", f"--shards={shard_count}")
        kill(random.choice([everybody[:1], [random.choice(everybody)], everybody]), await_pause)
        time.sleep(0.5)
        it.cluster.heal()
    command.result()
    it.heal()
    double(it, shard_count)
