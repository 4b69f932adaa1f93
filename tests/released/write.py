"""Makes a release store a little of everything, and records what a later one must find."""

import csv
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

import httpx

from tollgate import new_key

from .cluster import Cluster, wait_until
from .record import (
    SHARDS,
    UNOPENED,
    Json,
    Record,
    ask,
    check_tokens,
    live_settings,
    read_events,
)

# Two groups of three, so that some shards can go on while the others are down.
MACHINES = [f"m{number}=127.13.0.{number + 1}:17400" for number in range(6)]
# Under these, a machine that is merely busy causes no election, downgrade or timeout.
PATIENT = [
    "heartbeat_ms=100",
    "election_timeout_ms=1500",
    "pending_timeout_ms=60000",
    "caps.age_ms=60000",
]
SHAPE = ["--replicas=3", *(f"--set={setting}" for setting in PATIENT)]
INIT = ["init", "--base-port=17401", *SHAPE, *MACHINES]
NEW = [f"--shards={SHARDS}", "--set=snapshot_bytes=1024"]
NO_MORE_SNAPSHOTS = 32 << 20
INSTANT_MAX = 50
# The first wallet of the first workload. It is on shard 0.
PAYER = 100


class Writer:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.record = cluster, Record()
        self.wallets: list[int] = []

    @cached_property
    def gateway(self) -> httpx.Client:
        self.cluster.wait_until_healthy()
        return self.cluster.connect()

    def stop(self) -> None:
        self.gateway.close()
        del self.gateway
        self.cluster.stop()

    def call(self, method: str, path: str, body: object = None) -> Json:
        answer: Json = ask(self.gateway, method, path, body).raise_for_status().json()
        return answer

    def send(self, path: str, body: Json) -> Json:
        answer = self.call("POST", path, body)
        self.record.requests.append({"path": path, "body": body, "answer": answer})
        return answer

    def pay(
        self, payer: int, payee: int, amount: int, tier: str = "safe", key: str | None = None
    ) -> Json:
        body = {"key": key or new_key(), "from": payer, "to": payee, "amount": amount, "tier": tier}
        return self.send("/v1/transfers", body)

    def keep_ticket(self, answer: Json, status: str) -> None:
        assert answer["ticket"], answer
        path = f"/v1/transfers/{answer['id']}?wait=safe&ticket={answer['ticket']}"
        self.record.reads[path] = {"status": status, "to": answer["to"], "amount": answer["amount"]}

    def grant(self, name: str, statuses: list[int], *flags: str) -> None:
        self.record.tokens[self.cluster.run("token", "create", name, *flags).strip()] = statuses

    def administer(self) -> None:
        """Makes tokens, revokes one, and changes a live setting."""
        self.cluster.wait_until_healthy()
        self.grant("reader", [200, 403], "--scopes=read")
        self.grant("shop", [200, 200], "--scopes=read,transfer")
        self.grant("gone", [401, 401], "--scopes=read,transfer,issue,admin")
        self.cluster.run("token", "revoke", "gone")
        self.cluster.run("set", f"caps.amount={INSTANT_MAX}")

    def work(self, first: int, has_dated_keys: bool) -> None:
        """Brings about each outcome that needs no failure, with wallets from `first` on."""

        def key(name: str) -> str:
            return new_key() if has_dated_keys else name

        wallets = list(range(first, first + 3 * SHARDS))
        self.pay(first, first + 1, 1, key=key("before-opening"))
        self.call("POST", "/v1/wallets", {"ids": wallets})
        self.wallets += wallets
        for closed in wallets[-SHARDS:]:
            ask(self.gateway, "DELETE", f"/v1/wallets/{closed}").raise_for_status()
        for shard, payer in enumerate(wallets[:SHARDS]):
            near, far = payer + SHARDS, first + (shard + 1) % SHARDS
            self.send("/v1/issues", {"key": key("deposit"), "to": payer, "amount": 10**12 + shard})
            self.send("/v1/redemptions", {"key": key("k" * 64), "from": payer, "amount": 7})
            for name, payee in [("near", near), ("far", far)]:
                self.keep_ticket(
                    self.pay(payer, payee, 11, "instant", key(f"instant-{name}")), "completed"
                )
                self.pay(payer, payee, INSTANT_MAX + 1, "instant", key(f"downgraded-{name}"))
                self.pay(payer, payee, 300, "fast", key(f"fast-{name}"))
                self.pay(payer, payee, 70_000, "safe", key(f"safe-{name}"))
            for payee in [
                payer + 2 * SHARDS,
                far + 2 * SHARDS,
                UNOPENED[shard],
                UNOPENED[far % SHARDS],
            ]:
                self.pay(payer, payee, 13, key=key(f"unpayable-{payee}"))
            self.pay(near, payer, 10**15, key=key("overdraft"))

    def observe(self) -> None:
        """Records all that the cluster says now. Nothing may be in flight."""
        record = self.record
        for request in record.requests:
            request["answer"] = without_prose(
                ask(self.gateway, "POST", request["path"], request["body"])
            )
        record.reads = {
            path: without_prose(ask(self.gateway, "GET", path)) for path in record.reads
        }
        for wallet in self.wallets:
            paths = [f"/v1/wallets/{wallet}"]
            if cursor := self.call("GET", f"/v1/wallets/{wallet}/history?limit=2")["next"]:
                paths.append(f"/v1/wallets/{wallet}/history?cursor={cursor}")
            record.reads |= {path: self.call("GET", path) for path in paths}
        for shard in range(SHARDS):
            cursors, events = zip(*read_events(self.gateway, shard, "start"), strict=True)
            record.streams.append({"shard": shard, "cursor": "start", "events": list(events)})
            record.streams.append(
                {"shard": shard, "cursor": cursors[-6], "events": list(events[-5:])}
            )
        check_tokens(self.cluster, record)
        record.live_settings = live_settings(self.cluster)
        assert record.live_settings
        audit = self.call("POST", "/v1/checkpoints")
        record.issued, record.assets = audit["issued"], audit.get("assets", {})

    def expect_end(self, request: Json) -> None:
        """Adds to what was observed the end that a later fast payment from `PAYER` must come to."""
        body, reads = request["body"], self.record.reads
        is_payable = body["to"] in self.wallets
        self.record.in_flight.append(request["answer"]["id"])
        body["tier"], request["answer"] = (
            "safe",
            {"status": "completed" if is_payable else "refunded"},
        )
        if is_payable:
            reads[f"/v1/wallets/{PAYER}"]["final"] -= body["amount"]
            reads[f"/v1/wallets/{body['to']}"]["final"] += body["amount"]


