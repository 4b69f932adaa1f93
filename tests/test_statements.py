"""Statements, past balances and the export of a period, on real processes."""

import csv
import io
import json
import pty
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import httpx
import pytest
from conftest import BINARY, dev_cluster
from released.cluster import Cluster, wait_until
from released.save import FOLDERS, unpack
from test_released import start

from tollgate import Payment, TollgateError, new_key

ENDS = ["until", "since"]
FORMULA = '=1+1, "quoted"\nline \x1b[2J'


def pause():
    """Gives a time between two events."""
    time.sleep(0.05)
    now_ms = time.time_ns() // 1_000_000
    time.sleep(0.05)
    return now_ms


def trade(dev):
    """Gives a merchant, and the four times around its three periods."""
    ledger, merchant, times = dev.client(), dev.wallet(0, 50), [pause()]
    near, far = dev.wallet(0, 10_000), dev.wallet(1, 10_000)
    for _ in range(3):
        payers = [near, far] * 200
        ledger.batch([Payment(key=new_key(), payer=it, payee=merchant, amount=2) for it in payers])
        legs = [(near, 10), (4, 20), (far, 30), (5, 40)]
        ledger.transfer(key=new_key(), payer=merchant, legs=legs, reference=FORMULA)
        times.append(pause())
    dev.run(BINARY, "audit")
    return merchant, times


def test_successive_periods_make_up_the_history_and_their_balances_add_up(dev):
    ledger, (merchant, times) = dev.client(), trade(dev)
    whole, balance = list(ledger.history(merchant, to_ms=times[-1]))[::-1], 0
    for event in whole:
        sign = (event.json["credit"] == merchant) - (event.json["debit"] == merchant)
        balance += sign * event.amount
        assert event.balance_after == balance
    assert balance == ledger.wallet(merchant).final
    for order, step in [("oldest", 1), ("newest", -1)]:
        parts = [
            list(ledger.history(merchant, from_ms=since, to_ms=end, order=order))[::step]
            for since, end in pairwise([0, *times])
        ]
        assert [event for part in parts for event in part] == whole
    past = [ledger.balance_at(merchant, at_ms) for at_ms in [0, *times, 2**64 - 1]]
    assert [it.final for it in past] == [0, 50, 810, 1570, 2330, 2330]
    assert [it.complete for it in past] == [True] * 5 + [False]


def test_a_statement_reads_the_same_as_text_json_and_csv(dev):
    merchant, times = trade(dev)
    command = [BINARY, "statement", str(merchant), f"--since={times[1]}", f"--until={times[2]}"]
    text, table = dev.run(*command), dev.run(*command, "--csv")
    lines = [json.loads(line) for line in dev.run(*command, "--json").splitlines()]
    rows = list(csv.DictReader(io.StringIO(table)))
    balances = [line.get("balance_after", line.get("balance")) for line in lines]
    assert [int(row["balance"]) for row in rows] == balances
    assert (balances[0], balances[-1], len(lines), lines[-1]["complete"]) == (810, 1570, 408, True)
    assert sum(int(row["change"] or 0) for row in rows) == 760
    assert lines[-2]["reference"] == FORMULA
    assert rows[-2]["reference"] == "'" + FORMULA.replace("\x1b", "\\u{1b}")
    assert len(text.splitlines()) == 409 and "\x1b" not in text
    assert text.split()[-2:] == ["closing", "1570"]


def test_the_exports_of_successive_periods_make_up_the_whole_export(dev, tmp_path):
    def export(name, *flags):
        dev.run(BINARY, "export", tmp_path / name, *flags)
        return list(csv.reader(io.StringIO((tmp_path / name / "history.csv").read_text())))[1:]

    _, (_, since, end, _) = trade(dev)
    dev.run(BINARY, "backup", tmp_path / "backup")
    backup, middle = f"--from={tmp_path}/backup", [f"--since={since}", f"--until={end}"]
    live = export("live", *middle)
    assert len(live) > 800 and live == export("saved", backup, *middle)
    rest = export("a", f"--until={since}") + export("b", backup, f"--since={end}")
    assert sorted(live + rest) == sorted(export("whole", backup))


