"""A rolling upgrade to the release that `--successor` names.

Each time that this fault comes up it takes the next step, so the faults in between meet a cluster of two releases.
"""

import asyncio

from .moves import operate


async def install(bed, machines, binary):
    """Restarts each in turn. Most are stopped gently, and must then revert nothing."""
    for machine in machines:
        processes = [it for it in bed.cluster.processes if it.machine == machine and it.command[0] != binary]
        if not processes or not (status := await bed.recover()):
            continue
        for process in processes:
            process.command[0] = binary
        if bed.rng.random() < 0.25:
            for process in processes:
                process.kill()
        else:
            for shard in status["shards"]:
                if bed.cluster.shards[shard["shard"]][shard["leader"]] in processes:
                    bed.record.write("drain", shard=shard["shard"], term=shard["term"])
            await asyncio.gather(*(process.drain() for process in processes))
        bed.cluster.heal()
    await bed.recover()


def machines_of(processes):
    return list(dict.fromkeys(process.machine for process in processes))


async def upgrade_a_majority(bed, leader, followers):
    await install(bed, machines_of([leader, *followers[: bed.minority]]), bed.successor)


async def upgrade_all_and_take_some_back(bed, leader, followers):
    await install(bed, machines_of(bed.cluster.processes), bed.successor)
    await install(bed, machines_of([leader, *followers[: bed.minority]]), bed.cluster.binary)


async def finalize(bed, leader, _):
    """A leader, every process or the command itself dies meanwhile."""
    cluster = bed.cluster
    await install(bed, machines_of(cluster.processes), bed.successor)
    cluster.binary = bed.successor

    async def interfere(command):
        await bed.wait(0.02, 0.2)
        for victim in bed.rng.choice([[command], [leader], cluster.processes]):
            victim.kill()
        cluster.heal()
        await bed.recover()

    def is_finalized():
        return '"finalized"' in cluster.operate("upgrade", "status", "--json").stdout

    await operate(bed, ["upgrade", "finalize"], is_finalized, interfere)


STEPS = [upgrade_a_majority, upgrade_all_and_take_some_back, finalize]


async def upgrade_further(bed, leader, followers):
    await next(bed.upgrade_steps, finalize)(bed, leader, followers)


FAULTS = [upgrade_further] * len(STEPS)
