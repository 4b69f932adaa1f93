"""The API's calls, each written to the record with its answer.

A call's `sent` is read before its first byte leaves and `answered` after its last has come, on one
monotonic clock. A slow recorder can only widen that interval, so it cannot cause a false breach.
"""

import asyncio
import copy
import json
import time
from collections import Counter
from urllib.parse import urlencode

from .web import LOST, Gateway

# A gateway answers `unavailable` after 5 s.
CALL_LIMIT_S = 7
SHUN_S = 1
TERMINAL = {"completed", "refunded", "partly_refunded", "reverted", "rejected"}
PATHS = {"payment": "/v1/transfers", "issue": "/v1/issues", "redemption": "/v1/redemptions"}


class Record:
    """A file of JSON lines. README.md lists their kinds."""

    def __init__(self, path):
        self.file = open(path, "w")
        self.began = time.monotonic()

    def now(self):
        return round(time.monotonic() - self.began, 6)

    def write(self, line, **fields):
        entry = {"line": line, "at": self.now(), **fields}
        self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")
        return entry


class Api:
    def __init__(self, urls, ca, token, record, rng):
        self.connect(urls, ca, token)
        self.failed_at = [-SHUN_S] * len(urls)
        self.usable = range(len(urls))
        self.record, self.rng = record, rng
        self.terms = Counter()  # by shard: the highest in which a status has shown a leader
        self.tokens = {}  # further ones by name, each with its `token`, its `id` and the `wallets` that it is tied to
        self.shown = None

    def connect(self, urls, ca, token):
        self.gateways, self.token = [Gateway(url, ca) for url in urls], token

    def through(self, gateways):
        narrowed = copy.copy(self)
        narrowed.usable = gateways
        return narrowed

    def showing(self, name):
        """The same, with that one of the further tokens for all that moves or holds money."""
        narrowed = copy.copy(self)
        narrowed.shown = name
        return narrowed

    async def act(self, wallets, path, body=None, key=None):
        """Posts with any token that may change these wallets. The call names it as `by`, unless it is the main one."""
        able = [name for name, it in self.tokens.items() if not it["wallets"] or it["wallets"].issuperset(wallets)]
        if name := self.shown or self.rng.choice([None, *able]):
            return {**await self.exchange("POST", path, body, self.tokens[name]["token"], key=key), "by": name}
        return await self.exchange("POST", path, body, key=key)

    def pick(self):
        well = [n for n in self.usable if self.record.now() - self.failed_at[n] >= SHUN_S]
        return self.rng.choice(well or self.usable)

    def headers(self, token=None):
        token = self.token if token is None else token
        return {"Authorization": f"Bearer {token}"} if token else {}

    async def exchange(self, method, path, body=None, token=None, limit_s=CALL_LIMIT_S, key=None):
        """One request, not yet recorded. Its `code` is None if no answer came. `key` goes in a header."""
        gateway = self.pick()
        sending = self.headers(token) | ({"Idempotency-Key": key} if key else {})
        call = {"gateway": gateway, "sent": self.record.now(), "code": None, "body": {}}
        try:
            async with asyncio.timeout(limit_s):
                code, headers, content = await self.gateways[gateway].request(method, path, sending, body)
        except LOST:
            self.failed_at[gateway] = self.record.now()
        else:
            call.update(code=code, body=json.loads(content))
            if hint := headers.get("tollgate-leader"):
                call.update(hint=hint)
            if code >= 400:
                call.update(type=headers.get("content-type"), retry_after=headers.get("retry-after"))
        return {**call, "answered": self.record.now()}

    async def call(self, line, method, path, body=None, **about):
        return self.record.write(line, **about, **await self.exchange(method, path, body))

    async def send(self, kind, request):
        """Puts the key in the body or in the header, at random, so that resends mix the two."""
        body = dict(request)
        key = body.pop("key") if self.rng.random() < 0.5 else None
        call = await self.act([owner(transfer_id(kind, request))], PATHS[kind], body, key)
        return self.record.write("send", kind=kind, request=request, **call)

    async def cancel(self, request):
        """It is answered as a fast resend would be, and is recorded as one."""
        request = {**request, "tier": "fast"}
        call = await self.act([request["from"]], "/v1/transfers/cancel", request)
        return self.record.write("send", kind="payment", request=request, cancel=True, **call)

    async def send_batch(self, requests):
        """Records each payment as if it had been sent alone, which is how a batch promises to answer."""
        call = await self.act([request["from"] for request in requests], "/v1/transfers/batch", {"transfers": requests})
        results = call["body"]["results"] if call["code"] == 200 else [call["body"]] * len(requests)
        calls = []
        for request, body in zip(requests, results, strict=True):
            alone = {**call, "body": body, "code": body["status"] if "code" in body else call["code"]}
            calls.append(self.record.write("send", kind="payment", request=request, batch=True, **alone))
        return calls

    async def authorize(self, request):
        call = await self.act([request["from"]], "/v1/holds", request)
        return self.record.write("hold", act="authorize", id=transfer_id("hold", request), request=request, **call)

    async def void(self, id):
        return self.record.write("hold", act="void", id=id, **await self.act([owner(id)], f"/v1/holds/{id}/void"))

    async def read_hold(self, id):
        return await self.call("hold", "GET", f"/v1/holds/{id}", act="read", id=id)

    async def look_up(self, id, ticket=None, wait=None):
        query = {"ticket": ticket, "wait": wait, "timeout_ms": wait and 3000}
        query = urlencode({name: value for name, value in query.items() if value})
        return await self.call("lookup", "GET", f"/v1/transfers/{id}?{query}", id=id, ticket=bool(ticket))

    async def read(self, wallet):
        return await self.call("read", "GET", f"/v1/wallets/{wallet}", wallet=wallet)

    async def close_wallet(self, wallet):
        return await self.call("close", "DELETE", f"/v1/wallets/{wallet}", wallet=wallet)

    async def audit(self):
        return await self.call("audit", "POST", "/v1/checkpoints")

    async def status(self):
        call = await self.exchange("GET", "/v1/status", limit_s=3)
        for shard in call["body"].get("shards", []):
            if shard["leader"] is not None:
                self.terms[shard["shard"]] = max(self.terms[shard["shard"]], shard["term"])
            for replica in shard["replicas"]:
                del replica["activity"]
        return self.record.write("status", **call)


async def insist(attempt, done=lambda call: call["code"] == 200):
    """Repeats a call until it is done. The caller sets the deadline."""
    pause_s = 0.05
    while not done(call := await attempt()):
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 1)
    return call


def is_terminal(call):
    return call["code"] == 200 and call["body"]["status"] in TERMINAL


def owner(id):
    return int(id.partition(":")[0])


def transfer_id(kind, request):
    return f"{request['to' if kind == 'issue' else 'from']}:{request['key']}"
