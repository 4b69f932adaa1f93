"""History beyond the disks: every kind of answer, before and after the replicas have forgotten."""

import json
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

import duckdb
import httpx
import pytest
from conftest import BINARY, PATIENCE_S, ROOT, Dev, dev_cluster
from released.cluster import wait_until
from test_store import s3  # noqa: F401

from tollgate import new_key

RETENTION = "--set=retention_hours=0.001"
SHAPE = ["--machines=3", "--replicas=3", "--shards=2", RETENTION]
BUYERS, SELLER, CLOSED, LATE = [10, 11, 12, 13], 21, 31, 42
WALLETS = [*BUYERS, SELLER, CLOSED, LATE]
FOLDERS = count()


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def name(event: Any) -> tuple[int, int]:
    return event["shard"], event["number"]


@dataclass
class Shop:
    """Makes every kind of event, and remembers what it was told of them."""

    dev: Dev
    told: dict[str, Any] = field(default_factory=dict)
    orders: list[str] = field(default_factory=list)
    http: httpx.Client = field(default_factory=lambda: httpx.Client(timeout=PATIENCE_S))

    def ask(self, path: str, body: Any = None, method: str | None = None) -> httpx.Response:
        method = method or ("GET" if body is None else "POST")
        return self.http.request(method, f"{self.dev.url}/v1/{path}", json=body)

    def get(self, path: str, body: Any = None, method: str | None = None) -> Any:
        """It sits out an election or a doubling."""
        deadline = time.monotonic() + PATIENCE_S
        while (answer := self.ask(path, body, method)).status_code in (429, 503):
            assert time.monotonic() < deadline, answer.text
            time.sleep(0.1)
        assert answer.status_code in (200, 201, 202, 204), (path, answer.text)
        return answer.json() if answer.content else None

    def pay(self, payer: int, path: str = "transfers", **fields: Any) -> Any:
        return self.get(path, {"key": new_key(), "from": payer} | fields)

    def refund(self, order: str, amount: int, **fields: Any) -> str | None:
        return self.pay(SELLER, refund_of=order, amount=amount, **fields).get("reason")

    def open(self) -> None:
        self.get("wallets", {"ids": [*BUYERS, SELLER, CLOSED]})
        self.get(f"wallets/{CLOSED}", method="DELETE")
        for wallet in [*BUYERS, SELLER]:
            self.get("issues", {"key": new_key(), "to": wallet, "amount": 10**6})
        # Its history begins in a chain that it shares with another wallet.
        for payer in [LATE, LATE + 2 * 1021, LATE]:
            self.pay(payer, to=SELLER, amount=1)
        self.get("wallets", {"id": LATE})

    def trade(self) -> None:
        """One period's events, and every answer about it while the replicas still have them."""
        began, ids = now_ms(), []
        for buyer in BUYERS:
            order = self.pay(buyer, to=SELLER, amount=100, reference="Order 1")["id"]
            assert self.refund(order, 10) is None
            self.orders.append(order)
            legs = [{"to": to, "amount": 5} for to in (SELLER, CLOSED, LATE)]
            holds = [self.pay(buyer, "holds", amount=50)["id"] for _ in range(2)]
            self.get(f"holds/{holds[0]}/void", method="POST")
            made = [
                self.pay(buyer, legs=legs),
                self.pay(buyer, to=CLOSED, amount=3),
                self.pay(buyer, to=SELLER, amount=10**9),
                self.pay(buyer, to=SELLER, amount=20, hold=holds[1]),
            ]
            ids += [f"holds/{it}" for it in holds]
            ids += [f"transfers/{it}" for it in [order, *holds, *(it["id"] for it in made)]]
        many = [{"key": new_key(), "from": 10, "to": SELLER, "amount": 1} for _ in range(900)]
        self.get("transfers/batch", {"transfers": many})
        time.sleep(0.01)
        ended = now_ms()
        self.get("checkpoints", method="POST")
        period = f"from_ms={began}&to_ms={ended}"
        for wallet in WALLETS:
            ids += [f"wallets/{wallet}?at_ms={at}" for at in (began, (began + ended) // 2)]
            ids += [f"wallets/{wallet}/history?{period}&order={it}" for it in ("oldest", "newest")]
            ids += [f"wallets/{wallet}/history?to_ms={ended}"]
        ids += [f"wallets/{SELLER}/history?{period}&reference=Order+1"]
        ids += [f"export --since={began} --until={ended}", f"statement {SELLER} --until={ended}"]
        self.told |= {it: self.answer(it) for it in ids}

    def answer(self, question: str) -> Any:
        if question.startswith("export"):
            folder = self.dev.dir / f"export-{next(FOLDERS)}"
            self.dev.run(BINARY, *question.split(), folder)
            return sorted((folder / "history.csv").read_text().splitlines())
        if question.startswith("statement"):
            return self.dev.run(BINARY, *question.split(), "--csv")
        if "/history" not in question:
            return self.get(question)
        pages = [self.get(f"{question}&limit=700")]
        while pages[-1]["next"]:
            pages.append(self.get(f"{question}&limit=700&cursor={pages[-1]['next']}"))
        if "reference=" in question:
            # The pages of a search end with its time.
            found = [event for page in pages for event in page["events"]]
            assert len({it["id"] for it in found}) == len(BUYERS)
            return found
        # A restored cluster has cursors of its own.
        return [page | {"next": bool(page["next"])} for page in pages]

    def stream(self, query: str = "") -> Iterator[Any]:
        url = f"{self.dev.url}/v1/events?cursor=start{query}"
        with self.http.stream("GET", url) as events:
            for line in events.iter_lines():
                if line.startswith("data:") and "number" in (event := json.loads(line[5:])):
                    yield event

    def await_forgetting(self) -> None:
        """A backup has only what the replicas keep, and exports the rest as brought forward."""

        def has_forgotten() -> bool:
            # A shard never forgets its last event.
            for wallet in BUYERS:
                self.pay(wallet, to=SELLER, amount=10**9, reference="tick")
            backup, folder = (self.dev.dir / f"kept-{next(FOLDERS)}" for _ in range(2))
            self.dev.run(BINARY, "backup", backup)
            self.dev.run(BINARY, "export", f"--from={backup}", folder)
            rows = (folder / "history.csv").read_text().splitlines()[1:]
            time.sleep(1)
            return all("brought_forward" in it or "tick" in it for it in rows)

        wait_until("the replicas have forgotten", has_forgotten)

    def compare(self) -> None:
        for question, answer in self.told.items():
            assert self.answer(question) == answer, question
        history = [e for page in self.answer(f"wallets/{SELLER}/history?") for e in page["events"]]
        expected = [name(it) for it in reversed(history)]
        streamed = (it for it in self.stream(f"&wallet={SELLER}") if it["type"] != "term")
        assert [name(it) for _, it in zip(expected, streamed, strict=False)] == expected
        missing = set(expected)
        for event in self.stream():
            missing.discard(name(event))
            if not missing:
                break
        whole = self.answer("export")
        assert not any("brought_forward" in it for it in whole)
        changes = [int(it.split(",")[1]) for it in whole if it.startswith(f"{SELLER},")]
        assert sum(changes) == self.get(f"wallets/{SELLER}")["final"]

    def refund_an_old_order(self) -> None:
        """It has had 10 of 100 back. The second refund finds the first before the store has it."""
        for order in [self.orders.pop(0), self.orders.pop(0)]:
            reasons = [self.refund(order, amount) for amount in (91, 50, 41)]
            assert reasons == ["exceeds_payment", None, "exceeds_payment"]
            self.dev.wait_until_whole()
            self.dev.fault("kill-leader", SELLER % len(self.get("status")["shards"]))
            assert self.refund(order, 41) == "exceeds_payment"
            with ThreadPoolExecutor() as pool:
                reasons = list(pool.map(self.refund, [order] * 6, [10] * 6))
            assert reasons.count(None) == 4
            self.dev.fault("heal", SELLER % len(self.get("status")["shards"]))
            never_paid = order[:-4] + "0000"
            assert self.refund(never_paid, 1) == "unknown_payment"
            assert self.ask(f"transfers/{never_paid}").status_code == 404
            payer, key = order.split(":")
            again = {"key": key, "from": int(payer), "to": SELLER, "amount": 100}
            assert self.ask("transfers", again).json()["code"] == "expired"

    def query_as_the_guide_says(self, store: Path) -> None:
        """All that has moved money must have been stored."""
        trial, found = run_the_guides_queries(store, self.get("cluster")["id"])
        for wallet, debits, credits, closing in trial:
            if wallet in WALLETS:
                assert credits - debits == closing == self.get(f"wallets/{wallet}")["final"]
        assert {row[0] for row in trial} >= set(WALLETS) - {CLOSED}
        paid = [row[3] for row in found if row[1] == SELLER and row[4] == 100]
        assert set(self.orders) <= set(paid) and len(paid) == len(set(paid))


def run_the_guides_queries(store, cluster):
    [queries] = re.findall(r"```sql\n(.*?)```", (ROOT / "docs/store.md").read_text(), re.S)
    queries = queries.replace("/mnt/ledger", str(store)).replace("CLUSTER", cluster)
    with duckdb.connect() as database:
        return [database.execute(it).fetchall() for it in queries.split(";")[:-1]][-2:]


@pytest.mark.parametrize("is_copied", [True, False])
def test_the_guide_counts_a_volume_once_although_a_retired_shard_names_its_old_place(
    tmp_path, is_copied
):
    """Bug 525."""
    volume, new = "a.k/shard-0-of-1/history/000000000000-0123456789abcdef", tmp_path / "new"
    columns = "wallet, change, balance, event, time, step, id, asset, reference"
    row = duckdb.sql(f"FROM (VALUES (1, 5, 5, 1, 0, '', '', '', '')) t({columns})")
    for place, shard in [(tmp_path / "old", "0-of-1"), (new, "0-of-2"), (new, "1-of-2")]:
        listing = new / f"a.k/shard-{shard}/history/files.csv"
        listing.parent.mkdir(parents=True)
        listing.write_text(f"folder,files\n{place}/{volume}/,1\n")
    for place in [new, tmp_path / "old"][: 1 + is_copied]:
        (place / volume).mkdir(parents=True)
        row.write_parquet(f"{place}/{volume}/entries-000000.parquet")
    assert run_the_guides_queries(new, "a")[0] == [(1, 0, 5, 5)]


@pytest.mark.parametrize("mended", [[0], [0, 1]])
def test_the_guide_counts_rows_once_although_halves_have_written_them_again(tmp_path, mended):
    """Bug 606."""
    columns = "wallet, change, balance, event, time, step, id, asset, reference"
    rows = "(2, 5, 5, 1, 0, '', '', '', ''), (3, 5, 5, 1, 0, '', '', '', ''), "
    rows += "(3, 5, 10, 2, 0, '', '', '', '')"
    table = duckdb.sql(f"FROM (VALUES {rows}) t({columns})")
    old = tmp_path / "a.k/shard-0-of-1/history/000000000000-a"
    new = [tmp_path / f"a.k/shard-{it}-of-2/history/000000000000-{it}" for it in range(2)]
    volumes = [(old, old, "true")]
    volumes += [(new[it], new[it] if it in mended else old, f"wallet % 2 = {it}") for it in (0, 1)]
    for own, listed, wallets in volumes:
        own.mkdir(parents=True)
        table.filter(wallets).write_parquet(f"{own}/entries-000000.parquet")
        (own.parent / "files.csv").write_text(f"folder,files\n{listed}/,1\n")
    assert run_the_guides_queries(tmp_path, "a")[0] == [(2, 0, 5, 5), (3, 0, 10, 10)]


def test_answers_stay_the_same_through_forgetting_a_doubling_and_a_restore(tmp_path):
    store, restored = tmp_path / "store", tmp_path / "restored"
    with dev_cluster(*SHAPE, f"--store=file://{store}") as dev:
        shop = Shop(dev)
        shop.open()
        for _ in range(2):
            shop.trade()
        shop.await_forgetting()
        shop.compare()
        shop.refund_an_old_order()
        shop.trade()
        dev.wait_until_whole()
        old_file = shutil.copy(dev.dir / "cluster.toml", tmp_path)
        dev.run(BINARY, "reshard")
        shop.trade()
        shop.await_forgetting()
        shop.compare()
        # Bug 515.
        whole = shop.answer(f"export --cluster={old_file}")
        assert not any("brought_forward" in it for it in whole)
        shop.query_as_the_guide_says(store)
        shop.refund_an_old_order()
        time.sleep(3)
    # Bug 508. Only a copy of the store is left, and the new cluster ships to a third.
    copy, store = f"file://{store.rename(tmp_path / 'copy')}", tmp_path / "new"
    Dev("", tmp_path).run(BINARY, "restore", copy, "--dev", *SHAPE[:2], f"--dir={restored}")
    with dev_cluster(RETENTION, f"--store=file://{store}", kept=restored) as dev:
        shop.dev = dev
        dev.run(BINARY, "recover", copy)
        dev.run(BINARY, "set", "--reset", "recovering")
        shop.compare()
        shop.refund_an_old_order()
        shop.await_forgetting()
        shop.query_as_the_guide_says(store)


def test_an_object_that_is_missing_or_damaged_is_named(tmp_path):
    store, folder = tmp_path / "store", tmp_path / "dev"
    with dev_cluster(*SHAPE, f"--store=file://{store}", kept=folder) as dev:
        shop = Shop(dev)
        shop.open()
        shop.trade()
        shop.await_forgetting()
    objects = {it: it.read_bytes() for it in store.glob("*/*/history/*/*")}
    order = shop.orders[0]
    refund = {"key": new_key(), "from": SELLER, "refund_of": order, "amount": 1}
    questions = [(f"transfers/{order}", None), (f"wallets/{SELLER}/history?order=oldest", None)]
    # The servers begin with nothing in memory, and keep no piece that is wrong.
    with dev_cluster(kept=folder) as shop.dev:
        shop.dev.wait_until_whole()
        for how, spoil in [
            ("missing", lambda path: path.unlink()),
            ("damaged", lambda path: path.write_bytes(objects[path][:4])),
            ("damaged", lambda path: path.write_bytes(objects[path][::-1])),
        ]:
            for path in objects:
                if path.suffix == ".parquet":
                    spoil(path)
            for question in questions:
                answer = shop.ask(*question)
                assert answer.status_code == 503
                assert re.search(rf"history/\S+parquet is {how}", answer.json()["detail"])
        assert "is damaged" in shop.ask("transfers", refund | {"key": new_key()}).json()["detail"]
        fetch = [BINARY, "store", "fetch", f"file://{store}", tmp_path / "fetched"]
        checked = subprocess.run(fetch, capture_output=True, text=True)
        assert checked.returncode == 1 and "parquet is damaged" in checked.stderr
        for path, content in objects.items():
            path.write_bytes(content)
        shop.dev.run(*fetch[:-1], tmp_path / "whole")
        shop.compare()
        assert shop.refund(order, 90) is None


def test_a_refund_that_waits_for_the_store_keeps_its_money(tmp_path):
    """Bug 533."""
    with dev_cluster(*SHAPE, f"--store=file://{tmp_path}/store") as dev:
        shop = Shop(dev)
        shop.open()
        order = shop.pay(10, to=SELLER, amount=100)["id"]
        shop.await_forgetting()
        everything = shop.get(f"wallets/{SELLER}")["final"]
        rows = [
            {"key": new_key(), "from": SELLER, "refund_of": order, "amount": 100},
            {"key": new_key(), "from": SELLER, "to": 11, "amount": everything},
        ]
        deadline = time.monotonic() + PATIENCE_S
        while rows:
            assert time.monotonic() < deadline, rows
            results = shop.get("transfers/batch", {"transfers": rows})["results"]
            rows = [row for row, it in zip(rows, results, strict=True) if "code" in it]
        assert shop.get(f"wallets/{SELLER}")["final"] == everything - 100


def test_a_store_that_hangs_delays_no_payment_and_nothing_is_forgotten_meanwhile(s3):  # noqa: F811
    with dev_cluster(*SHAPE, f"--store={s3.url}") as dev:
        shop = Shop(dev)
        shop.open()
        order = shop.pay(10, to=SELLER, amount=100)["id"]
        shop.await_forgetting()
        s3.process.send_signal(signal.SIGSTOP)
        refund = {"key": new_key(), "from": SELLER, "refund_of": order, "amount": 100}
        with ThreadPoolExecutor() as pool:
            old = [pool.submit(shop.ask, f"transfers/{order}")]
            old.append(pool.submit(shop.ask, "transfers", refund))
            time.sleep(0.3)
            recent = shop.pay(SELLER, to=10, amount=1)
            assert recent["status"] == "completed" and not any(it.done() for it in old)
            for answer in (it.result() for it in old):
                assert answer.status_code == 503 and "object store" in answer.json()["detail"]
        # Bug 509. This payee's events are all in the store.
        (dev.dir / "payroll.csv").write_text(f"to,amount\n{LATE},5\n")
        dev.run(BINARY, "transfer", "--csv=payroll.csv", f"--from={SELLER}", f"--key={new_key()}")
        for _ in range(8):
            shop.pay(SELLER, to=10, amount=1)
            time.sleep(1)
        assert shop.ask(f"transfers/{recent['id']}").json()["status"] == "completed"
        s3.process.send_signal(signal.SIGCONT)
        shop.await_forgetting()
        assert shop.get(f"transfers/{recent['id']}")["status"] == "completed"
        assert [shop.refund(order, 100), shop.refund(order, 1)] == [None, "exceeds_payment"]
        dev.run(BINARY, "store", "fetch", s3.url, "fetched")
        shop.compare()


def test_the_status_warns_if_only_the_history_cannot_be_written(tmp_path):
    with dev_cluster(*SHAPE, f"--store=file://{tmp_path}") as dev:
        shop = Shop(dev)
        shop.open()
        wait_until("the history has begun", lambda: any(tmp_path.glob("*/shard-0*/history/*.csv")))
        [folder] = tmp_path.glob("*/shard-0*/history")
        aside = folder.rename(tmp_path / "aside")
        folder.write_text("a file is in the way")
        order = shop.pay(10, to=SELLER, amount=100)["id"]

        def warns() -> bool:
            return any("writes to the store fail" in it for it in shop.get("status")["warnings"])

        wait_until("the status warns", warns)
        metrics = shop.http.get(f"{dev.url}/metrics").text
        assert re.search(r'tollgate_store_failing{[^}]*shard="0".* 1', metrics)
        # Bug 521. Only the seller's shard has let this key pass its horizon.
        key = new_key()
        shop.pay(SELLER, to=11, amount=1)
        late = {"key": key, "from": 11, "to": SELLER, "amount": 10**9}
        wait_until("it has", lambda: shop.ask("transfers", late).status_code == 410)
        time.sleep(0.5)
        assert shop.refund(f"10:{key}", 1) == "unknown_payment"
        assert shop.pay(10, key=key, to=SELLER, amount=5)["status"] == "completed"
        assert shop.refund(f"10:{key}", 1) is None
        folder.unlink()
        aside.rename(folder)
        wait_until("the warning has gone", lambda: not warns())
        shop.await_forgetting()
        assert shop.get(f"transfers/{order}")["status"] == "completed"


def test_a_new_store_is_not_blamed_for_the_last_ones_failure(tmp_path):
    with dev_cluster(*SHAPE, f"--store=file://{tmp_path}/old") as dev:
        shop = Shop(dev)
        shop.open()
        shutil.move(tmp_path / "old", tmp_path / "away")
        # The pause between two tries has then grown to 16 s.
        for _ in range(18):
            shop.pay(10, to=SELLER, amount=1)
            time.sleep(1)
        dev.run(BINARY, "store", "attach", f"file://{tmp_path}/new")


@pytest.mark.parametrize("is_lost", [True, False])
def test_history_goes_to_a_new_store_before_it_is_forgotten(tmp_path, is_lost):
    """Bug 542."""
    old, new, folder = tmp_path / "old", tmp_path / "new", tmp_path / "dev"
    with dev_cluster(*SHAPE, f"--store=file://{old}", kept=folder) as dev:
        shop = Shop(dev)
        shop.open()
        shop.await_forgetting()
    with dev_cluster("--set=retention_hours=0.004", kept=folder) as shop.dev:
        order = shop.pay(10, to=SELLER, amount=100, reference="Order 7")["id"]

        def is_stored() -> bool:
            return any(b"Order 7" in it.read_bytes() for it in old.rglob("entries-*.parquet"))

        wait_until("the old store has it", is_stored)
        if is_lost:
            old.rename(tmp_path / "lost")
        shop.dev.run(BINARY, "store", "attach", f"file://{new}")
        shop.await_forgetting()
    shutil.rmtree(old, ignore_errors=True)
    with dev_cluster(kept=folder) as shop.dev:
        assert shop.get(f"transfers/{order}")["status"] == "completed"
        assert [shop.refund(order, it) for it in (101, 100)] == ["exceeds_payment", None]


def test_a_store_that_is_attached_late_serves_all_that_was_not_forgotten_before(tmp_path):
    with dev_cluster(*SHAPE) as dev:
        shop, began = Shop(dev), now_ms()
        shop.open()
        lost = shop.pay(10, to=SELLER, amount=100)["id"]
        shop.await_forgetting()
        dev.run(BINARY, "store", "attach", f"file://{tmp_path}")
        shop.trade()
        shop.await_forgetting()
        for question, answer in shop.told.items():
            assert shop.answer(question) == answer, question
        assert shop.refund(lost, 1) == "payment_expired"
        assert [shop.refund(shop.orders[0], it) for it in (91, 90)] == ["exceeds_payment", None]
        for path in [f"transfers/{lost}", f"wallets/{SELLER}?at_ms={began}"]:
            assert shop.ask(path).json()["code"] == "expired"
        rows = [it.split(",") for it in shop.answer("export") if it.startswith(f"{SELLER},")]
        assert "brought_forward" in [row[2] for row in rows]
        assert sum(int(row[1]) for row in rows) == shop.get(f"wallets/{SELLER}")["final"]


def test_keys_from_before_the_retention_are_looked_up_and_refunded(tmp_path):
    with dev_cluster(*SHAPE[:3], f"--store=file://{tmp_path}/store", kept=tmp_path / "dev") as dev:
        shop = Shop(dev)
        shop.open()
        order = shop.pay(10, key="undated", to=SELLER, amount=100)
        assert shop.refund(order["id"], 30) is None
    with dev_cluster(RETENTION, kept=tmp_path / "dev") as shop.dev:
        assert shop.refund(order["id"], 30) is None
        shop.await_forgetting()
        assert shop.get("transfers/10:undated")["amount"] == 100
        assert shop.ask("transfers/10:unused").status_code == 404
        assert [shop.refund(order["id"], it) for it in (41, 40)] == ["exceeds_payment", None]
