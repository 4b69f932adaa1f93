"""One recording: set up, load, wait for the cluster to heal, and read everything back."""

import asyncio
import secrets
import sys
import time
from functools import partial

from . import probes
from .api import insist, is_terminal
from .load import BULK_ROWS, Wallets
from .market import BUYER_FUNDS, Market
from .statements import Accountant, now_ms
from .streams import Reader, witness

CALLS_AT_ONCE = 32
# Longer than a gateway holds a request, so that nothing sent is still on its way.
QUIET_S = 6


async def record(api, seconds, pace, patience_s, trouble=None, disaster=None, grant=None):
    """`trouble(load, seconds)`, if given, breaks the cluster meanwhile and returns having healed it.

    `disaster(load, stop_load)`, if given, comes first. It returns the time before which it has lost no commit.
    `grant(name, wallets)`, if given, makes a further token, which is tied to those wallets if there are any.
    """
    opened_ms = now_ms()
    async with asyncio.timeout(patience_s):
        load, cursor = await set_up(api)
    if disaster:
        try:
            await survive(api, load, pace, patience_s, disaster)
        except TimeoutError:
            return say(api, "gave up waiting")
        cursor = "start"
    wallets = load.wallets
    if grant:
        tied = {*wallets.rich[: 4 * load.shards], *wallets.poor, *wallets.buyers[: load.shards]}
        await make_tokens(api, grant, {"first": set(), "second": set(), "tied": tied})
    stated = [*wallets.rich[:3], wallets.poor[0], wallets.buyers[1], *(each[2] for each in wallets.assets.values())]
    accountants = [Accountant(api, wallet, opened_ms) for wallet in stated if not load.forgets]
    readers = [Reader(api, "live", cursor), Reader(api, "wallet", cursor, load.wallets.rich[0])]
    stop = asyncio.Event()
    async with asyncio.TaskGroup() as group:
        watchers = [group.create_task(reader.run(stay_s=2)) for reader in readers]
        watchers.append(group.create_task(every(0.25, api.status)))
        watchers += [group.create_task(witness(api, n, load.wallets.huge)) for n in api.usable]
        auditor = group.create_task(until(stop, api.audit))
        traffic = group.create_task(load.run(pace, stop))
        accounting = [group.create_task(accountant.run(stop)) for accountant in accountants]
        say(api, "load begins")
        await (trouble(load, seconds) if trouble else asyncio.sleep(seconds))
        stop.set()
        await asyncio.gather(traffic, auditor, *accounting)
        try:
            await read_back(api, load, cursor, readers, accountants, patience_s)
            api.record.write("end")
        except TimeoutError:
            say(api, "gave up waiting")
        for watcher in watchers:
            watcher.cancel()
    for gateway in api.gateways:
        gateway.close()


async def set_up(api):
    # Later a gateway that never answers would pass for one that a fault has hit.
    for gateway in api.usable:
        await insist(partial(api.through([gateway]).exchange, "GET", "/v1/cluster"))
    cluster = (await insist(lambda: api.exchange("GET", "/v1/cluster")))["body"]
    cursor = (await insist(api.status, is_healthy))["body"]["cursor"]
    issued = (await insist(lambda: api.exchange("POST", "/v1/checkpoints")))["body"]["issued"]
    # Not from the seed, so that a cluster can be recorded again.
    wallets = Wallets((1 + secrets.randbelow(10**6)) * 10**6, len(cluster["shards"]))
    unix_s = time.time() - api.record.now()
    about = {"cluster": cluster, "issued": issued, "unix_s": unix_s, "has_token": bool(api.token)}
    api.record.write("header", **about, **vars(wallets), watched=wallets.rich[0])
    await open_wallets(api, wallets, [200])
    load = Market(api, wallets, cluster, api.rng)
    await each(wallets.rich, lambda wallet: load.fund(wallet, 10**7))
    await load.fund(wallets.huge, 2**53 + 1)
    await each(wallets.buyers, lambda wallet: load.fund(wallet, BUYER_FUNDS))
    for asset, own in wallets.assets.items():
        await each(own[: load.shards], partial(load.fund, amount=10**7, asset=asset))
    return load, cursor


async def open_wallets(api, wallets, codes):
    for opening in wallets.openings():
        await insist(partial(api.exchange, "POST", "/v1/wallets", opening), lambda call: call["code"] in codes)


async def make_tokens(api, grant, ties):
    for name, wallets in ties.items():
        api.tokens[name] = {**await grant(name, wallets), "wallets": wallets}
    made = {name: {"id": token["id"], "wallets": sorted(token["wallets"])} for name, token in api.tokens.items()}
    api.record.write("tokens", tokens=made)


