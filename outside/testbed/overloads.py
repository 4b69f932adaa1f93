"""More work than a shard's servers can do, while the recorded load goes on."""

import asyncio
import contextlib
import signal
import threading
import time
from collections import Counter

from . import native

BURSTS, BURST_ROWS, BURST_GAP_S = 12, 1_000, 0.2
READS_AT_ONCE, CONNECTIONS = 20_000, 3
# The servers run for this much of each period, so that any machine can overload them.
RUNNING_S, PERIOD_S = 0.002, 0.03


def throttle(servers, is_over):
    while not is_over.wait(RUNNING_S):
        for server in servers:
            server.pause()
        time.sleep(PERIOD_S - RUNNING_S)
        for server in servers:
            server.signal(signal.SIGCONT)


def flood_with_reads(connection, wallet, tally, is_over):
    """They move no money, so the record still accounts for every event."""
    read = native.guarded_requests(wallet, 0)["balances"]
    calls = native.framed(*(b"\0\1\0" + native.varint(2**14 + n) + read for n in range(READS_AT_ONCE)))
    with contextlib.suppress(OSError), connection.socket as socket:
        while not is_over.is_set():
            socket.settimeout(1)
            socket.sendall(calls)
            socket.settimeout(0.002)
            with contextlib.suppress(TimeoutError):
                while answers := socket.recv(1 << 20):
                    # This counts the refusals that another follows.
                    tally["refused"] += answers.count(native.OVERLOADED + b"\7\0\0\0")


async def pay_in_bursts(bed):
    """They are large, and take one gateway, so that they queue on few connections. Some that fail are sent again."""
    load, api = bed.load, bed.api.through([bed.api.pick()])
    payers = load.on_shard(load.wallets.rich, bed.shard)

    async def burst(after_s):
        await asyncio.sleep(after_s)
        ends = [(payer, load.other(load.wallets.rich, payer)) for payer in bed.rng.choices(payers, k=BURST_ROWS)]
        calls = await api.send_batch([load.payment(*pair, 1, "fast") | {"reference": "x" * 128} for pair in ends])
        if again := [call["request"] for call in map(load.remember, calls) if call["code"] != 200][::4]:
            for call in await bed.api.send_batch(again):
                load.remember(call)

    await asyncio.gather(*(burst(n * BURST_GAP_S) for n in range(BURSTS)))


async def overload_leader(bed, leader, _):
    """Its server is throttled and flooded, and bursts of payments come on top. It is then killed."""
    seat, tally, is_over = bed.cluster.shards[bed.shard].index(leader), Counter(), threading.Event()
    address, wallet = bed.cluster.address(bed.shard, seat), bed.load.on_shard(bed.load.wallets.rich, bed.shard)[0]
    version = native.version_of(address)

    def flood():
        connection = native.Connection(address).open(version, bed.shard, seat, bed.cluster.token)
        flood_with_reads(connection, wallet, tally, is_over)

    threads = [threading.Thread(target=flood) for _ in range(CONNECTIONS)]
    threads.append(threading.Thread(target=throttle, args=([leader], is_over)))
    for thread in threads:
        thread.start()
    try:
        await asyncio.sleep(1)
        bursts = asyncio.create_task(pay_in_bursts(bed))
        await asyncio.sleep(BURSTS * BURST_GAP_S + 0.5)
    finally:
        is_over.set()
    threads.pop().join()
    leader.kill()
    await asyncio.gather(bursts, *(asyncio.to_thread(thread.join) for thread in threads))
    bed.record.write("overload", shard=bed.shard, refused=tally["refused"])


FAULTS = [overload_leader]
