"""A payroll whose command dies together with its payer's leader."""

import json
import random
import subprocess
import time

from .caller import Caller, alone, expect, until
from .holds import decide, lose_leader

ROWS, FIRST_PAYEE, READ_MAX, CRASHES = 12_000, 1_000_000, 500, 3


# The narrow window keeps the command at work for long enough to be interrupted.
@alone("D115 D116", settings=["snapshot_bytes=131072", "window=16"])
def a_payroll_that_dies_in_failovers_pays_each_row_once(it):
    wages = {FIRST_PAYEE + row: random.randint(1, 999) for row in range(ROWS)}
    total, payees, sheet = sum(wages.values()), list(wages), it.cluster.folder / "payroll.csv"
    payer = it.wallet(0, 3 * total)
    parts = [payees[first : first + READ_MAX] for first in range(0, ROWS, READ_MAX)]
    for part in parts:
        decide(it, "POST", "/v1/wallets", {"ids": part})
    words = ["transfer", f"--csv={sheet}", f"--from={payer}", "--key=january", "--json"]

    def save():
        comma = random.choice(",;")
        rows = [("To", "Amount"), *random.sample(list(wages.items()), ROWS)]
        sheet.write_text("".join(f"{to}{comma}{amount}\r\n" for to, amount in rows), encoding="utf-8-sig")

    def start(tier):
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        return subprocess.Popen([it.cluster.binary, *words, f"--tier={tier}"], env=it.cluster.environment(), **quiet)

    def paid():
        wallet = decide(it, "GET", f"/v1/wallets/{payer}")
        assert wallet["final"] - wallet["held"] in (3 * total, 2 * total), f"the rest is not held once: {wallet}"
        return 3 * total - wallet["final"]

    for _ in range(CRASHES):
        save()
        before, runs = paid(), [start("safe"), start("fast")]
        try:
            until(lambda before=before: paid() > before, "the payroll went on")
            lose_leader(it, then=lambda runs=runs: [run.kill() for run in runs])
        finally:
            for run in runs:
                run.kill()
                run.wait()
        time.sleep(1)
        assert paid() < total, "the payroll was over before it could be interrupted"
    save()
    done = it.cluster.operate(*words)
    assert not done.returncode, done.stderr
    report = [json.loads(line) for line in done.stdout.splitlines()]
    assert {row["to"]: row["amount"] for row in report if row["status"] == "completed"} == wages
    assert {row["earlier"] for row in report} == {True, False} and paid() == total
    for part in parts:
        wallets = decide(it, "GET", f"/v1/wallets?ids={','.join(map(str, part))}")["wallets"]
        assert [wallet["final"] for wallet in wallets] == [wages[payee] for payee in part]
    expect(decide(it, "POST", "/v1/checkpoints"), balanced=True)


@alone("D144")
def a_run_pays_each_row_once(it: Caller) -> None:
    payer = it.wallet(0, 100)
    rows = [{"from": payer, "to": it.wallet(shard), "amount": 10, "reference": "January"} for shard in range(4)]

    def pay(**more: object) -> dict:
        return it.insist("POST", "/v1/runs", {"name": "january", "owner": payer, "rows": rows} | more)

    expect(pay(dry_run=True), status="ready")
    assert pay(count=3)["status"] == pay(total=41)["status"] == 422
    expect(pay(name="dear", rows=[row | {"amount": 30} for row in rows]), status="declined")
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=100, held=0)
    expect(pay(), status="completed")
    it.cluster.stop()
    it.heal()
    expect(pay(rows=rows[::-1]), status="completed")
    expect(pay(rows=[rows[0] | {"amount": 11}, *rows[1:]]), status=409)
    assert pay(name="retyped")["status"] != "completed"
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=60, held=0)
    revision = it.insist("GET", f"/v1/runs/january?owner={payer}")["revision"]
    assert pay(rows=rows[1:], amend=revision)["status"] != "completed", "a paid row was removed"
    for _ in range(2):
        expect(pay(rows=[*rows, rows[0] | {"amount": 7}], amend=revision), status="completed")
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=53, held=0)
