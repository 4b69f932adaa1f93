"""Machines that are added while others, they themselves or the command die. These mix only with `moves`."""

import asyncio
import itertools

from .moves import operate

NEWCOMERS = 2


async def add_machines(bed, leader, _):
    cluster, net = bed.cluster, leader.host.rpartition(".")[0]
    addresses = {f"m{n}": f"{net}.{n + 1}:17400" for n in itertools.islice(cluster.unused_numbers, NEWCOMERS)}

    async def start_newcomers():
        while not (added := [machine for machine in cluster.file["machines"] if machine["name"] in addresses]):
            await asyncio.sleep(0.1)
            cluster.read_file()
        bed.record.write("added", machines=added)
        for machine in added:
            cluster.add(machine)

    async def interfere(command):
        await bed.wait(0, 2)
        newcomers = [up for up in cluster.processes if up.machine in addresses]
        for victim in bed.rng.choice([[command], [leader], newcomers, cluster.processes]):
            victim.kill()
        await bed.wait(0, 2)
        cluster.heal()

    def have_seats():
        return addresses.keys() <= {seat["machine"] for shard in cluster.file["shards"] for seat in shard["seats"]}

    starting = asyncio.create_task(start_newcomers())
    await operate(bed, ["expand", *map("=".join, addresses.items())], have_seats, interfere)
    starting.cancel()


FAULTS = [add_machines]