async def survive(api, load, pace, patience_s, disaster):
    """Runs the load into the disaster. Then it sends everything again, as the documents advise."""
    stop = asyncio.Event()
    traffic = asyncio.gather(load.run(pace, stop), until(stop, api.status))

    async def stop_load():
        stop.set()
        await traffic
        terms[:] = [api.terms[shard] for shard in range(load.shards)]

    terms = []
    async with asyncio.timeout(patience_s):
        kept_until = await disaster(load, stop_load)
    api.record.write("loss", kept_until=kept_until, terms=terms)
    load.tickets = dict.fromkeys(load.tickets)
    load.recent.clear()
    say(api, f"sending {len(load.requests)} keys again")
    async with asyncio.timeout(patience_s):
        await insist(api.status, is_healthy)
        await open_wallets(api, load.wallets, [200, 409])
        await send_again(api, load)


async def send_again(api, load):
    """Every key goes twice: once to make what was lost, and once more to pay nothing."""
    payments = []
    for kind, request in list(load.requests.values()):
        if kind == "payment":
            payments.append({**request, "tier": "safe"})
        else:
            await insist(partial(api.send, kind, request), lambda call: call["code"] in (200, 410, 429))
    for first in range(0, len(payments), BULK_ROWS):
        for _ in range(2):
            await api.send_batch(payments[first : first + BULK_ROWS])


async def read_back(api, load, cursor, readers, accountants, patience_s):
    async def step(name, work):
        say(api, name)
        api.record.write("step", name=name)
        return await asyncio.wait_for(work, patience_s)

    await step("healing", settle(api))
    if load.forgets:
        await step("resending", send_again(api, load))
        await step("settling", settle(api))
    await step("asking", each(list(load.tickets), lambda id: conclude(api, id, load.tickets[id])))
    await step("probing", probe(api, load))
    if not load.forgets:
        followed = [load.wallets.rich[-1], load.wallets.poor[0], load.wallets.buyers[1]]
        await step("catching up", each(followed, partial(catch_up, api, load, cursor)))
    await step("replaying", replay(api, load, cursor, readers))
    await step("reading", each([*load.wallets.opened, *load.woken], lambda wallet: read_wallet(api, wallet)))
    await step("stating", each(accountants, Accountant.read_again))
    await step("auditing", insist(api.audit))


async def settle(api):
    await insist(api.status, is_healthy)
    await asyncio.sleep(QUIET_S)
    await insist(api.status, lambda call: is_healthy(call) and is_idle(call))


async def conclude(api, id, ticket):
    def is_over(call):
        return is_terminal(call) or call["code"] in (404, 409, 410)

    await insist(lambda: api.look_up(id, ticket, "safe"), is_over)


async def probe(api, load):
    await probes.bad_requests(api, load)
    await probes.bad_tickets(api, load)
    if api.token:
        await probes.bad_token(api, load, "", "unauthenticated")
        await probes.bad_token(api, load, api.token[:-8] + "0" * 8, "unauthenticated")


async def catch_up(api, load, cursor, wallet):
    """Follows one wallet from far behind, up to an issue that marks its end."""
    mark, reader = (await load.fund(wallet, 1))["body"]["id"], Reader(api, f"late {wallet}", cursor, wallet)
    await reader.run(stay_s=0.5, until=lambda: mark in reader.seen)


async def replay(api, load, cursor, readers):
    """Marks the end of each shard's events with an issue, and reads them all afresh up to the marks."""
    marks = [(await load.fund(wallet, 1))["body"]["id"] for wallet in load.wallets.rich[: load.shards]]
    if not load.forgets:
        again = Reader(api, "replay", cursor)
        await again.run(stay_s=600, until=lambda: again.seen.issuperset(marks))
    live, wallet = readers
    while not (live.seen.issuperset(marks) and marks[0] in wallet.seen):
        await asyncio.sleep(0.1)


async def read_wallet(api, wallet):
    await insist(lambda: api.read(wallet))
    events, query = [], ""
    while query is not None:
        page = (await insist(lambda: api.exchange("GET", f"/v1/wallets/{wallet}/history?limit=200{query}")))["body"]
        events += [[event["number"], event["id"]] for event in page["events"]]
        query = page["next"] and f"&cursor={page['next']}"
    api.record.write("history", wallet=wallet, events=events)


async def until(stop, action):
    while not stop.is_set():
        await action()
        await asyncio.sleep(0.5)


def is_healthy(status):
    return status["code"] == 200 and status["body"]["healthy"]


def is_idle(status):
    return not any(shard["escrow_count"] or shard["exposure_count"] for shard in status["body"]["shards"])


async def every(pause_s, action):
    while True:
        await action()
        await asyncio.sleep(pause_s)


async def each(items, action):
    queue = iter(items)

    async def work():
        for item in queue:
            await action(item)

    await asyncio.gather(*(work() for _ in range(CALLS_AT_ONCE)))


def say(api, text):
    print(f"{api.record.now():7.1f} s  {text}", file=sys.stderr, flush=True)
