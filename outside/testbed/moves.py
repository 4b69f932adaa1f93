"""Seats that move, and machines that are taken out, while machines or the command itself die.

Only `tollgate up` starts a replica that has moved. So these faults have a cluster of their own kind, and mix only with
`expansions`.
"""

import asyncio
import itertools

from .cluster import Cluster, Process

SPARE_MACHINES = 5
COMMAND_LIMIT_S = 90


class SupervisedCluster(Cluster):
    """Each process here is one machine's `up`, whose own processes die with it."""

    processes = ()

    def __init__(self, binary, folder, shards, replicas, settings, _may_cut, shared, machine_count=None, homes=()):
        machine_count = machine_count or replicas + SPARE_MACHINES
        super().__init__(binary, folder, shards, replicas, settings, False, shared, machine_count, homes)
        self.servers = self.processes = [self._up(machine) for machine in self.file["machines"]]
        self.unused_numbers = itertools.count(machine_count)
        self.read_file()

    def add(self, machine):
        self.processes.append(up := self._up(machine))
        up.start()

    def add_with_gateway(self, machine: dict) -> None:
        """Callers then use its gateway too."""
        self.add(machine)
        self.gateways.append(self._gateway(machine))

    def read_file(self):
        super().read_file()
        machines = {up.machine: up for up in self.processes}
        self.shards = [[machines.get(seat["machine"]) for seat in shard["seats"]] for shard in self.file["shards"]]


async def move_seat(bed, leader, followers):
    cluster = bed.cluster
    if not (free := [up for up in cluster.processes if up not in (leader, *followers)]):
        return
    source, target = bed.rng.choice([leader, *followers]), bed.rng.choice(free)
    seat = cluster.shards[bed.shard].index(source)
    victims = bed.rng.choice([[], [leader], [source], [target], cluster.processes])

    async def interfere(command):
        await bed.wait(0, 1.5)
        for victim in victims or [command]:
            victim.kill()
        await bed.wait(0, 2)
        cluster.heal()

    words = ["move", f"{bed.shard}.{seat}", f"--to={target.machine}"]
    await operate(bed, words, lambda: cluster.shards[bed.shard][seat] is target, interfere)


async def shrink_dead_machines(bed, leader, followers):
    """They leave this shard a bare majority, and never return. One run of the command must do."""
    if leaving := give_up(bed, leader, followers):
        for machine in leaving:
            machine.kill()
        await asyncio.sleep(2)
        await shrink(bed, leaving, None)


async def shrink_dying_machine(bed, leader, followers):
    """One of the machines that are being taken out dies for good during the command."""

    async def interfere(_):
        await bed.wait(0.1, 1)
        leader.kill()

    if leaving := give_up(bed, leader, followers):
        await shrink(bed, leaving, interfere)


def give_up(bed, leader, followers):
    """Chooses a minority of the shard's machines, if the cluster can spare them. Nothing will restart them."""
    cluster, leaving = bed.cluster, [leader, *followers[: bed.minority - 1]]
    if len(cluster.processes) - len(leaving) > len(cluster.shards[0]):
        cluster.processes[:] = [up for up in cluster.processes if up not in leaving]
        return leaving


async def shrink(bed, leaving, interfere):
    names = [up.machine for up in leaving]

    def is_done():
        return not any(machine["name"] in names for machine in bed.cluster.file["machines"])

    await operate(bed, ["shrink", *names], is_done, interfere)
    for up in leaving:
        up.kill()


async def operate(bed, words, is_done, interfere):
    """Runs a command, and once more if it was interfered with and failed, as the documents say."""
    cluster, codes = bed.cluster, []
    command = Process(words[0], [cluster.binary, *words], cluster.file["machines"][0], [], cluster.folder / "moves.log")
    command.environment = cluster.environment()
    for attempt in range(2 if interfere else 1):
        command.start()
        child = command.child
        if interfere and not attempt:
            await interfere(command)
        end = bed.record.now() + COMMAND_LIMIT_S
        while child.poll() is None and bed.record.now() < end:
            await asyncio.sleep(0.1)
        codes.append(child.poll())
        command.kill()
        if codes[-1] in (0, None):
            break
        await bed.recover_leaders()
    cluster.read_file()
    said = command.log.read_text().splitlines()[-3:]
    bed.record.write("operation", words=words, codes=codes, done=is_done(), said=said)


FAULTS = [move_seat, shrink_dead_machines, shrink_dying_machine]
