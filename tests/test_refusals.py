"""One table of refusals, which each of the three clients must report as the gateway does."""

import json
import os
import subprocess
import sys
from dataclasses import replace

import pytest
from conftest import BINARY, PATIENCE_S, ROOT, ROWS, dev_cluster

from tollgate import Client

PYTHON = [sys.executable, ROOT / "compare/player.py"]
PLAYERS = {
    "Rust": [BINARY.parent / "examples/player", "native"],
    "Python threads": [*PYTHON, "threads"],
    "Python tasks": [*PYTHON, "tasks"],
    "TypeScript": ["node", ROOT / "clients/typescript/build/test/player.js"],
}


def table(payer, payee, closed, unopened):
    """Each call, and the code of its refusal."""
    payment = {"key": "paid", "from": payer, "to": payee, "amount": 5}
    hold = {"key": "held", "from": payer, "amount": 5}
    issue = {"key": "funds", "to": payer, "amount": 100}
    return [
        ("open", {"ids": [payer, payee, closed]}, None),
        ("close", {"id": closed}, None),
        ("issue", issue, None),
        ("transfer", payment, None),
        ("authorize", hold, None),
        ("close", {"id": payer}, "wallet_not_empty"),
        ("issue", issue | {"amount": 6}, "conflict"),
        ("redeem", hold | {"key": "paid"}, "conflict"),
        ("transfer", payment | {"amount": 6}, "conflict"),
        ("transfer", payment | {"key": "held"}, "conflict"),
        ("authorize", hold | {"amount": 6}, "conflict"),
        ("authorize", hold | {"key": "paid"}, "conflict"),
        ("lookup", {"id": f"{payer}:never"}, "not_found"),
        ("hold", {"id": f"{payer}:never"}, "not_found"),
        ("freeze", {"id": unopened, "frozen": True}, "not_found"),
        ("history", {"id": unopened}, "not_found"),
    ]


@pytest.fixture(scope="module")
def secure():
    with dev_cluster("--shards=2", "--replicas=1", "--secure") as dev:
        yield dev


@pytest.mark.parametrize("name", PLAYERS)
def test_a_client_reports_each_refusal_with_its_code(secure, name):
    rows = table(*(next(ROWS) for _ in range(4)))
    environment = {
        "TOLLGATE_URL": secure.url,
        "TOLLGATE_CA": str(secure.dir / "secrets/ca.pem"),
        "TOLLGATE_TOKEN": (secure.dir / "secrets/root.token").read_text().strip(),
    }
    steps = [{"op": op, "calls": [call], "lanes": 1} for op, call, _ in rows]
    played = subprocess.run(
        PLAYERS[name],
        input="".join(json.dumps(step) + "\n" for step in steps),
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        text=True,
        timeout=PATIENCE_S,
        check=True,
    )
    codes = [json.loads(line).get("refused") for line in played.stdout.splitlines()]
    assert [(op, call, code) for (op, call, _), code in zip(rows, codes, strict=True)] == rows


def test_a_token_that_can_only_read_is_not_refused_settle(secure):
    ca, root = (
        secure.dir / "secrets/ca.pem",
        (secure.dir / "secrets/root.token").read_text().strip(),
    )
    create = ["token", "create", "reader", "--scopes=read", f"--ca={ca}", f"--token={root}"]
    reader = Client(secure.url, ca=ca, token=secure.run(BINARY, *create).split()[-1])
    ledger, payer, payee = secure.client(ca=ca, token=root), next(ROWS), next(ROWS)
    ledger.open_wallets([payer, payee])
    ledger.issue(key="funds", to=payer, amount=5)
    paid = ledger.transfer(key="k", payer=payer, payee=payee, amount=5)
    assert reader.settle(replace(paid, status="debited")).status == "completed"