@pytest.mark.parametrize(
    "query",
    [
        "?at_ms=yesterday",
        "?at_ms=-1",
        "/history?from_ms=2&to_ms=1",
        "/history?order=up",
        "/history?order=oldest&cursor=1",
        "/history?order=oldest&cursor=0-oldest",
    ],
)
def test_a_bad_period_order_or_cursor_is_refused(dev, query):
    assert httpx.get(f"{dev.url}/v1/wallets/{dev.wallet(0, 5)}{query}").status_code == 422


@pytest.mark.parametrize("name", FOLDERS)
def test_history_that_an_earlier_release_wrote_has_statements(name, tmp_path):
    def read(*arguments):
        return [json.loads(line) for line in cluster.run(*arguments, "--json").splitlines()]

    paths = unpack(name, tmp_path).reads
    with Cluster(BINARY, tmp_path) as cluster:
        start(cluster, "--leave-old-version", is_copy=True)
        checked = 0
        for wallet in sorted({path.split("/")[3] for path in paths if "/history" in path})[:8]:
            _, *events, closing = read("statement", wallet)
            assert closing["balance"] == read("wallet", "show", wallet)[0]["final"]
            for at_ms in sorted({event["at_ms"] for event in events})[1:][:3]:
                first, second = (read("statement", wallet, f"--{end}={at_ms}") for end in ENDS)
                assert first[1:-1] == [event for event in events if event["at_ms"] < at_ms]
                assert first[1:-1] + second[1:-1] == events
                assert first[-1]["balance"] == second[0]["balance"] == first[-2]["balance_after"]
                checked += 1
        assert checked


def test_a_forgotten_time_is_refused_and_later_balances_stay_right(tmp_path):
    def is_forgotten():
        ledger.issue(key=new_key(), to=wallet, amount=1)
        return next(ledger.history(wallet, order="oldest")).amount == 1

    with dev_cluster("--shards=1", "--replicas=1", "--set=retention_hours=0.001") as dev:
        ledger, early, wallet = dev.client(), pause(), dev.wallet(0, 1000)
        wait_until("the first issue is forgotten", is_forgotten)
        with pytest.raises(TollgateError, match="older than the retention") as refusal:
            ledger.balance_at(wallet, early)
        assert refusal.value.status == 410
        export = [BINARY, "export", tmp_path, f"--since={early}", f"--url={dev.url}"]
        assert "older than the retention" in subprocess.getoutput(" ".join(map(str, export)))
        balance, lately = ledger.wallet(wallet).final, pause()
        is_forgotten()
        assert ledger.balance_at(wallet, lately).final == balance
        assert [it.balance_after for it in ledger.history(wallet, from_ms=lately)] == [balance + 1]


def test_a_busy_wallets_period_that_has_not_begun_opens_as_it_closes(dev):
    ledger, wallet, since_ms = dev.client(), dev.wallet(0), pause() + 3_600_000
    command = [BINARY, "statement", str(wallet), f"--since={since_ms}", "--json"]
    with ThreadPoolExecutor() as pool:
        statements = pool.submit(lambda: [dev.run(*command) for _ in range(30)])
        while not statements.done():
            ledger.issue(key=new_key(), to=wallet, amount=1)
    for statement in statements.result():
        opening, closing = map(json.loads, statement.splitlines())
        assert opening["balance"] == closing["balance"]


def test_a_reference_cannot_forge_a_row_on_a_terminal(dev):
    """Bug 368."""
    payer, payee = dev.wallet(0, 1), dev.wallet(0, 1)
    with dev.client() as ledger:
        ledger.transfer(key="k", payer=payer, payee=payee, amount=1, reference="a\rb\nc\u202e")
    screen, terminal = pty.openpty()
    with open(screen, "rb") as shown, open(terminal, "wb") as out:
        command = [BINARY, "statement", str(payee), "--csv", f"--url={dev.url}"]
        subprocess.run(command, stdout=out, check=True, timeout=60)
        row = next(line for line in shown if f"{payer}:k".encode() in line)
    assert rb'"a\u{d}b\u{a}c\u{202e}"' in row
