"""A revoked token, shown to replicas that cannot have heard of its revocation."""

import asyncio

from recorder.api import insist

from . import native


async def revoke_behind_paused_leader(bed, leader, followers):
    """The token's connections are open, and its requests are waiting for the leader when that wakes."""
    name, token = await bed.create_token("admin,transfer")
    seat = bed.cluster.shards[bed.shard].index(leader)
    address = bed.cluster.address(bed.shard, seat)
    checkpoint = (await insist(bed.api.audit))["body"]["number"]
    requests = native.guarded_requests(bed.load.on_shard(bed.load.wallets.rich, bed.shard)[0], checkpoint)

    def open_all():
        version = native.version_of(address)
        return {what: native.Connection(address).open(version, bed.shard, seat, token) for what in requests}

    def ask_all(connections):
        for what, connection in connections.items():
            connection.ask(requests[what])

    def hear_all(connections):
        return {what: connection.is_served() for what, connection in connections.items()}

    early, late = await asyncio.gather(asyncio.to_thread(open_all), asyncio.to_thread(open_all))
    ask_all(early)
    before = await asyncio.to_thread(hear_all, early)
    leader.pause()
    bed.network.cut([leader], [server for server in bed.cluster.servers if server is not leader])
    is_revoked = await bed.revoke_token(name)
    ask_all(late)
    leader.start()
    await asyncio.sleep(1)
    bed.network.heal()
    after = await asyncio.to_thread(hear_all, late)
    for what in requests if is_revoked else []:
        bed.record.write("revoked", request=what, process=leader.name, served_before=before[what], served=after[what])


async def revoke_behind_waiting_replica(bed, _, followers):
    """A replica restarts while it is cut off, and is told to trust its disk by a token that this disk still lists."""
    name, token = await bed.create_token("admin")
    victim = followers[0]
    seat = bed.cluster.shards[bed.shard].index(victim)
    await asyncio.sleep(1)
    bed.network.cut([victim], [server for server in bed.cluster.servers if server is not victim])
    if not await bed.revoke_token(name):
        return
    victim.kill()
    victim.start()
    await asyncio.sleep(1)
    done = await asyncio.to_thread(bed.cluster.operate, "trust-disk", f"{bed.shard}.{seat}", "--yes", token=token)
    # A build whose command takes no token exits with 2.
    served = {"served_before": done.returncode != 2, "served": done.returncode == 0}
    bed.record.write("revoked", request="trust-disk", process=victim.name, **served)


FAULTS = [revoke_behind_paused_leader, revoke_behind_waiting_replica]
