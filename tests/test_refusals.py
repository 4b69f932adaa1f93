"""One table of refusals, which each of the three clients must report as the gateway does."""

import json
import os
import select
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import pytest
from conftest import BINARY, PATIENCE_S, ROOT, ROWS, dev_cluster
from python_stubs import reply, response, stub_gateway
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet

from tollgate import Client

PYTHON = [sys.executable, ROOT / "compare/player.py"]
PLAYERS = {
    "Rust": [BINARY.parent / "examples/player", "native"],
    "Python threads": [*PYTHON, "threads"],
    "Python tasks": [*PYTHON, "tasks"],
    "TypeScript": ["node", ROOT / "clients/typescript/build/test/player.js"],
}
BAD_ANSWERS = {
    "hangs up": [],
    "cut off": reply({"code": "unavailable", "detail": "", "status": 503, "effect": "none"}),
    **{
        f"proxy {status}": response(status, "text/html", "") for status in (200, 302, 404, 408, 500)
    },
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


@contextmanager
def player(name, urls, folder):
    """Gives a function that makes a call through one client, and gives its refusal's code."""
    environment = {
        # The Rust client asks one gateway where the replicas are.
        "TOLLGATE_URL": urls[0] if name == "Rust" else " ".join(urls),
        "TOLLGATE_CA": str(folder / "secrets/ca.pem"),
        "TOLLGATE_TOKEN": (folder / "secrets/root.token").read_text().strip(),
    }
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(PLAYERS[name], env=os.environ | environment, **pipes) as process:

        def play(op, call):
            print(
                json.dumps({"op": op, "calls": [call], "lanes": 1}), file=process.stdin, flush=True
            )
            assert select.select([process.stdout], [], [], PATIENCE_S)[0]
            return json.loads(process.stdout.readline()).get("refused")

        try:
            yield play
        finally:
            process.kill()


def new_table():
    return table(*(next(ROWS) for _ in range(4)))


def check(play, rows):
    assert [(op, call, play(op, call)) for op, call, _ in rows] == rows


@pytest.mark.parametrize("name", PLAYERS)
def test_a_client_reports_each_refusal_with_its_code(secure, name):
    with player(name, [secure.url], secure.dir) as play:
        check(play, new_table())


@pytest.mark.parametrize("fault", BAD_ANSWERS)
@pytest.mark.parametrize("name", [name for name in PLAYERS if name != "Rust"])
def test_so_it_does_when_its_first_url_fails(secure, name, fault):
    with (
        stub_gateway(lambda _: BAD_ANSWERS[fault]) as bad,
        player(name, [bad.url, secure.url], secure.dir) as play,
    ):
        check(play, new_table())
    assert bad.requests


def test_so_do_all_after_their_first_machine_has_crashed(tmp_path):
    def resume(play, rows):
        for op, call, code in rows:
            if code:
                wait_until(
                    f"{op} is answered", lambda op=op, call=call: play(op, call) != "unavailable"
                )
                check(play, [(op, call, code)])

    with Fleet(BINARY, tmp_path) as fleet, ExitStack() as stack:
        fleet.found()
        urls = [f"https://{SUBNET}.{host}:18400" for host in (1, 2, 3)]
        with_all, with_one = (
            [(stack.enter_context(player(name, given, tmp_path)), new_table()) for name in PLAYERS]
            for given in (urls, urls[:1])
        )
        for each in with_all + with_one:
            check(*each)
        fleet.kill(["a"])
        for each in with_all:
            resume(*each)
        fleet.start("a")
        fleet.wait_until_healthy()
        for each in with_one:
            resume(*each)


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
