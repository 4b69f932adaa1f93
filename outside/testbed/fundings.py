"""Spends that do not name their funding, while the shard that acknowledged it is away."""

import asyncio

# Far more than the load passes through a poor wallet, so that only this funding can cover the spend.
SALARY = 100_000


async def fund_across_a_cut(bed, leader, followers):
    """The funding is committed on a shard that no other can reach, for longer than a spend waits."""
    bed.cut_from_other_shards()
    target = bed.rng.choice(bed.cluster.apart_from(bed.shard))
    funded = await fund(bed, target)
    await spend(bed, funded, bed.cluster.heal)


async def fund_and_die(bed, leader, followers):
    """The payee's shard is down when it is paid, and comes back with a leader that has never met the payer's."""
    target = bed.rng.choice(bed.cluster.apart_from(bed.shard))
    for replica in bed.cluster.shards[target]:
        replica.kill()
    funded = await fund(bed, target)
    for replica in [leader, *followers]:
        replica.kill()
    for replica in bed.cluster.shards[target]:
        replica.start()
    await spend(bed, funded, bed.cluster.heal)


async def fund(bed, target):
    load, wallets = bed.load, bed.load.wallets
    payees = bed.rng.sample(load.on_shard(wallets.poor, target), 8)
    payers = load.on_shard(wallets.rich, bed.shard)
    salaries = [load.payment(payer, payee, SALARY, "fast") for payer, payee in zip(payers, payees)]
    await asyncio.gather(*map(load.send, salaries))
    return salaries


async def spend(bed, salaries, heal):
    """One spend begins every half second, and the last two as the shard returns."""
    load = bed.load
    async with asyncio.TaskGroup() as group:
        for left, salary in zip(range(len(salaries), 0, -1), salaries):
            await asyncio.sleep(0.5)
            if left == 2:
                heal()
            rent = load.payment(salary["to"], salary["from"], SALARY * 9 // 10)
            group.create_task(load.send(rent))


FAULTS = [fund_across_a_cut, fund_and_die]