def without_prose(answer: httpx.Response) -> Json:
    return {name: value for name, value in answer.json().items() if name != "detail"}


def found(writer: Writer, *flags: str) -> None:
    """Leaves a running cluster with a retention, and snapshots and text keys from before that."""
    cluster = writer.cluster
    cluster.run(*INIT, *NEW)
    cluster.up("--found", *flags)
    writer.administer()
    writer.work(PAYER, has_dated_keys=False)
    writer.work(200, has_dated_keys=True)
    writer.stop()
    cluster.change_settings(snapshot_bytes=NO_MORE_SNAPSHOTS, retention_hours=24.0)
    cluster.up()
    writer.work(300, has_dated_keys=True)


def write_folders(writer: Writer, *flags: str) -> Record:
    """Leaves folders as a crash does, with a move in the logs' tails and money in escrow."""
    cluster = writer.cluster
    found(writer, *flags)
    snapshots = {path: path.read_bytes() for path in cluster.folder.glob("*/*/*/snapshot")}
    groups = [{seat["machine"] for seat in shard["seats"]} for shard in cluster.file["shards"]]
    away = next(shard for shard, group in enumerate(groups) if group.isdisjoint(groups[0]))
    cluster.run("move", "0.2", f"--to={min(groups[away])}")
    writer.pay(PAYER, PAYER + away, 19)
    writer.send(
        "/v1/transfers/cancel", {"key": new_key(), "from": PAYER, "to": PAYER + away, "amount": 17}
    )
    writer.observe()

    cluster.kill(groups[away])
    for payee in [PAYER + away, UNOPENED[away]]:
        assert writer.pay(PAYER, payee, 23, "fast")["status"] == "debited"
        writer.expect_end(writer.record.requests[-1])
    cluster.kill()
    stayed = [path for path in snapshots if path.parent.name != "0.2"]
    assert stayed and all(path.read_bytes() == snapshots[path] for path in stayed), (
        "a snapshot covers the move"
    )
    return writer.record


def write_forgetful_folder(writer: Writer) -> Record:
    """Leaves a dev cluster that has forgotten its first events, and now keeps a century."""
    cluster = writer.cluster
    cluster.dev(*SHAPE, *NEW, "--machines=3", "--set=retention_hours=0.002")
    writer.administer()
    writer.work(PAYER, has_dated_keys=True)

    def has_forgotten(shard: int) -> bool:
        writer.pay(PAYER + shard, PAYER + shard + SHARDS, 1)
        history = writer.call("GET", f"/v1/wallets/{PAYER + shard}/history?limit=1000")
        return history["next"] is None and all(event["number"] > 20 for event in history["events"])

    wait_until(
        "every shard has forgotten", lambda: sum(map(has_forgotten, range(SHARDS))) == SHARDS
    )
    writer.stop()
    cluster.dev("--set=retention_hours=1000000", f"--set=snapshot_bytes={NO_MORE_SNAPSHOTS}")
    writer.work(200, has_dated_keys=True)
    writer.observe()
    assert writer.record.requests[0]["answer"]["code"] == "expired"
    assert all(stream["events"][0]["number"] > 1 for stream in writer.record.streams)
    writer.stop()
    return writer.record


def write_backup(writer: Writer, is_incremental: bool = False) -> Record:
    """Leaves a `backup` with money in escrow in the cluster's folder, and its `export`."""
    cluster = writer.cluster
    found(writer)
    if is_incremental:
        cluster.run("backup", "base")
        writer.work(400, has_dated_keys=True)
    flags = ["--base=base"] if is_incremental else []
    writer.observe()
    record, observed = writer.record, len(writer.record.requests)

    def has_escrow() -> bool:
        for name in ["backup", "export"]:
            shutil.rmtree(cluster.folder / name, ignore_errors=True)
        with ThreadPoolExecutor() as pool:
            backup = pool.submit(cluster.run, "backup", "backup", *flags)
            while not backup.done():
                writer.pay(PAYER, PAYER + 1 + len(record.requests) % (SHARDS - 1), 29, "fast")
            backup.result()
        cluster.run("export", "export", "--from=backup")
        return bool(rows(cluster.folder / "export/escrow.csv"))

    wait_until("a backup has escrow", has_escrow)
    in_backup = {row["id"] for row in rows(cluster.folder / "export/history.csv")}
    lost = writer.pay(PAYER, PAYER + 1, 31, "instant")
    writer.keep_ticket(lost, "reverted")
    record.in_flight.append(lost["id"])
    record.requests[observed:] = [
        it for it in record.requests[observed:] if it["answer"]["id"] in in_backup
    ]
    for request in record.requests[observed:]:
        writer.expect_end(request)
    # A stream's cursor names its cluster, and a restore makes a new one.
    record.streams = [stream for stream in record.streams if stream["cursor"] == "start"]
    return record


def rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))
