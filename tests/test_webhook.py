"""`tollgate webhook`, against receivers that check it with the Standard Webhooks library."""

import base64
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
import trustme
from conftest import BINARY, PATIENCE_S, ROOT, SHARDS, dev_cluster
from released.cluster import LAST_RELEASE, build
from released.fleet import SUBNET, Fleet
from standardwebhooks import Webhook

from tollgate import new_key

SECRET, OTHER_SECRET = ("whsec_" + base64.b64encode(os.urandom(32)).decode() for _ in range(2))


class Receiver(ThreadingHTTPServer):
    """Notes each request. `answer` gives its status and headers, or None to hang up."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/hook"
        self.attempts, self.accepted = [], []
        self.answer = lambda payload: (200, {})

    def payloads(self, secret=SECRET):
        return [Webhook(secret).verify(body, headers) for headers, body in list(self.accepted)]

    def events(self):
        lists = (it["data"] if it["type"] == "batch" else [it["data"]] for it in self.payloads())
        return [event for events in lists for event in events]

    def amounts(self):
        return [event["amount"] for event in self.events()]


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        self.server.attempts.append((time.monotonic(), self.headers["webhook-id"], self.path))
        if answer := self.server.answer(json.loads(body)):
            status, headers = answer
            if status < 300:
                self.server.accepted.append((dict(self.headers), body))
            self.send_response_only(status)
            for header in headers.items():
                self.send_header(*header)
            self.end_headers()


@contextmanager
def serving(server):
    threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    with server:
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def receiver():
    with serving(Receiver()) as server:
        yield server


@pytest.fixture
def start(dev, tmp_path):
    """Starts a webhook. Unless it is to fail, waits until it has begun."""
    started = []

    def start(*words, fails=False, program=BINARY, **env):
        env = {"TOLLGATE_URL": dev.url, "TOLLGATE_WEBHOOK_SECRET": SECRET} | env
        log = tmp_path / f"{len(started)}.log"
        with log.open("w") as file:
            command = [program, "webhook", *map(str, words)]
            process = subprocess.Popen(command, env=env, cwd=tmp_path, stdout=file, stderr=file)
        process.said = log.read_text
        started.append(process)
        until(lambda: "delivering" in process.said() or process.poll() is not None)
        assert process.wait(PATIENCE_S) if fails else process.poll() is None, process.said()
        return process

    yield start
    for process in started:
        crash(process)


def crash(process):
    process.kill()
    process.wait()


def until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def pay(dev, payer, payee, *amounts):
    with dev.client() as ledger:
        for amount in amounts:
            paid = ledger.transfer(key=new_key(), payer=payer, payee=payee, amount=amount)
            assert paid.status == "completed"


@pytest.mark.parametrize("batch", [[], ["--batch=7"]])
def test_nothing_is_missed_or_reordered_through_failures_of_all_three(dev, receiver, start, batch):
    wallets = [dev.wallet(shard % SHARDS, 10_000) for shard in range(SHARDS + 1)]
    failures = {3: None, 5: (500, {})}
    receiver.answer = lambda _: failures.get(len(receiver.attempts) % 17, (204, {}))
    webhook = start(receiver.url, *batch)
    for turn, payer in enumerate(wallets):
        for payee in set(wallets) - {payer}:
            pay(dev, payer, payee, *range(1, 4 + turn))
        crash(webhook)
        if turn == 2:
            dev.fault("kill-leader", 1)
        pay(dev, payer, wallets[turn - 1], 100 * (turn + 1))
        webhook = start(receiver.url, *batch)

    def first_sightings():
        return {(event["shard"], event["number"]): event for event in receiver.events()}

    def mirror():
        balances = dict.fromkeys(wallets, 10_000)
        for event in first_sightings().values():
            for side, sign in ("debit", -1), ("credit", 1):
                if event.get(side):
                    balances[event[side]] += sign * event["amount"]
        return balances

    with dev.client() as ledger:
        finals = {wallet: ledger.wallet(wallet).final for wallet in wallets}
    until(lambda: mirror() == finals)
    for shard in range(SHARDS):
        numbers = [number for its_shard, number in first_sightings() if its_shard == shard]
        assert numbers == list(range(numbers[0], numbers[-1] + 1))
    messages = {(headers["webhook-id"], body) for headers, body in list(receiver.accepted)}
    ids, bodies = zip(*messages, strict=True)
    assert len(set(ids)) == len(set(bodies)) == len(messages)
    if batch:
        assert max(len(payload["data"]) for payload in receiver.payloads()) <= 7


def test_a_receiver_that_hangs_holds_up_neither_payments_nor_other_shards(dev, receiver, start):
    stuck, payee, other = dev.wallet(0, 100), dev.wallet(0), dev.wallet(1)
    is_back = threading.Event()

    def answer(payload):
        if payload["data"]["shard"] != 0 or is_back.is_set():
            return 200, {}
        is_back.wait(PATIENCE_S)

    receiver.answer = answer
    webhook = start(receiver.url, "--types=any_credit", "--timeout=1s")
    pay(dev, stuck, payee, 1, 2)
    pay(dev, stuck, other, 3)
    until(lambda: receiver.amounts() and "timed out" in webhook.said())
    is_back.set()
    until(lambda: 2 in receiver.amounts())
    assert list(dict.fromkeys(receiver.amounts())) == [3, 1, 2]


def test_an_answer_whose_body_never_ends_holds_up_no_event(dev, receiver, start):
    payer, payee = dev.wallet(0, 100), dev.wallet(0)
    receiver.answer = lambda _: (200, {"Connection": "keep-alive", "Content-Length": "1"})
    start(receiver.url, "--types=any_credit", "--timeout=1h")
    pay(dev, payer, payee, 1, 2, 3)
    until(lambda: receiver.amounts() == [1, 2, 3])


def test_pauses_grow_and_a_redirect_is_no_delivery(dev, receiver, start):
    answers = [(503, {"retry-after": "1"}), (307, {"location": "/else"}), (404, {}), (200, {})]
    receiver.answer = lambda _: answers.pop(0)
    start(receiver.url, "--wallet", dev.wallet(0, 5), "--from-start", "--types=credited")
    until(receiver.amounts)
    times, ids, paths = zip(*receiver.attempts, strict=True)
    assert (len(ids), len(set(ids)), set(paths)) == (4, 1, {"/hook"})
    assert times[1] - times[0] >= 1
    assert times[3] - times[2] >= 0.5


def test_gone_ends_it_and_a_restart_goes_on_from_that_event(dev, receiver, start):
    payer, payee = dev.wallet(0, 100), dev.wallet(0)
    receiver.answer = lambda payload: (410 if payload["data"]["amount"] == 2 else 200, {})
    webhook = start(receiver.url, "--types=any_debit")
    pay(dev, payer, payee, 1, 2, 3)
    assert webhook.wait(PATIENCE_S) == 1
    assert "410" in webhook.said()
    receiver.answer = lambda _: (200, {})
    webhook = start(receiver.url, "--types=any_debit", "--from-start", "--batch=5")
    until(lambda: 3 in receiver.amounts())
    assert (receiver.amounts(), len(receiver.accepted)) == ([1, 2, 3], 2)
    webhook.terminate()
    assert webhook.wait(PATIENCE_S) == 0


def test_a_batch_that_is_too_large_is_halved_and_so_are_later_ones(dev, receiver, start):
    payer, payee = dev.wallet(0, 1000), dev.wallet(0)
    pay(dev, payer, payee, *range(1, 41))
    receiver.answer = lambda payload: (413 if len(payload["data"]) > 6 else 200, {})
    start(receiver.url, f"--wallet={payer}", "--types=any_debit", "--from-start", "--batch=20")
    until(lambda: 40 in receiver.amounts())
    assert receiver.amounts() == list(range(1, 41))
    assert len(receiver.attempts) - len(receiver.accepted) == 2


def test_it_says_why_it_cannot_reach_another_cluster_at_the_same_address(receiver, start, tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init("--shards=1", names="a")
        fleet.up("--found")
        fleet.wait_until_healthy()
        token = fleet.run("token", "create", "hook", "--scopes=read").strip()
        access = {"TOLLGATE_CA": "secrets/ca.pem", "TOLLGATE_TOKEN": token}
        webhook = start(receiver.url, TOLLGATE_URL=f"https://{SUBNET}.1:18400", **access)
    (tmp_path / "next").mkdir()
    with Fleet(BINARY, tmp_path / "next") as fleet:
        fleet.init("--shards=1", names="a")
        fleet.up("--found")
        until(lambda: re.search("no replica of the cluster answers.*certificate", webhook.said()))


def credited(receiver):
    """What a receiver that drops repeats has added up."""
    once = {headers["webhook-id"]: json.loads(body) for headers, body in list(receiver.accepted)}
    return sum(it["data"]["amount"] for it in once.values())


def access(folder):
    return {
        "TOLLGATE_URL": f"https://{SUBNET}.1:18400",
        "TOLLGATE_CA": f"{folder}/secrets/ca.pem",
        "TOLLGATE_TOKEN": (folder / "secrets/root.token").read_text().strip(),
    }


def found_alone(fleet, *flags):
    fleet.init(*flags, names="a")
    fleet.up("--found")
    fleet.wait_until_healthy()
    fleet.run("wallet", "open", "2-6")
    fleet.run("issue", "--to=2", "--amount=1024", "--key=funds")


def pay_each(fleet, *amounts):
    """Each amount is a power of two, so that a sum tells which were counted."""
    for amount in amounts:
        payee = 3 + amount.bit_length() % 4
        fleet.run("transfer", "--from=2", f"--to={payee}", f"--amount={amount}", f"--key={amount}")


@contextmanager
def restored(folder):
    folder.mkdir()
    with Fleet(BINARY, folder) as fleet:
        fleet.init("--restore=../backup", names="a")
        fleet.run("restore", "../backup", "--machine=a", "--dir=a")
        fleet.up()
        fleet.wait_until_healthy()
        fleet.run("recover", "../export")
        fleet.run("set", "--reset", "recovering")
        yield fleet


@pytest.mark.parametrize("folder", ["same", "new"])
@pytest.mark.parametrize("doubles", ["never", "before the backup", "after it"])
def test_each_payment_counts_once_after_a_restore(folder, doubles, receiver, start, tmp_path):
    def deliver(fleet, folder):
        words = "--types=any_credit", "--from-start", f"--dir={folder}"
        return start(receiver.url, *words, **access(fleet.folder))

    (tmp_path / "lost").mkdir()
    with Fleet(BINARY, tmp_path / "lost") as fleet:
        found_alone(fleet, "--shards=2")
        webhook = deliver(fleet, "same")
        pay_each(fleet, 1)
        fleet.run("reshard", f"--shards={4 if doubles == 'before the backup' else 2}")
        pay_each(fleet, 2)
        fleet.run("backup", "../backup")
        fleet.run("reshard", f"--shards={2 if doubles == 'never' else 4}")
        pay_each(fleet, 4, 8, 16)
        until(lambda: credited(receiver) == 1024 + 31)
        webhook.terminate()
        webhook.wait()
        pay_each(fleet, 32, 64)
        fleet.run("export", "../export")
    expected = {4, 8, 16, 32, 64, 128} | (set() if folder == "same" else {1, 2, 1024})
    for name in ["restored", "restored again"]:
        before = len(receiver.accepted)
        with restored(tmp_path / name) as fleet:
            pay_each(fleet, 128)
            webhook = deliver(fleet, folder if folder == "same" else f"{name} hook")
            until(lambda before=before: set(receiver.amounts()[before:]) >= expected)
            webhook.terminate()
            webhook.wait()
            assert set(receiver.amounts()[before:]) == expected
            assert credited(receiver) == 1024 + 255


def test_a_stop_waits_for_the_answer_to_a_message_that_is_under_way(dev, receiver, start):
    """Bug 679. After a restore, its repeat could have another ID."""
    payer, payee = dev.wallet(0, 3), dev.wallet(0)
    words = receiver.url, f"--wallet={payee}", "--types=any_credit"
    webhook = start(*words)
    receiver.answer = lambda _: (webhook.terminate(), time.sleep(0.3), (200, {}))[-1]
    pay(dev, payer, payee, 1)
    assert webhook.wait(PATIENCE_S) == 0

    receiver.answer = lambda _: (200, {})
    start(*words)
    pay(dev, payer, payee, 2)
    until(lambda: 2 in receiver.amounts())
    assert len(receiver.attempts) == 2


def test_a_shard_keeps_its_halves_through_a_restore(receiver, start, tmp_path):
    words = receiver.url, "--types=any_credit", "--from-start", "--shard=0"
    with Fleet(BINARY, tmp_path) as fleet:
        found_alone(fleet, "--shards=1")
        webhook = start(*words, **access(tmp_path))
        until(lambda: credited(receiver) == 1024)
        crash(webhook)
        fleet.run("reshard")
        pay_each(fleet, 1, 2)
        fleet.run("backup", "backup")
        fleet.run("export", "export")
    with restored(tmp_path / "restored") as fleet:
        pay_each(fleet, 4, 8)
        start(*words, **access(fleet.folder))
        until(lambda: credited(receiver) == 1024 + 15)


@pytest.mark.parametrize("release", [None, LAST_RELEASE], ids=["this release", "the last release"])
@pytest.mark.parametrize("doubles", [False, True])
def test_a_token_that_is_tied_to_its_wallet_goes_on_after_a_restore(
    release, doubles, receiver, start, tmp_path
):
    """Bug 681. A doubling moves wallet 3 to the upper half."""

    def deliver(fleet, amount):
        pay_each(fleet, amount)
        token = fleet.run("token", "create", f"shop-{amount}", "--scopes=read", "--read-wallets=3")
        env = access(fleet.folder) | {"TOLLGATE_TOKEN": token.strip()}
        webhook = start(receiver.url, "--wallet=3", "--types=any_credit", "--from-start", **env)
        until(lambda: amount in receiver.amounts())
        webhook.terminate()
        webhook.wait()

    with Fleet(build(release) if release else BINARY, tmp_path) as fleet:
        found_alone(fleet, "--shards=1")
        deliver(fleet, 8)
        if doubles:
            fleet.run("reshard")
        deliver(fleet, 9)
        fleet.run("backup", "backup")
        fleet.run("export", "export")
    before = len(receiver.accepted)
    with restored(tmp_path / "restored") as fleet:
        deliver(fleet, 10)
    assert receiver.amounts()[before:] == [10]
    assert credited(receiver) == 8 + 9 + 10


def test_an_event_from_before_version_20_keeps_its_id(receiver, start, tmp_path):
    def deliver(program, count):
        """A new folder delivers all that there is."""
        before, folder = len(receiver.accepted), f"--dir={time.time_ns()}"
        words = receiver.url, "--types=any_credit", "--from-start", folder
        webhook = start(*words, program=program, **access(tmp_path))
        until(lambda: len(receiver.accepted) == before + count)
        crash(webhook)

    with Fleet(build(LAST_RELEASE), tmp_path) as old:
        found_alone(old, "--shards=1")
        deliver(BINARY, 1)
        new = old.by(BINARY)
        new.restart("a")
        pay_each(new, 1)
        deliver(BINARY, 2)
        deliver(old.binary, 2)
        new.run("upgrade", "finalize", "--cut-off-clients")
        pay_each(new, 2)
        deliver(BINARY, 3)
    assert credited(receiver) == 1024 + 3


def test_a_payment_of_version_20_counts_once_although_the_backup_is_older(
    receiver, start, tmp_path
):
    words = receiver.url, "--types=any_credit", "--from-start"
    with Fleet(build(LAST_RELEASE), tmp_path) as old:
        found_alone(old, "--shards=1")
        old.run("backup", "backup")
        new = old.by(BINARY)
        new.restart("a")
        new.run("upgrade", "finalize")
        pay_each(new, 1)
        webhook = start(*words, **access(tmp_path))
        until(lambda: credited(receiver) == 1024 + 1)
        webhook.terminate()
        webhook.wait()
        new.run("export", "export")
    with restored(tmp_path / "restored") as fleet:
        pay_each(fleet, 2)
        start(*words, **access(fleet.folder))
        until(lambda: 2 in receiver.amounts())
    assert credited(receiver) == 1024 + 3


def deliver_until(fleet, amount, receiver, start):
    webhook = start(receiver.url, "--types=any_credit", "--from-start", **access(fleet.folder))
    until(lambda: amount in receiver.amounts())
    webhook.terminate()
    webhook.wait()


def save_for_restore(fleet, folder):
    folder.mkdir()
    fleet.run("backup", str(folder / "backup"))
    fleet.run("export", str(folder / "export"))


@pytest.mark.parametrize("release", [None, LAST_RELEASE], ids=["this release", "the last release"])
def test_a_webhook_that_has_missed_a_restore_skips_what_it_had_delivered(
    release, receiver, start, tmp_path
):
    """Bug 547."""
    with Fleet(build(release) if release else BINARY, tmp_path) as fleet:
        found_alone(fleet, "--shards=1")
        pay_each(fleet, 1)
        deliver_until(fleet, 1, receiver, start)
        fleet.run("backup", "backup")
        fleet.run("export", "export")
    with restored(tmp_path / "first") as fleet:
        pay_each(fleet, 2)
        save_for_restore(fleet, tmp_path / "second")
    with restored(tmp_path / "second/restored") as fleet:
        pay_each(fleet, 4)
        deliver_until(fleet, 4, receiver, start)
    assert credited(receiver) == 1024 + 7
    assert receiver.amounts().count(1024) == 1


def test_a_cluster_that_was_given_up_is_not_taken_for_an_ancestor(receiver, start, tmp_path):
    """Bug 625. One backup is restored twice, and the webhook reads the wrong cluster."""
    with Fleet(BINARY, tmp_path) as fleet:
        found_alone(fleet, "--shards=1")
        deliver_until(fleet, 1024, receiver, start)
        fleet.run("backup", "backup")
        fleet.run("export", "export")
    with restored(tmp_path / "given-up") as fleet:
        pay_each(fleet, 8, 16, 32)
        deliver_until(fleet, 32, receiver, start)
    with restored(tmp_path / "kept") as fleet:
        pay_each(fleet, 1)
        save_for_restore(fleet, tmp_path / "second")
    with restored(tmp_path / "second/restored") as fleet:
        pay_each(fleet, 2)
        deliver_until(fleet, 2, receiver, start)
    assert 1 in receiver.amounts()
    assert receiver.amounts().count(1024) == 1


def test_https_is_checked_and_both_secrets_of_a_windows_file_sign(dev, start, tmp_path):
    authority, context, server = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), Receiver()
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    server.socket = context.wrap_socket(server.socket, server_side=True)
    (tmp_path / "secrets").write_bytes(f"{SECRET}\r\n{OTHER_SECRET}\r\n".encode("utf-8-sig"))
    url = server.url.replace("http://", "https://user:hunter2@")
    words = url, "--secret-file=secrets", "--types=any_credit"
    with serving(server):
        doubter = start(*words)
        dev.wallet(2, 9)
        until(lambda: "certificate" in doubter.said())
        crash(doubter)
        assert not server.attempts
        assert "hunter2" not in doubter.said()
        start(*words, SSL_CERT_FILE="ca.pem")
        until(server.amounts)
    assert server.payloads(OTHER_SECRET)[0]["data"]["amount"] == 9


@pytest.mark.parametrize(
    ("words", "secret", "cause"),
    [
        ("URL", "", "it is empty"),
        ("URL", "hunter2", "must begin with whsec_"),
        ("URL", "whsec_hunter2!", "not base64"),
        ("URL", "whsec_c2hvcnQ=", "24 to 64 bytes"),
        ("URL --secret-file=latin1", SECRET, "save it as UTF-8"),
        ("localhost:8000/hook", SECRET, "must look like https://"),
        ("URL --types=pending", SECRET, "not committed"),
        ("URL --types=credit", SECRET, "any_credit"),
        ("URL --shard=4", SECRET, "a shard below 4"),
        ("URL --batch=0", SECRET, "--batch"),
        ("URL --timeout=0s", SECRET, "above 0"),
    ],
    ids=lambda value: "secret" if value == SECRET else value,
)
def test_bad_input_is_named_and_changes_nothing(receiver, start, tmp_path, words, secret, cause):
    (tmp_path / "latin1").write_text(f"{SECRET}é", "latin-1")
    words = words.replace("URL", receiver.url).split()
    said = start(*words, fails=True, TOLLGATE_WEBHOOK_SECRET=secret).said()
    assert cause in said
    assert "hunter2" not in said
    assert not (tmp_path / "tollgate-webhook").exists()


def test_a_folder_serves_only_the_webhook_that_made_it(receiver, start, tmp_path):
    first = start(receiver.url)
    assert "another webhook is using it" in start(receiver.url, fails=True).said()
    crash(first)
    file = tmp_path / "tollgate-webhook/cursor.json"
    saved = file.read_text()
    assert "its own folder" in start(receiver.url, "--shard=1", fails=True).said()
    with dev_cluster(f"--shards={SHARDS}", "--replicas=1") as other:
        assert "another cluster" in start(receiver.url, fails=True, TOLLGATE_URL=other.url).said()
    assert file.read_text() == saved
    file.write_text(saved[:20])
    assert "damaged" in start(receiver.url, fails=True).said()


def test_the_stream_gives_every_credit_under_any_name(dev):
    payer, near, far = dev.wallet(0, 100), dev.wallet(0), dev.wallet(1)
    with dev.client() as ledger:
        with httpx.stream("GET", f"{dev.url}/v1/events?types=any_credit", timeout=30) as raw:
            pay(dev, payer, near, 1)
            pay(dev, payer, far, 2)
            ledger.issue(key=new_key(), to=far, amount=3)
            ledger.transfer(key=new_key(), payer=payer, payee=SHARDS + 1, amount=4)
            lines = (json.loads(it[5:]) for it in raw.iter_lines() if '"amount"' in it)
            seen = {(it["amount"], it["type"]) for it in (next(lines) for _ in range(4))}
        assert seen == {(1, "completed"), (2, "credited"), (3, "completed"), (4, "refunded")}


def test_the_guide_works_as_written(dev, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as free:
        guide = (ROOT / "docs/webhooks.md").read_text().replace("8000", str(free.getsockname()[1]))
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", guide, re.DOTALL))
    (tmp_path / "receiver.py").write_text(blocks["python"])
    wait = (
        f"until grep -q 'wallet 101 received 500' out || ((SECONDS > {PATIENCE_S})); do sleep 0.1"
    )
    script = f"exec >out\n{blocks['sh']}{wait}; done; kill $(jobs -p)"
    path = os.pathsep.join([str(BINARY.parent), os.path.dirname(sys.executable), os.defpath])
    env = {"PATH": path, "TOLLGATE_URL": dev.url}
    subprocess.run(["bash", "-c", script], cwd=tmp_path, env=env, check=True)
    assert "wallet 101 received 500" in (tmp_path / "out").read_text()


def test_it_follows_a_cluster_that_moves_while_its_receiver_is_down(receiver, start, tmp_path):
    with Fleet(BINARY, tmp_path) as fleet, ThreadPoolExecutor() as pool:
        fleet.init("--shards=1")
        fleet.up("--found")
        fleet.wait_until_healthy()
        fleet.client().open_wallets([1])
        token = fleet.run("token", "create", "hook", "--scopes=read").strip()
        access = {"TOLLGATE_CA": "secrets/ca.pem", "TOLLGATE_TOKEN": token}
        start(receiver.url, TOLLGATE_URL=f"https://{SUBNET}.1:18400", **access)
        receiver.answer = lambda _: (503, {"Retry-After": "1"})
        fleet.client().issue(key="before", to=1, amount=1)
        until(lambda: receiver.attempts)
        for host, (old, new) in enumerate(["ad", "be", "cf"], 4):
            replacing = pool.submit(
                fleet.run, "replace", old, f"--with={new}={SUBNET}.{host}:18400"
            )
            until(lambda new=new: new in fleet.machines)
            fleet.start(new)
            replacing.result(PATIENCE_S)
            fleet.kill([old])
            # It asks every 2 s, and an empty cluster can move faster than that.
            time.sleep(3)
        receiver.answer = lambda _: (200, {})
        fleet.client().issue(key="after", to=1, amount=2)
        until(lambda: [it["amount"] for it in receiver.events() if it["type"] != "term"] == [1, 2])
