"""Events after which the documents allow commits to be lost. What is left must still be one true history.

Each takes the test bed of faults.py and the servers of one shard. It runs under load until it calls `halt`, and then
does what the documents tell an operator to do. It returns the time before which every commit must have survived.
The recorder then sends every key again.
"""

import asyncio
import shutil

from . import disks

# More than one batch of the archive.
BULK_PAYMENTS = 70_000


async def damage_every_log(bed, leader, followers, halt):
    """Each replica is left with its snapshot, and with a history that goes further. It needs `--shards 1`."""
    await bed.load.pay_in_bulk(BULK_PAYMENTS)
    await asyncio.sleep(3)
    await halt(bed.cluster.processes)
    for replica in [leader, *followers]:
        disks.damage_log(replica)
    bed.cluster.heal()
    await bed.override_unless_healthy()
    return 0


async def wipe_majority(bed, leader, followers, halt, found=False):
    """The minority that is left has missed some commits, and an election."""
    lost = [leader, *followers[bed.minority :]]
    await asyncio.sleep(3)
    # The other shards must hear of nothing that will be lost, or their channels to it would rightly halt.
    bed.cut_from_other_shards()
    await asyncio.sleep(2)
    for replica in [*followers[: bed.minority], leader]:
        replica.kill()
    leader.start()
    await bed.pay_within()
    await asyncio.sleep(3)
    await halt(lost)
    for replica in lost:
        disks.wipe(replica, bed.rng)
        if found:
            bed.cluster.format(replica)
    bed.cluster.heal()
    await bed.override_unless_healthy()
    return 0


async def wipe_and_found_majority(bed, leader, followers, halt):
    return await wipe_majority(bed, leader, followers, halt, found=True)


async def restore_backup(bed, leader, _, halt):
    """The backup is taken under load, just after a failover. A token is revoked after it."""
    cluster, backup = bed.cluster, bed.cluster.folder / "backup"
    name, token = await bed.create_token("read,transfer,issue,admin")
    await asyncio.sleep(3)
    leader.kill()
    began = bed.record.now()
    while (await asyncio.to_thread(cluster.operate, "backup", backup)).returncode:
        shutil.rmtree(backup, ignore_errors=True)
    leader.start()
    await asyncio.sleep(2)
    if await bed.revoke_token(name):
        bed.revoked.append(token)
    await halt(cluster.processes)
    cluster.restore(backup)
    bed.api.connect(cluster.urls, cluster.ca, cluster.token)
    cluster.heal()
    await asyncio.to_thread(cluster.end_recovery)
    return began


DISASTERS = {it.__name__: it for it in (damage_every_log, wipe_majority, wipe_and_found_majority, restore_backup)}
