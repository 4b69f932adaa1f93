"""Old history and continuous backup, while both the cluster and its store fail and the shards double."""

import contextlib
import csv
import http.client
import itertools
import random
import re
import shutil
import socket
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from testbed.store import DAMAGES, ENVIRONMENT, OUTAGES, Store

from .caller import Caller, alone, events, expect, new_key, until
from .holds import decide
from .stores_rules import KEPT_RULES, LAG_S, RESTORED_RULES
from .troubles import double_while_machines_die, kill_everything, strand_leader, wipe_leader

WALLETS, FUNDS = range(1, 9), 10**9
RETENTION_S = 4
PAYMENTS_PER_STEP, READS_PER_STEP, LOOKUPS_PER_PERIOD = 20, 6, 12
PRICE = 1_000
ROWS = "F40 D138 D139 D140"
SETUP = {"shards": 2, "environment": ENVIRONMENT, "settings": ["strain_limit_percent=0", "snapshot_bytes=131072"]}


def now_ms() -> int:
    return int(time.time() * 1000)


def plain(answer: dict) -> dict:
    """Without the name of its token, which a restored cluster has forgotten."""
    return {name: value for name, value in answer.items() if name != "by"}


class Archive:
    """Pays, refunds old payments, and asks the same questions about the past again and again."""

    def __init__(self, it: Caller) -> None:
        self.it, self.store, self.key = it, Store(), f"--store-key={it.cluster.folder}/store.key"
        self.payments, self.reads, self.questions, self.sales, self.period_began_ms = [], [], [], [], now_ms()
        self.is_over, self.callers = threading.Event(), []
        assert (done := it.cluster.operate("store", "attach", self.store.url, self.key)).returncode == 0, done
        it.insist("POST", "/v1/wallets", {"ids": list(WALLETS)})
        for wallet in WALLETS:
            self.send("/v1/issues", lambda: {"key": new_key(), "to": wallet, "amount": FUNDS}, until_decided=True)

    def send(self, path: str, make: Callable[[], dict], until_decided: bool = False) -> dict:
        """A key can expire before it gets through. A lookup at the end tells whether it was paid."""
        request = make()
        payment = {"id": f"{request.get('from') or request['to']}:{request['key']}", "request": request}
        self.payments.append(payment := payment | {"sent_ms": now_ms()})
        while "answer" not in payment and not self.is_over.is_set():
            answer = self.try_once("POST", path, request)
            if answer.get("status") in (429, 503, None):
                time.sleep(0.1)
            else:
                payment |= {"answer": answer, "answered_ms": now_ms()}
        is_expired = payment.get("answer", {}).get("code") == "expired"
        return self.send(path, make, True) if until_decided and is_expired else payment

    def try_once(self, method: str, path: str, body: dict | None = None) -> dict:
        try:
            return self.it.ask(method, path, body, via=random.randrange(len(self.it.cluster.gateways)))
        except (OSError, http.client.HTTPException):
            return {}

    def order(self, amount: int, tier: str) -> dict:
        reference = {"reference": f"order {random.randrange(5)}"}
        return self.it.payment(*random.sample(WALLETS, 2), amount, tier) | reference

    def pay(self) -> None:
        self.send("/v1/transfers", lambda: self.order(random.randint(1, 99), random.choice(["fast", "safe"])))

    def refund(self, sale: dict) -> None:
        back = self.it.payment(sale["request"]["to"], sale["request"]["from"], random.randint(1, PRICE // 2))
        self.send("/v1/transfers", lambda: back | {"refund_of": sale["id"]})

    def refund_old_sale(self) -> None:
        """Only this caller refunds a sale that is listed, so the record has each sale's refunds in order."""
        if old := [sale for sale in self.sales if sale["sent_ms"] < now_ms() - 2000 * RETENTION_S]:
            self.refund(random.choice(old))
        time.sleep(0.1)

    def read(self, path: str, ask: Callable[[str], dict]) -> dict:
        """All its pages as one, or the first error."""
        whole = page = ask(path)
        while page.get("next"):
            if "events" not in (page := ask(f"{path}&cursor={page['next']}")):
                return page
            last = "closing_balance" if "oldest" in path else "opening_balance"
            whole |= {"events": whole["events"] + page["events"], last: page[last], "next": page["next"]}
        return whole | {"events": list(map(plain, whole["events"]))} if "events" in whole else plain(whole)

    def read_surely(self, path: str) -> dict:
        return self.read(path, lambda path: decide(self.it, "GET", path))

    def ask_again(self) -> None:
        if self.questions:
            path, fault = random.choice(self.questions), self.store.fault
            if answer := self.read(path, lambda path: self.try_once("GET", path)):
                self.reads.append({"path": path, "answer": answer, "fault": fault})

    def ask_all(self, paths: list[str]) -> None:
        with ThreadPoolExecutor(4) as pool:
            answers = pool.map(self.read_surely, paths)
            self.reads += [{"path": path, "answer": answer, "is_sure": True} for path, answer in zip(paths, answers)]

    def end_period(self) -> None:
        """Its questions are first asked now, while the replicas still have most of the answers."""
        for _ in range(3):
            self.refund(sale := self.send("/v1/transfers", lambda: self.order(PRICE, "safe"), until_decided=True))
            self.sales.append(sale)
        began, self.period_began_ms = self.period_began_ms, (ended := now_ms())
        time.sleep(0.002)
        expect(decide(self.it, "POST", "/v1/checkpoints"), balanced=True)
        paid = [each["id"] for each in self.payments if each["sent_ms"] >= began and is_completed(each)]
        paths = [f"/v1/transfers/{id}?wait=safe" for id in random.sample(paid, min(len(paid), LOOKUPS_PER_PERIOD))]
        for wallet in WALLETS:
            way = random.choice(["order=oldest", "order=newest", "order=oldest&reference=order+1"])
            paths.append(f"/v1/wallets/{wallet}/history?{way}&limit=25&from_ms={began}&to_ms={ended}")
            paths.append(f"/v1/wallets/{wallet}?at_ms={random.randrange(began, ended)}")
        self.ask_all(paths)
        self.questions += paths

    @contextlib.contextmanager
    def in_use(self) -> Iterator[None]:
        def repeat(work: Callable[[], None]) -> None:
            while not self.is_over.wait(0.02):
                work()

        with ThreadPoolExecutor(8) as pool:
            self.callers = [
                pool.submit(repeat, work) for work in [self.pay, self.ask_again] * 3 + [self.refund_old_sale]
            ]
            try:
                yield
            finally:
                self.store.fault = None
                self.is_over.set()
        for caller in self.callers:
            caller.result()
        self.is_over.clear()

    def wait_until(self, is_true: Callable[[], bool], what: str) -> None:
        until(lambda: is_true() or any(caller.done() and caller.result() for caller in self.callers), what)

    def go_on(self) -> None:
        """Whatever ails the store, payments must complete."""
        first = len(self.payments)
        self.wait_until(lambda: sum(map(is_completed, self.payments[first:])) >= PAYMENTS_PER_STEP, "payments went on")

    def suffer(self, fault: str | None, trouble: Callable[[Caller], None]) -> None:
        salt, first = random.randrange(2), len(self.reads)
        self.store.is_struck = lambda name: "/history/" in name and zlib.crc32(name.encode()) % 2 == salt
        self.store.fault = fault
        self.go_on()
        trouble(self.it)
        self.go_on()
        self.wait_until(lambda: not self.questions or len(self.reads) >= first + READS_PER_STEP, "reads were answered")
        self.store.fault = None
        self.end_period()

    def wait_for_store(self) -> int:
        """Returns a time at which it was current."""
        asked_ms = []
        self.wait_until(lambda: asked_ms.append(now_ms()) or not self.it.run("store", "status"), "the store caught up")
        return asked_ms[-1]

    def export(self, *source: object) -> list[dict]:
        shutil.rmtree(folder := self.it.cluster.folder / "export", ignore_errors=True)
        assert (
            done := self.it.cluster.operate("export", folder, *map(str, source or ["--since=2020-01-01"]))
        ).returncode == 0, done
        return list(csv.DictReader((folder / "history.csv").open()))

    def fetch(self, *options: str) -> dict:
        shutil.rmtree(folder := self.it.cluster.folder / "fetched", ignore_errors=True)
        done = self.it.cluster.operate("store", "fetch", self.store.url, folder, self.key, *options)
        return {"error": done.stderr} if done.returncode else {"rows": self.export("--from", folder)}

    def books(self, wallet: int) -> dict:
        history = self.read_surely(f"/v1/wallets/{wallet}/history?order=oldest&limit=1000")["events"]
        stream = events(self.it.send("GET", f"/v1/events?wallet={wallet}&cursor=start"))
        heard = (plain(event) for event in stream if event["type"] not in ("term", "cursor", "stalled"))
        state = decide(self.it, "GET", f"/v1/wallets/{wallet}")
        return {"history": history, "stream": list(itertools.islice(heard, len(history))), "final": state["final"]}

    def record(self) -> dict:
        self.ask_all(self.questions)
        with ThreadPoolExecutor(8) as pool:
            paths = [f"/v1/transfers/{each['id']}?wait=safe&timeout_ms=15000" for each in self.payments]
            payments = [
                each | {"outcome": outcome} for each, outcome in zip(self.payments, pool.map(self.read_surely, paths))
            ]
        expect(decide(self.it, "POST", "/v1/checkpoints"), balanced=True)
        books = {wallet: self.books(wallet) for wallet in WALLETS}
        return {"payments": payments, "reads": self.reads, "books": books, "export": self.export()}


def is_completed(payment: dict) -> bool:
    return payment.get("answer", {}).get("status") == "completed"


def ports_in_use(it: Caller) -> contextlib.ExitStack:
    """A short retention takes a dev cluster, which looks for free ports on 127.0.0.1. Ours listens elsewhere."""
    sockets, shards = contextlib.ExitStack(), decide(it, "GET", "/v1/cluster")["shards"]
    for port in {seat["port"] for shard in shards for seat in shard["seats"]}:
        with contextlib.suppress(OSError):
            sockets.enter_context(socket.create_server(("127.0.0.1", port)))
    return sockets


def suffer(archive: Archive, faults: list[str], shard_counts: list[int]) -> None:
    """The faults come in equal parts before, between and after the doublings."""
    archive.suffer(None, Caller.heal)
    share = len(faults) // (len(shard_counts) + 1)
    for part, count in enumerate([*shard_counts, None]):
        for fault in faults[part * share : (part + 1) * share]:
            archive.suffer(fault, random.choice([Caller.heal, strand_leader, wipe_leader, kill_everything]))
        if count:
            with ports_in_use(archive.it):
                archive.suffer(random.choice([None, *OUTAGES]), lambda it: double_while_machines_die(it, count))
    archive.wait_until(
        lambda: any(each.get("answer", {}).get("reason") for each in archive.payments), "a refund failed"
    )


def keep_history(archive: Archive, faults: list[str], shard_counts: list[int]) -> None:
    with archive.in_use():
        suffer(archive, faults, shard_counts)
        # Such a refusal shows that the replicas have forgotten something.
        while not any("/history/" in read["answer"].get("detail", "") for read in archive.reads):
            assert len(archive.sales) < 200, "no read has needed the store"
            archive.wait_for_store()
            archive.suffer("missing", kill_everything)
    KEPT_RULES.judge(archive.record(), archive.it.cluster.folder)


def fetch_with_damage(archive: Archive) -> Iterator[dict]:
    """Strikes books and events that a fetch may need, and the oldest history, which it must read."""
    store = archive.store
    books, chain = ([name for name in store.objects if kind in name] for kind in ("/books/", "/events/"))
    names = [books[-1], chain[0], chain[-1]]
    if listings := [content for name, content in store.objects.items() if name.endswith("files.csv")]:
        folder = re.search(r"\d{12}-\w{16}", listings[0].decode())[0]
        names += [name for name in store.objects if f"/history/{folder}/" in name]
    for name, fault in itertools.product(names, DAMAGES):
        store.fault, store.is_struck = fault, name.__eq__
        yield {"object": name, "fault": fault} | archive.fetch()
    store.fault = None


def lose_every_disk(archive: Archive) -> None:
    it = archive.it
    with archive.in_use():
        archive.wait_for_store()
        archive.go_on()
        moment_ms = now_ms()
        time.sleep(LAG_S)
        archive.go_on()
        current_ms = archive.wait_for_store()
        it.cluster.stop()
    found = {"current_ms": current_ms, "whole": archive.fetch(), "damaged": list(fetch_with_damage(archive))}
    found["earlier"] = {"at_ms": moment_ms} | archive.fetch(f"--at={moment_ms}")
    it.cluster.restore(archive.store.url, archive.key)
    it.heal()
    # It may leave out payments of the last seconds. The rules say which may be missing.
    if (done := it.cluster.operate("recover", archive.store.url, archive.key)).returncode == 3:
        done = it.cluster.operate("recover", archive.store.url, archive.key, "--past-gaps")
    assert done.returncode in (0, 3), done
    it.cluster.end_recovery()
    RESTORED_RULES.judge(archive.record() | found, it.cluster.folder)


def shuffled(faults: list[str], rounds: int = 1) -> list[str]:
    return [fault for _ in range(rounds) for fault in random.sample(faults, len(faults))]


@alone(f"{ROWS} D141", retention_s=RETENTION_S, **SETUP)
def old_answers_outlast_faults_of_the_store_and_the_loss_of_every_disk(it: Caller) -> None:
    keep_history(archive := Archive(it), shuffled(OUTAGES + DAMAGES), [4] if it.cluster.shared else [])
    lose_every_disk(archive)


@alone(f"{ROWS} D136 D141", retention_s=RETENTION_S, is_shared=True, is_slow=True, **SETUP)
def old_answers_outlast_each_fault_before_and_after_two_doublings(it: Caller) -> None:
    keep_history(archive := Archive(it), shuffled(OUTAGES + DAMAGES, 3), [4, 8])
    lose_every_disk(archive)


@alone(ROWS, is_slow=True, **SETUP)
def a_store_that_has_failed_restores_a_cluster_without_a_retention(it: Caller) -> None:
    with (archive := Archive(it)).in_use():
        suffer(archive, shuffled(OUTAGES, 2), [4] if it.cluster.shared else [])
    lose_every_disk(archive)


@alone("D139 D140 D143", shards=2)
def payments_outlast_their_store_and_a_recovery_rejects_nothing(it: Caller) -> None:
    store, key = it.cluster.folder / "store", f"--store-key={it.cluster.folder}/store.key"
    payer, payee, url = it.wallet(0, 100), it.wallet(1), f"file://{store}"
    assert it.run("store", "attach", url, key) == 0
    away = store.rename(store.with_name("away"))
    until(lambda: it.run("store", "status") == 3 and it.status()["warnings"], "the status warned")
    expect(paid := it.pay(payer, payee, 7), status="completed")
    away.rename(store)
    until(lambda: it.run("store", "status") == 0, "the store had caught up")
    time.sleep(LAG_S)
    assert it.run("store", "fetch", url, store.with_name("keyless")), "it was read without its key"
    it.cluster.stop()
    it.cluster.restore(url, key)
    it.heal()
    overdraft = it.payment(payer, payee, 500)
    expect(it.insist("POST", "/v1/transfers", overdraft), code="recovering")
    assert it.run("recover", url, key) == it.run("recover", url, key) == 0
    it.cluster.end_recovery()
    expect(it.insist("GET", f"/v1/transfers/{paid['id']}?wait=safe"), status="completed")
    expect(it.insist("POST", "/v1/transfers", overdraft | {"amount": 93}), status="completed")
