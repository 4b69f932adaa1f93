"""The Python client, on a network that loses requests and answers. Only these probes need `httpx`."""

import asyncio
import itertools
import json
import multiprocessing
import random
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .caller import PATIENT, REPOSITORY, alone, expect, new_key, until

sys.path.append(str(REPOSITORY / "clients/python/src"))
try:
    import httpx
    from tollgate import AsyncClient, Client, Payment, TollgateError
except ImportError:
    httpx = None


class Network:
    """A transport for the client. `seen` has each request that arrived, and its answer if that arrived too."""

    def __init__(self, it, loss):
        self.inner = httpx.HTTPTransport(verify=ssl.create_default_context(cafile=it.cluster.ca))
        self.loss, self.rng, self.seen = loss, random.Random(1), []

    def handle_request(self, request):
        if self.rng.random() < self.loss / 2:
            raise httpx.ConnectError("the request was lost")
        response = self.inner.handle_request(request)
        if request.url.path != "/v1/events":
            response.read()
            is_lost = self.rng.random() < self.loss
            self.seen.append((request, None if is_lost else response))
            if is_lost:
                raise httpx.ReadError("the answer was lost")
        return response

    def close(self):
        self.inner.close()


def connect(it, loss=0, deadline_s=60):
    network, cluster = Network(it, loss), it.cluster
    return Client(cluster.urls[1:3], token=cluster.token, deadline_s=deadline_s, transport=network), network


@alone("D74", needs_httpx=True)
def the_client_pays_once_through_its_own_gateways(it):
    wallets, (client, network) = [it.wallet(shard, 1000) for shard in range(4)], connect(it, 0.25)
    for turn, (payer, payee) in enumerate(itertools.permutations(wallets, 2)):
        if turn % 3 == 0:
            it.heal()
            it.cluster.gateways[1 + turn % 2].kill()
            it.cluster.shards[payer % 4][0].kill()
        assert client.transfer(key=new_key(), payer=payer, payee=payee, amount=payer).status == "completed"
    it.heal()
    for wallet in wallets:
        expect(it.ask("GET", f"/v1/wallets/{wallet}"), final=1000 + sum(wallets) - 4 * wallet)
    assert {f"https://{request.url.netloc.decode()}" for request, _ in network.seen} == set(it.cluster.urls[1:3])


@alone("D75", settings=["window=20"], needs_httpx=True)
def the_client_never_denies_what_happened(it):
    rich, poor, near, away = it.wallet(0, 10**9), it.wallet(0), it.wallet(0), it.wallet(1)
    (client, _), denied, doubted = connect(it, 0.5, deadline_s=0.3), set(), set()
    it.lose_shard()

    def pay(turn):
        rng = random.Random(turn)
        rows = [
            {"key": new_key(), "payer": rng.choice([rich, rich, poor]), "payee": rng.choice([near, away]),
             "amount": rng.choice([1, 5000]), "tier": rng.choice(["instant", "fast", "safe"]), "downgrade": False}
            for _ in range(3)
        ]  # fmt: skip
        try:
            results = client.batch([Payment(**row) for row in rows]) if turn % 2 else [client.transfer(**rows[0])]
        except TollgateError as error:
            results = [error]
        for row, result in zip(rows, results):
            if isinstance(result, TollgateError):
                (doubted if result.may_have_happened else denied).add(row["key"])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(pay, range(300)))
    it.heal()
    moved = {event["key"] for event in it.history(rich) if event["debit"]}
    assert denied and moved & doubted, "the hard cases did not come up"
    assert not moved & denied, moved & denied


@alone("D76 D78", settings=PATIENT, needs_httpx=True)
def the_client_follows_a_lost_payment(it):
    payer, payee, third = it.wallet(1, 100), it.wallet(0), it.wallet(0)
    (client, _), heard = connect(it), []
    listen(client, heard, wallet=payee)
    leader = it.stall(1, via=(1, 2))
    gift = client.transfer(key="gift", payer=payer, payee=payee, amount=80, tier="instant")
    until(lambda: any(event.type == "pending" for event in heard), "the payee's stream showed it")
    for process in (*it.cluster.shards[1], *it.cluster.gateways):
        process.kill()
    for process in it.cluster.processes:
        if process is not leader:
            process.start()
    assert gift.status == "tentative" and client.settle(gift).status == "reverted"
    until(lambda: any(event.type == "withdrawn" and event.id == gift.id for event in heard), "it was withdrawn")
    it.heal()
    # This funding outlasts every wait of the gateway's.
    it.stall(1, via=(1, 2))
    funding = client.transfer(key="funding", payer=payer, payee=payee, amount=80, tier="instant")
    threading.Timer(7, it.resume).start()
    spent = client.transfer(key="spend", payer=payee, payee=third, amount=80, after=[funding.id])
    assert (client.settle(funding).status, spent.status) in (("completed", "completed"), ("reverted", "rejected"))


