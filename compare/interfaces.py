#!/usr/bin/env python3
"""Times every feature through every interface, small and large, and checks each answer.

Each interface gets a new cluster with TLS, new keys, and payers that are drawn by Zipf's law. Its
player reads one step on each line, such as {"op": "wallet", "calls": [{"id": 7}], "lanes": 1},
makes `lanes` calls at a time, and prints the seconds in all and each call's seconds and answer. A
lone call is shown as its median in ms, and other work as thousands of items a second. First run:

    cargo build --release --bin tollgate --example player
    pip install ./clients/python
    (cd clients/typescript && npm ci && npx tsc)
"""

import argparse
import itertools
import json
import random
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from harness import HERE, Result, Tollgate, arguments, show, words

from tollgate import new_key

SHARDS, PAYERS, FUNDS, LANES, PAGE = 4, 500, 10**9, 16, 20
FAMILIES = 3_840
DEV_WALLETS = dict.fromkeys(range(1_000_000_001, 1_000_000_005), 10_000)
STATUSES = {"instant": ("tentative", "debited", "completed"), "fast": ("debited", "completed")}
# A call's arguments, and some fields of each object in its answer. A tuple gives alternatives.
Call = tuple[Result, list[Result]]


def players(args: argparse.Namespace) -> dict[str, list[object]]:
    python = [sys.executable, HERE / "player.py"]
    return {
        "Rust": [args.player, "native"],
        "HTTP": [args.player, "http"],
        "CLI": [*python, args.tollgate],
        "Python": [*python, "threads"],
        "asyncio": [*python, "tasks"],
        "TypeScript": ["node", HERE.parent / "clients/typescript/build/test/player.js"],
    }


class Books:
    """Makes up calls, and keeps what the ledger must hold after them."""

    def __init__(self, wallets: int) -> None:
        self.wallets = range(1, wallets + 1)
        self.final: Counter[int] = Counter(DEV_WALLETS)
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, PAYERS + 1)))

    def payer(self) -> int:
        return random.choices(self.wallets[:PAYERS], cum_weights=self.weights)[0]

    def leg(self) -> Result:
        return {"to": random.choice(self.wallets[PAYERS:]), "amount": random.randint(1, 99)}

    def move(self, fields: Result) -> Call:
        body = {"key": new_key(), **fields}
        legs = body.get("legs", [body])
        for leg in legs:
            self.final[body.get("from", 0)] -= leg["amount"]
            self.final[leg.get("to", 0)] += leg["amount"]
        id, amount = (
            f"{body.get('from') or body['to']}:{body['key']}",
            sum(it["amount"] for it in legs),
        )
        status = STATUSES.get(body.get("tier", ""), "completed")
        return body, [{"id": id, "amount": amount, "status": status}]

    def pay(self, **fields: object) -> Call:
        return self.move(
            {"from": self.payer(), **({} if "legs" in fields else self.leg()), **fields}
        )

    def authorize(self, payer: int, amount: int) -> Call:
        body = {"key": new_key(), "from": payer, "amount": amount}
        return body, [{"id": f"{payer}:{body['key']}", "status": "active", "remaining": amount}]

    def balances(self, ids: Iterable[int], **fields: object) -> list[Result]:
        return [{"id": id, "final": self.final[id], **fields} for id in ids]


def batch(calls: Iterable[Call]) -> Call:
    bodies, answers = zip(*calls, strict=True)
    return {"transfers": bodies}, [answer for (answer,) in answers]


def id_of(call: Call) -> str:
    return str(call[1][0]["id"])


