"""`tollgate webhook`, while its receiver fails, it is killed, and so are leaders."""

import base64
import hmac
import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from testbed.cluster import Process

from .caller import SHARDS, Caller, alone, expect, until
from .holds import lose_leader
from .traffic import Traffic
from .troubles import double_while_machines_die

KEY = os.urandom(32)
CRASHES = 4
DEAD, RECEIVER = "127.0.0.2", "127.0.0.3"


class Receiver(BaseHTTPRequestHandler):
    """Notes each request. It refuses, redirects or hangs up on a few."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        (status,) = random.choices([204, 500, 302, None], [200, 1, 1, 1])
        if len(body) == int(self.headers["content-length"]):
            self.server.requests.append((self.headers, body, status))
        if status:
            self.send_response(status)
            self.send_header("location", "/")
            self.end_headers()

    def log_message(self, *_):
        pass


def delivered(requests):
    """Holds the requests against the promises, and returns the accepted events by shard and number."""
    accepted, last, ids, bodies = {}, Counter(), {}, {}
    for headers, body, status in requests:
        id, data = headers["webhook-id"], json.loads(body)["data"]
        digest = hmac.digest(KEY, f"{id}.{headers['webhook-timestamp']}.".encode() + body, "sha256")
        assert headers["webhook-signature"] == f"v1,{base64.b64encode(digest).decode()}"
        assert ids.setdefault(body, id) == id, f"a repeat has another ID: {body}"
        assert bodies.setdefault(id, body) == body, f"two messages have the ID {id}"
        events = data if isinstance(data, list) else [data]
        shard, first = events[0]["shard"], events[0]["number"]
        # The upper half of a doubled shard goes on from its parent's numbers.
        if shard >= SHARDS:
            last.setdefault(shard, first - 1)
        assert first <= last[shard] + 1, f"shard {shard} skipped from {last[shard]} to {first}"
        for number, event in enumerate(events, first):
            expect(event, shard=shard, number=number)
            if status == 204:
                assert accepted.setdefault((shard, number), event) == event
                last[shard] = max(last[shard], number)
    return accepted


def prepare(it, host, *options):
    """Starts a receiver, and returns it with a webhook that has yet to be started."""
    server = ThreadingHTTPServer((RECEIVER, 0), Receiver)
    server.requests, folder = [], it.cluster.folder
    threading.Thread(target=server.serve_forever, daemon=True).start()
    command = [it.cluster.binary, "webhook", f"http://{host}:{server.server_port}", f"--dir={folder}/webhook"]
    machine = it.cluster.file["machines"][0]
    webhook = Process("webhook", [*command, "--from-start", *options], machine, [], folder / "webhook.log")
    secret = f"whsec_{base64.b64encode(KEY).decode()}"
    webhook.environment = it.cluster.environment() | {"TOLLGATE_WEBHOOK_SECRET": secret, "NO_PROXY": host}
    return server, webhook


def deliver_through_crashes(it, *options, trouble=lose_leader):
    server, webhook = prepare(it, RECEIVER, *options)
    with Traffic(it) as traffic:
        for _ in range(CRASHES):
            webhook.start()
            traffic.wait_for_more()
            trouble(it)
            time.sleep(random.uniform(0.2, 1))
            assert webhook.child.poll() is None, webhook.log.read_text()
            webhook.kill()
    webhook.start()
    traffic.check()
    lasts = {it.issue(it.wallet(shard), 1)["id"] for shard in range(SHARDS) for _ in range(2)}
    until(lambda: lasts <= {each.get("id") for each in delivered(server.requests[:]).values()}, "all had come")
    webhook.kill()
    events = delivered(server.requests)
    for wallet in traffic.wallets:
        change = sum(
            each.get("amount", 0) * ((each.get("credit") == wallet) - (each.get("debit") == wallet))
            for each in events.values()
        )
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=change)


@alone("D103 D104")
def a_webhook_skips_no_event_and_names_its_repeats(it):
    deliver_through_crashes(it)


@alone("D103 D104")
def nor_does_one_that_sends_batches(it):
    deliver_through_crashes(it, "--batch=7")


@alone("D103 D136", is_shared=True)
def nor_does_one_whose_shards_are_doubled(it: Caller) -> None:
    troubles = [lose_leader, lambda it: double_while_machines_die(it, 2 * SHARDS), Caller.heal, Caller.heal]
    deliver_through_crashes(it, trouble=lambda it: troubles.pop(0)(it))


@alone("D103", may_cut=True)
def a_dead_first_address_does_not_hide_a_receiver(it):
    (hosts := it.cluster.folder / "hosts").write_text(f"{DEAD} shop\n{RECEIVER} shop\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    wall = f"table ip wall {{ chain in {{ type filter hook input priority 0; ip daddr {DEAD} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=wall, text=True, check=True)
    server, webhook = prepare(it, "shop", "--timeout=2s")
    webhook.start()
    until(lambda: server.requests, "the second address was tried", 15)
    webhook.kill()
