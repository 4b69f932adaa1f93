"""A cluster that doubles its shards and then spreads over more machines, while some die and `banking` goes on."""

import contextlib
import functools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from .banking import ROWS, trade_through
from .caller import STEADY, Caller, alone, expect, until
from .troubles import PAUSE_BEGINS, children_of, double, double_while_machines_die, kill, kill_everything


def kill_machine(it: Caller) -> None:
    kill([random.choice(it.cluster.processes)])
    time.sleep(1)
    it.cluster.heal()


def pause_machine(it: Caller) -> None:
    children = max(map(children_of, random.sample(it.cluster.processes, 2)), key=len)
    assert children
    for number, wait_s in ((signal.SIGSTOP, 2.5), (signal.SIGCONT, 0)):
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(wait_s)


def expand_while_machines_die(it: Caller) -> None:
    cluster, net = it.cluster, it.cluster.gateways[0].host.rpartition(".")[0]
    count = len(cluster.processes)
    words = ["expand", "--timeout=3m", *(f"m{n}={net}.{n + 1}:17400" for n in range(count, 2 * count))]
    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.operate, *words)
        until(lambda: cluster.read_file() or len(cluster.file["machines"]) > count, "the machines were added")
        for machine in cluster.file["machines"][count:]:
            cluster.add_with_gateway(machine)
        for trouble in random.sample([kill_machine, pause_machine, kill_machine], 3):
            time.sleep(random.uniform(0, 1))
            trouble(it)
    if command.result().returncode:
        it.heal()
        assert (done := cluster.operate(*words)).returncode == 0, (command.result(), done)
    it.heal()
    seats = [replica["machine"] for shard in it.status()["shards"] for replica in shard["replicas"]]
    assert {seats.count(up.machine) for up in cluster.processes} == {len(seats) // (2 * count)}, seats


def grow(it: Caller, shard_counts: list[int]) -> None:
    payer = 1000 + shard_counts[-1] - 1
    run = {"name": "january", "rows": [{"from": payer, "to": payer + n, "amount": 1} for n in range(1, 21)]}
    it.insist("POST", "/v1/wallets", {"range": {"first": payer, "last": payer + 20}})
    expect(it.insist("POST", "/v1/issues", {"key": "wages", "to": payer, "amount": 100}), status="completed")
    expect(it.insist("POST", "/v1/runs", run), status="completed")
    troubles = [functools.partial(double_while_machines_die, shard_count=count) for count in shard_counts]
    troubles += [expand_while_machines_die, pause_machine, kill_machine, kill_everything]
    trade_through(it, troubles, range(1, shard_counts[-1] + 1)).check()
    expect(it.insist("POST", "/v1/runs", run), status="completed")
    assert it.insist("POST", "/v1/runs", run | {"name": "retyped"})["status"] != "completed"
    expect(it.insist("GET", f"/v1/wallets/{payer}"), final=80, held=0)


@alone(f"{ROWS} F39 D136", shards=5, replicas=5, machines=5, settings=STEADY, is_slow=True)
def five_shards_on_five_machines_grow_to_twenty_on_ten(it: Caller) -> None:
    grow(it, [10, 20])


@alone("D137", shards=2, machines=3)
def a_doubling_is_refused_without_a_machine_and_happens_once(it: Caller) -> None:
    kill([it.cluster.processes[2]])
    assert it.run("reshard") == 3 and len(it.status()["shards"]) == 2
    it.heal()
    double(it, 4)
    it.run("reshard")
    assert len(it.status()["shards"]) == 4


@alone("D137", shards=2, is_shared=False)
def a_doubling_is_refused_for_replicas_that_run_without_up(it: Caller) -> None:
    assert it.run("reshard") == 3 and len(it.status()["shards"]) == 2
    assert not any(PAUSE_BEGINS in log.read_text() for log in it.cluster.folder.glob("**/*.log"))