class Run:
    """One interface's turn."""

    def __init__(self, args: argparse.Namespace, player: subprocess.Popen[str]) -> None:
        self.args, self.player, self.books = args, player, Books(args.accounts)
        self.figures: dict[str, float] = {}

    def play(self, row: str, op: str, calls: list[Call], lanes: int = 1) -> list[Call]:
        assert self.player.stdin and self.player.stdout
        step = {"op": op, "calls": [body for body, _ in calls], "lanes": lanes}
        print(json.dumps(step), file=self.player.stdin, flush=True)
        played = json.loads(self.player.stdout.readline() or sys.exit(f"{op} failed: {row}"))
        if played and "refused" in played:
            sys.exit(f"{op} failed: {row}: {played}")
        if played is None:
            return calls
        for (_, expected), (_, answer) in zip(calls, played["calls"], strict=True):
            check(f"{op}: {row}", expected, answer)
        items = sum(len(body.get("ids", expected)) for body, expected in calls)
        if row and lanes == 1 and len(calls) > 1:
            self.figures[f"{row}, ms"] = 1e3 * statistics.median(it[0] for it in played["calls"])
        elif row:
            self.figures[f"{row}, 1,000/s"] = items / played["seconds"] / 1e3
        return calls

    def repeat(self, row: str, op: str, make: Callable[[], Call], lanes: int = 1) -> list[Call]:
        return self.play(row, op, [make() for _ in range(self.args.calls * lanes)], lanes)

    def wallets(self) -> None:
        books, spare = self.books, itertools.count(2 * self.args.accounts)

        def opening(ids: list[int], **fields: object) -> Call:
            return {"ids": ids, **fields}, [{"created_count": len(ids)}]

        self.play("open many", "open", [opening([*books.wallets])])
        issues = [books.move({"to": id, "amount": FUNDS}) for id in books.wallets[:PAYERS]]
        self.play("", "issue", issues, LANES)
        euro = {"amount": 5, "asset": "EUR"}
        opened = self.repeat("open one in EUR", "open", lambda: opening([next(spare)], asset="EUR"))
        ids = [body["ids"][0] for body, _ in opened]
        self.play("issue EUR", "issue", [books.move({"to": id, **euro}) for id in ids])
        self.play("redeem EUR", "redeem", [books.move({"from": id, **euro}) for id in ids])
        self.play("close", "close", [({"id": id}, [{"id": id, "closed": True}]) for id in ids])

    def payments(self) -> None:
        books = self.books
        self.repeat("", "transfer", books.pay, LANES)
        early = self.repeat("pay, instant", "transfer", lambda: books.pay(tier="instant"))
        early += self.repeat("pay, fast", "transfer", lambda: books.pay(tier="fast"))
        paid = self.repeat("pay, safe", "transfer", books.pay)
        self.repeat(f"pay, safe, {LANES} at once", "transfer", books.pay, LANES)
        ids = map(id_of, early)
        self.play(
            "look up", "lookup", [({"id": id}, [{"id": id, "status": "completed"}]) for id in ids]
        )
        for count in (2, 16):
            splits = [books.pay(legs=[books.leg() for _ in range(count)]) for _ in paid]
            self.play(f"pay {count} legs", "transfer", splits)
        back = [
            {"from": it["to"], "to": it["from"], "amount": it["amount"], "refund_of": answer["id"]}
            for it, (answer,) in paid
        ]
        self.play("refund", "transfer", [*map(books.move, back)])
        self.repeat("batch of 10", "batch", lambda: batch(books.pay() for _ in range(10)))
        self.play("batch, large", "batch", [batch(books.pay() for _ in books.wallets)])

    def groups(self) -> None:
        """Each is a payer's loan to a new wallet of its family, and what that then buys."""
        books, above = self.books, (10 * self.args.accounts // FAMILIES + 1) * FAMILIES
        borrowers = [id + above for id in books.wallets[:PAYERS]]
        self.play("", "open", [({"ids": borrowers}, [{"created_count": PAYERS}])])
        books.final.update(dict.fromkeys(borrowers, 0))

        def group(count: int, tier: str) -> Call:
            payer = books.payer()
            loan = {"from": payer, "to": payer + above, "amount": 99 * count, "tier": tier}
            purchases = (books.pay(**{"from": payer + above}, tier=tier) for _ in range(1, count))
            return batch([books.move(loan), *purchases])

        for count, tier in itertools.product((2, 16), ("fast", "safe")):
            self.repeat(f"group of {count}, {tier}", "group", partial(group, count, tier))
        self.repeat(f"group of 2, {LANES} at once", "group", partial(group, 2, "safe"), LANES)

    def bounds(self) -> None:
        """New wallets get an overdraft and a cap, use the first, pay by force, and are swept."""
        books, first = self.books, 5 * self.args.accounts
        ids = range(first, first + self.args.calls)
        self.play("", "open", [({"ids": [*ids]}, [{"created_count": len(ids)}])])
        changes = [{"id": id, "min": -99, "max": 500} for id in ids]
        self.play("set bounds", "bound", [(it, [it]) for it in changes])
        for row, more in [("pay on credit", {}), ("pay by force", {"force": True})]:
            self.play(row, "transfer", [books.pay(**{"from": id}, **more) for id in ids])
        self.play("pay under a cap", "transfer", [books.pay(to=id, amount=300) for id in ids])
        sweeps = [books.pay(**{"from": id}, amount=books.final[id], up_to=True) for id in ids]
        self.play("sweep", "transfer", [(body | {"amount": FUNDS}, it) for body, it in sweeps])

    def holds(self) -> None:
        books = self.books
        holds = self.repeat("hold", "authorize", lambda: books.authorize(books.payer(), 99))
        captures = [books.pay(**{"from": it[0]["from"], "hold": id_of(it)}) for it in holds]
        self.play("read a hold", "hold", [({"id": id_of(it)}, it[1]) for it in holds])
        self.play("capture", "transfer", captures)
        ids = map(id_of, self.repeat("", "authorize", lambda: books.authorize(books.payer(), 99)))
        self.play("void", "void", [({"id": id}, [{"id": id, "released": 99}]) for id in ids])
        self.replacements()
        some = books.wallets[: self.args.calls * LANES]
        for row, frozen, lanes in [
            ("freeze", True, 1),
            (f"unfreeze, {LANES} at once", False, LANES),
        ]:
            wallets = books.balances(some[: self.args.calls * lanes], frozen=frozen, held=0)
            self.play(
                row, "freeze", [({"id": it["id"], "frozen": frozen}, [it]) for it in wallets], lanes
            )
        (hold,) = self.play("", "authorize", [books.authorize(1, 99 * self.args.accounts)])
        salary = {"from": 1, "hold": id_of(hold), "keep": True, "reference": "January salary"}
        self.play(
            "payroll", "batch", [batch(books.pay(to=id, **salary) for id in books.wallets[1:])]
        )

    def replacements(self) -> None:
        """A new wallet's few holds are raised and listed, and so are the many of another."""
        books = self.books
        for size, wallet, count in [
            ("few", self.args.accounts + 3, PAGE // 2),
            ("many", self.args.accounts + 4, self.args.accounts // 10),
        ]:
            self.play("", "open", [({"ids": [wallet]}, [{"created_count": 1}])])
            self.play("", "transfer", [books.pay(to=wallet, amount=2 * count)])
            made = [books.authorize(wallet, 1) for _ in range(count)]
            raised = [books.authorize(wallet, 2) for _ in made]
            for (body, (answer,)), old in zip(raised, made, strict=True):
                body["replaces"] = answer["replaces"] = id_of(old)
            self.play("", "authorize", made, LANES)
            is_few = size == "few"
            row = "raise a hold" if is_few else f"raise a hold, {LANES} at once"
            self.play(row, "authorize", raised, 1 if is_few else LANES)
            listing = ({"id": wallet}, [{"status": "active", "remaining": 2}] * count)
            self.play(
                f"list holds, {size}", "holds", [listing] * (self.args.calls if is_few else 1)
            )

    def history(self, size: str, shop: int, count: int, calls: int) -> None:
        """A new wallet is paid 1 so many times, and as often again in a later period."""

        def sell() -> None:
            sales = (
                self.books.pay(to=shop, amount=1, reference=f"order-{next(orders)}")
                for _ in range(count)
            )
            self.play("", "batch", [batch(sales)])

        def read(
            row: str, op: str, query: Result, answer: list[Result], calls: int = calls
        ) -> None:
            self.play(f"{row}, {size}", op, [({"id": shop, **query}, answer)] * calls)

        orders = itertools.count()
        self.play("", "open", [({"ids": [shop]}, [{"created_count": 1}])])
        sell()
        at_ms = time.time_ns() // 10**6
        time.sleep(0.05)
        sell()
        lines = [{"amount": 1, "balance_after": total + 1} for total in range(2 * count)]
        read("history", "history", {}, lines[::-1])
        read("statement", "statement", {"from_ms": at_ms + 1}, lines[count:])
        found = [{"reference": "order-0"}]
        read("find a reference", "history", {"reference": "order-0"}, found, max(calls, 3))
        read("past balance", "balance_at", {"at_ms": at_ms}, [{"final": count}], self.args.calls)
        read("events", "events", {"count": 2 * count}, [{"type": "credited"}] * 2 * count)

    def reads(self) -> None:
        books = self.books

        def reading(ids: list[int]) -> Call:
            return {"id": ids[0]} if len(ids) == 1 else {"ids": ids}, books.balances(ids)

        self.repeat("balance", "wallet", lambda: reading([books.payer()]))
        self.repeat(f"balance, {LANES} at once", "wallet", lambda: reading([books.payer()]), LANES)
        self.repeat("10 balances", "wallets", lambda: reading(random.sample(books.wallets, 10)))
        self.play("many balances", "wallets", [reading([*books.wallets])])
        self.history("short", self.args.accounts + 1, PAGE // 2, self.args.calls)
        self.history("long", self.args.accounts + 2, self.args.accounts // 2, 1)
        self.repeat("status", "status", lambda: ({}, [{"healthy": True}]))
        issued = PAYERS * FUNDS + sum(DEV_WALLETS.values())
        self.play("audit", "audit", [({}, [{"balanced": True, "issued": issued}])] * 5)
        everyone = sorted({*books.wallets, *books.final} - {0})
        self.play("export, in wallets", "export", [({}, books.balances(everyone))])


def check(what: str, expected: list[Result], answer: list[Result]) -> None:
    ids = [it["id"] for it in answer if "id" in it]
    assert len(answer) == len(expected) and len(set(ids)) == len(ids), (what, answer[:3])
    for wanted, found in zip(expected, answer, strict=True):
        for name, value in wanted.items():
            allowed: tuple[Any, ...] = value if isinstance(value, tuple) else (value,)
            assert found.get(name) in allowed, (what, wanted, found)


def measure(args: argparse.Namespace, command: list[object]) -> dict[str, float]:
    shape = ("--shards", SHARDS, "--replicas", 3, "--machines", 3)
    pipes: Result = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        Tollgate(args, shape, is_funded=False) as cluster,
        subprocess.Popen(words(command), env=cluster.env, **pipes) as player,
    ):
        run = Run(args, player)
        for part in (run.wallets, run.payments, run.groups, run.bounds, run.holds, run.reads):
            part()
        return run.figures


def cell(values: list[float]) -> str:
    if len(values) < 2:
        return "".join(map(show, values)) or "none"
    return f"{show(statistics.median(values))} ({show(min(values))}-{show(max(values))})"


def main() -> None:
    parser = arguments(__doc__, seconds=0)
    parser.set_defaults(accounts=50_000)
    parser.add_argument("--calls", type=int, default=100, help="of each kind, for each lane")
    parser.add_argument("--player", default=HERE.parent / "target/release/examples/player")
    parser.add_argument("--only", nargs="+", help="these columns")
    args = parser.parse_args()
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in args.only or players(args)}
    for _, name in itertools.product(range(args.runs), runs):
        runs[name].append(measure(args, players(args)[name]))
    print("| median (range) |", " | ".join(runs), "|\n" + "|---" * (len(runs) + 1) + "|")
    for row in dict.fromkeys(row for column in runs.values() for row in column[0]):
        cells = (cell([run[row] for run in column if row in run]) for column in runs.values())
        print(f"| {row} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
