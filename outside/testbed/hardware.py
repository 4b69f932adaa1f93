"""Wrong clocks and hung disks. They are made by a preloaded library, so these faults need `cc`."""

import asyncio
import subprocess
from pathlib import Path

YEAR_S = 365 * 86_400
HANG_S = 20


def prepare(cluster):
    """Call this before the servers start."""
    library = cluster.folder / "hardware.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"), "-ldl"], check=True)
    for server in cluster.servers:
        server.environment |= {"LD_PRELOAD": library, "CLOCK_SHIFT": _shift(server), "HANG_WHILE": _hang(server)}


async def set_clock_ahead(bed, leader, _, shift_s=YEAR_S):
    began = bed.record.now()
    _shift(leader).symlink_to(str(shift_s))
    await asyncio.sleep(4)
    _shift(leader).unlink()
    bed.record.write("clock", process=leader.name, shift_s=shift_s, began=began)


async def set_clock_back(bed, leader, followers):
    await set_clock_ahead(bed, leader, followers, -YEAR_S)


async def hang_disks(bed, leader, followers):
    """A minority's syncs never end. The shard must go on, and must not be called healthy."""
    hung = bed.rng.sample([leader, *followers], bed.minority)
    began = bed.record.now()
    for server in hung:
        _hang(server).touch()
    await asyncio.sleep(HANG_S)
    check = await asyncio.to_thread(bed.cluster.operate, "status", "--check")
    names = [server.name for server in hung]
    bed.record.write("hang", shard=bed.shard, processes=names, began=began, check=check.returncode)
    for server in hung:
        _hang(server).unlink()


def _shift(server):
    return server.log.with_suffix(".shift")


def _hang(server):
    return server.log.with_suffix(".hang")


FAULTS = [set_clock_ahead, set_clock_back, hang_disks]
