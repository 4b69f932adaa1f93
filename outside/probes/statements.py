"""Statements from history that a replica did not apply itself: one that it copied, or that a chain of backups held."""

import json
import random
import shutil
import time
from pathlib import Path

from .caller import SHARDS, STEADY, Caller, alone, events, expect, new_key, until
from .holds import decide, hold_request
from .traffic import Traffic

FUNDS, ROWS, BATCHES, PRICE = 10**9, 1_000, 6, 100


def lines(it, *words):
    done = it.cluster.operate(*map(str, words), "--json")
    assert not done.returncode, done
    return [json.loads(line) for line in done.stdout.splitlines()]


class Shop:
    """Euros move among a few wallets, most of them on shard 0, in periods whose balances are known here."""

    def __init__(self, it):
        self.it, self.bounds, self.closings, self.orders = it, [int(time.time() * 1000)], [], []
        self.wallets = [next(it.serial) * SHARDS + shard for shard in (0, 0, 0, 1)]
        self.balances = dict.fromkeys(self.wallets, FUNDS)
        it.ask("POST", "/v1/wallets", {"ids": self.wallets, "asset": "EUR"})
        for wallet in self.wallets:
            it.ask("POST", "/v1/issues", {"key": new_key(), "to": wallet, "amount": FUNDS, "asset": "EUR"})

    def pay(self, rows):
        for row, result in zip(rows, decide(self.it, "POST", "/v1/transfers/batch", rows)["results"], strict=True):
            expect(decide(self.it, "POST", "/v1/transfers", row) if "code" in result else result, status="completed")
            self.balances[row["from"]] -= row["amount"]
            self.balances[row["to"]] += row["amount"]

    def refund(self, order, amount):
        return self.it.payment(order["to"], order["from"], amount) | {"refund_of": f"{order['from']}:{order['key']}"}

    def trade_for_a_period(self):
        """It leaves a hold half captured, and that capture half refunded."""
        it, (buyer, *_, seller) = self.it, self.wallets
        hold = decide(it, "POST", "/v1/holds", hold_request(buyer, 2 * PRICE))
        self.orders.append(order := it.payment(buyer, seller, PRICE) | {"hold": hold["id"], "keep": True})
        self.pay([order, self.refund(order, PRICE // 2)])
        for _ in range(BATCHES):
            self.pay([it.payment(*random.sample(self.wallets, 2), random.randint(1, 99)) for _ in range(ROWS)])
        time.sleep(0.2)
        self.bounds.append(int(time.time() * 1000))
        self.closings.append(dict(self.balances))
        expect(decide(it, "POST", "/v1/checkpoints"), balanced=True)

    def statements(self):
        """The oldest come first, so that no earlier read has left markers for them."""
        found = []
        for since, end, closings in zip(self.bounds, self.bounds[1:], self.closings, strict=False):
            for wallet, balance in closings.items():
                found.append(statement := lines(self.it, "statement", wallet, "--since", since, "--until", end))
                expect(statement[-1], type="closing", balance=balance, asset="EUR", complete=True)
                expect(decide(self.it, "GET", f"/v1/wallets/{wallet}?at_ms={end - 1}"), final=balance)
                running = statement[0]["balance"]
                for event in statement[1:-1]:
                    running += event["amount"] * (1 if event["credit"] == wallet else -1)
                    expect(event, balance_after=running)
        return found

    def finish_orders(self):
        for order in self.orders:
            expect(
                decide(self.it, "POST", "/v1/transfers", self.refund(order, PRICE // 2 + 1)), reason="exceeds_payment"
            )
            self.pay([self.refund(order, PRICE // 2), order | {"key": new_key()}])
            expect(decide(self.it, "GET", f"/v1/holds/{order['hold']}"), status="captured", captured=2 * PRICE)


def assert_same(statements, earlier):
    for statement, original in zip(statements, earlier, strict=False):
        for line, original_line in zip(statement, original, strict=True):
            assert line == original_line, (line, original_line)


@alone("D110 D113", settings=["snapshot_bytes=131072"])
def statements_stay_the_same_once_every_replica_has_been_wiped(it):
    shop = Shop(it)
    for _ in range(2):
        shop.trade_for_a_period()
    before = shop.statements()
    for server in it.cluster.shards[0]:
        # A restart drops the log that is behind the snapshots, so the empty replica must copy the history.
        it.cluster.stop()
        shutil.rmtree(server.folder)
        it.heal()
        assert "installed a peer's snapshot" in server.log.read_text(), "it was filled from the log"
    shop.finish_orders()
    shop.trade_for_a_period()
    assert_same(shop.statements(), before)


@alone("D110 D112 D113 D114 D122 D123", settings=["snapshot_bytes=131072"])
def a_chain_of_backups_restores_statements_holds_and_refunds(it):
    shop, folder = Shop(it), it.cluster.folder
    with Traffic(it) as traffic:
        for day in range(3):
            shop.trade_for_a_period()
            lines(it, "backup", folder / f"taken/{day}", *(["--base", folder / f"taken/{day - 1}"] if day else []))
    traffic.check()
    before, period = shop.statements(), ["--since", shop.bounds[1], "--until", shop.bounds[3]]
    lines(it, "export", folder / "live", *period)
    lines(it, "backup", folder / "taken/3", "--base", folder / "taken/2")
    chain = (folder / "taken").rename(folder / "moved")

    (chain / "1").rename(folder / "aside")
    refusal = it.cluster.operate("backup", chain / "3", "--verify")
    assert refusal.returncode and "/1" in refusal.stderr, refusal
    (folder / "aside").rename(chain / "1")
    lines(it, "export", folder / "saved", "--from", chain / "3", *period)

    it.cluster.power_off()
    it.cluster.restore(chain / "3")
    it.heal()
    it.cluster.end_recovery()
    # The new cluster has a root token of its own, and knows the old one only by its ID.
    before = [[line | {"by": line["by_id"]} if "by" in line else line for line in statement] for statement in before]
    assert it.run("backup", folder / "foreign", "--base", chain / "3"), "another cluster's backup was taken for a base"
    assert_same(shop.statements(), before)
    lines(it, "export", folder / "restored", *period)
    assert len({(folder / name / "history.csv").read_bytes() for name in ("live", "saved", "restored")}) == 1
    traffic.check()
    shop.finish_orders()
    shop.trade_for_a_period()
    assert_same(shop.statements(), before)


def pay_units(it, payer, payee, count):
    """Returns a time after those payments, and before any that follows."""
    for result in it.insist("POST", "/v1/transfers/batch", [it.payment(payer, payee, 1) for _ in range(count)])[
        "results"
    ]:
        expect(result, status="completed")
    time.sleep(0.02)
    after_ms = int(time.time() * 1000)
    time.sleep(0.02)
    return after_ms


@alone("D111", retention_s=5, settings=["snapshot_bytes=131072", *STEADY], is_slow=True)
def balances_stay_right_while_their_history_is_forgotten(it):
    payer, payee = it.wallet(0, FUNDS), it.wallet(0)
    times, path = [], f"/v1/wallets/{payee}"

    def count_forgotten():
        answers = [it.insist("GET", f"{path}?at_ms={at_ms}") for at_ms in times]
        for count, (at_ms, answer) in enumerate(zip(times, answers, strict=True), 1):
            page = it.insist("GET", f"{path}/history?order=oldest&limit=1&from_ms={at_ms}")
            for found, field in ((answer, "final"), (page, "opening_balance")):
                if "code" in found:
                    expect(found, code="expired", status=410)
                    assert time.time() - at_ms / 1000 >= 5, "it was forgotten early"
                else:
                    expect(found, **{field: count * ROWS})
        return sum("code" in answer for answer in answers)

    def is_much_forgotten():
        times.append(pay_units(it, payer, payee, ROWS))
        return count_forgotten() >= 3

    def check_statement():
        opening, *kept, closing = lines(it, "statement", payee)
        assert opening["balance"] >= 3 * ROWS and closing["balance"] == len(times) * ROWS, (opening, closing)
        assert [event["balance_after"] - 1 for event in kept] == list(range(opening["balance"], closing["balance"]))
        assert count_forgotten() >= 3

    until(is_much_forgotten, "the first payments were forgotten", 120)
    for server in it.cluster.shards[0]:
        it.cluster.stop()
        shutil.rmtree(server.folder)
        it.heal()
        count_forgotten()
    check_statement()


@alone("D111", settings=[*STEADY, "strain_limit_percent=0"], is_slow=True)
def a_page_costs_no_more_in_a_long_history(it):
    payer, payee = it.wallet(0, FUNDS), it.wallet(0)
    it.wait_for_first_seats()
    times = [pay_units(it, payer, payee, 5 * ROWS) for _ in range(100)]
    # Nothing of that history is then in the leader's memory.
    it.cluster.stop()
    it.heal()
    it.wait_for_first_seats()
    counters = Path(f"/proc/{it.cluster.shards[0][0].child.pid}/io")
    for n in (0, 30, 60):
        before = int(counters.read_text().split()[1])
        page = it.insist("GET", f"/v1/wallets/{payee}/history?order=oldest&limit=10&from_ms={times[n]}")
        read = int(counters.read_text().split()[1]) - before
        expect(page, opening_balance=(n + 1) * 5 * ROWS, closing_balance=(n + 1) * 5 * ROWS + 10)
        assert 0 < read < 2_000_000, f"a page read {read} bytes, of a history of about 35 MB"


@alone("D134 D145", is_apart=True)
def histories_and_streams_say_what_they_cover(it: Caller) -> None:
    payer, payee = it.wallet(0, 100), it.wallet(0)
    paid = [it.pay(payer, payee, 1, reference=reference)["id"] for reference in ("a", "ab", "a")]
    found = it.ask("GET", f"/v1/wallets/{payer}/history?reference=a&order=oldest")["events"]
    assert [event["id"] for event in found] == paid[::2], found
    for moment in (1_799_000_000, 1_799_000_000 * 10**6):
        expect(it.ask("GET", f"/v1/wallets/{payer}?at_ms={moment}"), status=422)
    assert it.send("GET", "/v1/status", headers={"X-Request-Id": "mine"}).headers["X-Request-Id"] == "mine"
    expect(next(events(it.send("GET", f"/v1/events?wallet={payer}"))), filtered=True)
    expect(next(events(it.send("GET", "/v1/events"))), filtered=None)
    it.lose_shard()
    assert it.send("GET", "/v1/events").status == 503
    empty = it.send("GET", "/v1/events", headers={"Accept": "text/event-stream"})
    assert empty.status == 200 and not list(events(empty))
