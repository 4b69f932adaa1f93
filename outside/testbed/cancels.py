"""Payments that race their own cancellation while their leader is lost."""

import asyncio

RACES = 150


async def cancel_through_failover(bed, leader, followers):
    load = bed.load

    async def after(most_s, action, request):
        await bed.wait(0, most_s)
        load.remember(await action(request))

    async def race(is_sent):
        payer = bed.rng.choice(load.on_shard(load.wallets.rich, bed.shard))
        request = load.payment(payer, load.other(load.wallets.rich, payer))
        gap_s = bed.rng.choice([0.005, 1])
        await bed.wait(0, 1)
        sendings = [after(gap_s, load.send, request)] if is_sent else []
        await asyncio.gather(*sendings, after(gap_s, bed.api.cancel, request))

    async def fail():
        await bed.wait(0.4, 0.6)
        await bed.strand_leader(leader, followers)

    await asyncio.gather(fail(), *(race(is_sent=n % 10) for n in range(RACES)))


FAULTS = [cancel_through_failover]
