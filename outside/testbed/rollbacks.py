"""Disks that go back in time, or begin afresh, while the replicas that know better are away.

Each fault takes the test bed of faults.py, and the servers of one shard. In each, the latest commits are on no disk
that is running, so the shard must wait. The true disks then return, and nothing may be missing.
"""

import asyncio
import contextlib

from recorder.api import transfer_id

from . import disks

# Over twice the grace after which a disk may be trusted.
WAIT_S = 5
RETURN_LIMIT_S = 10


async def roll_back_volume(bed, leader, followers, reboot=False):
    """One holder of a commit goes back with no trace in its files, and the other holders die."""
    behind, (victim, *others) = followers[: bed.minority], followers[bed.minority :]
    bed.cut_from_other_shards()
    for replica in behind:
        replica.kill()
    await disks.snapshot_volume(victim)
    paid = await bed.pay_within()
    for replica in [leader, victim, *others]:
        replica.kill()
    disks.revert_volume(victim)
    if reboot:
        disks.reboot(victim)
    bed.record.write("disk", process=victim.name, how="revert_volume")
    async with must_wait(bed, "reverted volume", paid):
        for replica in [victim, *behind]:
            replica.start()
        await asyncio.sleep(WAIT_S)
        # A second start must not clear the doubt. Nor may a reboot or an operator's word, once the mark has spoken.
        victim.kill()
        if not reboot:
            disks.reboot(victim)
        victim.start()
        if not reboot:
            await vouch(bed, [victim])


async def roll_back_volume_and_reboot(bed, leader, followers):
    await roll_back_volume(bed, leader, followers, reboot=True)


async def copy_back_majority(bed, leader, followers):
    """A majority returns on old copies of its folders, beside a minority that has been down since before those."""
    behind, copied = followers[: bed.minority], [leader, *followers[bed.minority :]]
    bed.cut_from_other_shards()
    for replica in behind:
        replica.kill()
    for replica in copied:
        await disks.snapshot_volume(replica)
    paid = await bed.pay_within()
    for replica in copied:
        replica.kill()
    for replica in copied:
        disks.swap_for_copy(replica)
    async with must_wait(bed, "old copies", paid):
        for replica in [*copied, *behind]:
            replica.start()
    await return_true_disks(bed, copied)


async def found_majority(bed, leader, followers):
    """A majority loses its disks and is founded again, while the minority that has everything is down."""
    await found_again(bed, [leader, *followers[bed.minority :]], alone_s=3)


async def found_shard(bed, leader, followers):
    """Every disk of a shard is lost and founded again. Only the shards that it has paid know better, and are late."""
    if await bed.pay_witnesses():
        await found_again(bed, [leader, *followers], alone_s=1)


async def found_again(bed, lost, alone_s):
    paid = await bed.pay_within()
    for replica in bed.cluster.shards[bed.shard]:
        replica.kill()
    for replica in lost:
        disks.set_aside(replica)
        bed.cluster.format(replica)
    # A gateway that remembers the shard's term would ignore a leader that began afresh.
    for gateway in bed.cluster.gateways:
        gateway.kill()
        gateway.start()
    bed.cut_from_other_shards()
    async with must_wait(bed, "founded again", paid):
        for replica in lost:
            replica.start()
        await asyncio.sleep(alone_s)
        bed.network.heal()
    await return_true_disks(bed, lost)


async def restart_bare_majority(bed, leader, followers):
    """Nothing is wrong with any disk, and no machine has rebooted. So a bare majority must serve."""
    replicas = [leader, *followers]
    for replica in replicas:
        replica.kill()
    for replica in bed.rng.sample(replicas, bed.minority + 1):
        replica.start()
    await must_serve(bed, "bare majority")


async def reboot_bare_majority(bed, leader, followers):
    """It needs an operator's word, and must then serve."""
    replicas = [leader, *followers]
    for replica in replicas:
        replica.kill()
    for replica in (back := bed.rng.sample(replicas, bed.minority + 1)):
        disks.reboot(replica)
        replica.start()
    await vouch(bed, back)
    await must_serve(bed, "vouched majority")


async def vouch(bed, servers):
    await asyncio.sleep(2)
    for server in servers:
        done = await asyncio.to_thread(bed.cluster.operate, "vouch", f"--dir={server.folder}")
        bed.record.write("vouch", process=server.name, code=done.returncode, said=done.stdout + done.stderr)


async def reboot_shard(bed, leader, followers):
    """Every machine of a shard reboots, and all return."""
    for replica in [leader, *followers]:
        replica.kill()
        disks.reboot(replica)
    bed.cluster.heal()
    await must_serve(bed, "reboot")


@contextlib.asynccontextmanager
async def must_wait(bed, why, paid):
    """After the block, asks for a while about a payment that the running disks lack."""
    with bed.outage(bed.shard, why):
        yield
        await keep_asking(bed, paid)


async def keep_asking(bed, paid):
    end = bed.record.now() + WAIT_S
    while bed.record.now() < end:
        await asyncio.gather(bed.api.look_up(transfer_id("payment", paid)), asyncio.sleep(0.5))


async def must_serve(bed, why):
    began = bed.record.now()
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(bed.pay_within(), RETURN_LIMIT_S + 1)
    bed.record.write("majority", shard=bed.shard, why=why, began=began)


async def return_true_disks(bed, replaced):
    """The false disks may have claimed their seats, so the true ones may need the override. It then loses nothing."""
    for replica in replaced:
        replica.kill()
    for replica in replaced:
        disks.swap_back(replica)
    bed.cluster.heal()
    await bed.override_unless_healthy()


FAULTS = [
    roll_back_volume, roll_back_volume_and_reboot, copy_back_majority, found_majority, found_shard,
    restart_bare_majority, reboot_bare_majority, reboot_shard,
]  # fmt: skip
