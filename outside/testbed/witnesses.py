"""Every volume of a shard goes back across a reboot, while the shard that it has paid since then is away.

Nothing on those disks shows the loss, and no other shard has heard of it. So the shard must wait for that one witness,
for however long, and must go on waiting once it has heard it. The true volumes then return, and nothing may be missing.
"""

import asyncio

from . import disks
from .rollbacks import WAIT_S, keep_asking, must_serve, vouch


async def roll_back_while_witness_is_cut_off(bed, *_):
    await roll_back_every_volume(bed, lambda own, witnesses: bed.network.cut(own, witnesses))


async def roll_back_while_witness_is_paused(bed, *_):
    await roll_back_every_volume(bed, lambda _, witnesses: [server.pause() for server in witnesses])


async def roll_back_while_witness_is_dead(bed, *_):
    await roll_back_every_volume(bed, lambda _, witnesses: [server.kill() for server in witnesses])


async def roll_back_while_witness_reboots(bed, *_):
    """When it returns, it has yet to learn which of its own entries are committed."""

    def power_off(_, witnesses):
        for server in witnesses:
            server.kill()
        for server in witnesses:
            disks.reboot(server)

    await roll_back_every_volume(bed, power_off)


async def roll_back_while_witness_is_behind(bed, *_):
    """A minority of the witness does answer, but it has missed the payment."""
    behind = bed.rng.sample(bed.cluster.shards[witness_of(bed)], bed.minority)
    for server in behind:
        server.kill()

    def swap(_, witnesses):
        for server in witnesses:
            server.kill()
        for server in behind:
            server.start()

    await bed.recover_leaders()
    await roll_back_every_volume(bed, swap)


async def roll_back_every_volume(bed, send_away):
    own, witnesses = bed.cluster.shards[bed.shard], bed.cluster.shards[witness_of(bed)]
    if others := [server for server in bed.cluster.servers if server not in (*own, *witnesses)]:
        bed.network.cut(own, others)
    # All at one moment, or the later snapshots would know that the earlier ones are old.
    for server in own:
        server.pause()
    await asyncio.sleep(0.05)
    for server in own:
        disks.keep_volume(server)
    for server in own:
        server.start()
    paid = await bed.pay_within()
    if not await bed.pay_witnesses():
        return
    for server in own:
        server.kill()
    for server in own:
        disks.keep_volume(server, "true")
        disks.revert_volume(server)
        disks.reboot(server)
    # What the dead have sent to the others is still in the kernel, and would arrive once the cut has healed.
    for server in others:
        server.kill()
    for server in others:
        server.start()
    bed.network.heal()
    send_away(own, witnesses)
    with bed.outage(bed.shard, "absent witness"):
        for server in own:
            server.start()
        await asyncio.sleep(WAIT_S)
        bed.cluster.heal()
        await asyncio.sleep(WAIT_S / 2)
        await keep_asking(bed, paid)
        for server in own:
            server.kill()
        for server in own:
            disks.revert_volume(server, "true")
            disks.reboot(server)


async def reboot_shard_alone(bed, leader, followers):
    """No volume has gone back, and no other shard can say so. An operator's word must then do."""
    bed.cut_from_other_shards()
    for server in (own := [leader, *followers]):
        server.kill()
        disks.reboot(server)
    for server in own:
        server.start()
    await vouch(bed, own)
    await must_serve(bed, "vouched shard")


def witness_of(bed):
    """The shard that `pay_witnesses` pays."""
    load, apart = bed.load, bed.cluster.apart_from(bed.shard)
    return next(wallet for wallet in load.wallets.rich if wallet % load.shards in apart) % load.shards


FAULTS = [
    roll_back_while_witness_is_cut_off, roll_back_while_witness_is_paused, roll_back_while_witness_is_dead,
    roll_back_while_witness_reboots, roll_back_while_witness_is_behind, reboot_shard_alone,
]  # fmt: skip