@alone("D77", needs_httpx=True)
def the_clients_batch_keeps_its_chains(it):
    source, sink, (client, network) = it.wallet(1, 1300), it.wallet(0), connect(it, 0.3)
    client.open_wallets(middles := range(10_000, 10_000 + 4 * 1300, 4))
    # Some rows share a request with their funding, and most do not.
    rows = [Payment(key=f"in{middle}", payer=source, payee=middle, amount=1, tier="fast") for middle in middles]
    rows += [
        Payment(key="out", payer=row.payee, payee=sink, amount=1, after=[f"{source}:{row.key}"]) for row in rows[::-1]
    ]
    it.lose_shard()
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(client.batch, rows)
        time.sleep(3)
        it.heal()
        assert all(result.status in ("debited", "completed") for result in batch.result())
    expect(it.ask("GET", f"/v1/wallets/{sink}"), final=1300)
    decided = set()
    for request, response in (each for each in network.seen if each[0].url.path.endswith("batch")):
        sent = {f"{row['from']}:{row['key']}": row for row in json.loads(request.content)["transfers"]}
        assert decided.isdisjoint(sent), "a decided row was sent again"
        spends = [row for row in sent.values() if row["from"] != source]
        assert all(id in decided or id in sent for row in spends for id in row["after"]), "a row went early"
        decided.update(
            result["id"] for result in (response.json()["results"] if response else []) if "code" not in result
        )


@alone("D78", needs_httpx=True)
def the_clients_events_miss_nothing(it):
    (client, _), heard, payee = connect(it, 0.3), [], it.wallet(0)
    payer, paid = it.wallet(1, 1000), []
    listen(client, heard, wallet=payee)
    for turn in range(6):
        for process in (*it.cluster.gateways[1:], it.cluster.shards[0][turn % 3]):
            process.kill()
        for is_down in (True, False):
            paid += [it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1))["id"] for _ in range(10)]
            if is_down:
                it.heal()
    until(lambda: any(event.id == paid[-1] and event.type == "credited" for event in heard), "the last was heard")
    assert [event.id for event in heard if event.type == "credited"] == paid


def listen(client, heard, **which):
    threading.Thread(target=lambda: [heard.append(event) for event in client.events(**which)], daemon=True).start()
    until(lambda: heard, "the stream began")


@alone("D93", needs_httpx=True)
def threads_tasks_and_forks_each_get_their_own_answers(it):
    """These use the client's own connections. Every other payment comes from an empty wallet."""
    rich, empty, payee, cluster = it.wallet(0, 10**9), it.wallet(1), it.wallet(2), it.cluster
    settings, amounts = {"token": cluster.token, "ca": cluster.ca, "deadline_s": 60}, range(1, 4001)
    (client := Client(cluster.urls, **settings)).wallet(rich)

    def order(amount):
        return {"key": new_key().upper(), "payer": (rich, empty)[amount % 2], "payee": payee, "amount": amount}

    def check(outcomes):
        expected = [(amount, ("completed", "rejected")[amount % 2]) for amount in amounts]
        assert [(outcome.amount, outcome.status) for outcome in outcomes] == expected

    def in_threads():
        with ThreadPoolExecutor(32) as pool:
            check(pool.map(lambda amount: client.transfer(**order(amount)), amounts))

    async def in_tasks():
        async with AsyncClient(cluster.urls, **settings) as tasks:
            check(await asyncio.gather(*(tasks.transfer(**order(amount)) for amount in amounts)))

    jobs = (in_threads, in_threads, lambda: asyncio.run(in_tasks()))
    children = [multiprocessing.get_context("fork").Process(target=job) for job in jobs]
    # The process that runs a probe is a pool's, and those may otherwise have no children.
    multiprocessing.current_process().daemon = False
    for child in children:
        child.start()
    for gateway in cluster.gateways[:3]:
        time.sleep(0.4)
        gateway.kill()
        gateway.start()
    for child in children:
        child.join()
    assert not any(child.exitcode for child in children), "a caller got a wrong answer, or none"
    expect(it.insist("GET", f"/v1/wallets/{payee}"), final=len(jobs) * sum(amounts[1::2]))


@alone("D94", needs_httpx=True)
def the_clients_calls_end_at_their_deadline(it):
    payer, payee, cluster = it.wallet(0, 100), it.wallet(1), it.cluster
    (client := Client(cluster.urls[0], token=cluster.token, ca=cluster.ca, deadline_s=1)).wallet(payer)
    cluster.gateways[0].pause()

    def time_to_fail(_):
        began = time.monotonic()
        try:
            client.transfer(key=new_key(), payer=payer, payee=payee, amount=1)
        except TollgateError as error:
            return time.monotonic() - began, error.may_have_happened

    with ThreadPoolExecutor(40) as pool:
        waits, doubts = zip(*pool.map(time_to_fail, range(40)))
    # The second is for a busy machine. One call found an open connection, and its request may yet be read.
    assert max(waits) < 2 and any(doubts), (waits, doubts)
