"""What clients were told, and the check that a later release tells them the same."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import httpx

from tollgate import new_key

from .cluster import Cluster, wait_until

Json = dict[str, Any]

SHARDS = 4
# One wallet on each shard that is never opened.
UNOPENED = range(9000, 9000 + SHARDS)


@dataclass
class Record:
    # Each has a `path`, a `body`, and the `answer` that a resend must get.
    requests: list[Json] = field(default_factory=list)
    # What each path must answer to a GET: wallets, pages of history by their cursors, and tickets.
    reads: dict[str, Json] = field(default_factory=dict)
    # The committed events with which each of these streams must begin.
    streams: list[Json] = field(default_factory=list)
    # The IDs whose events may follow those.
    in_flight: list[str] = field(default_factory=list)
    # What a read and a payment must be answered with each token, as HTTP statuses.
    tokens: dict[str, list[int]] = field(default_factory=dict)
    # The lines of `tollgate set` for the values that were changed with it.
    live_settings: list[str] = field(default_factory=list)
    issued: int = 0
    # The audit's sums for each asset but the default.
    assets: Json = field(default_factory=dict)
    # Holds that must be active until they expire.
    holds: list[Json] = field(default_factory=list)
    # Each has its command's `arguments`, its `payer`, its `total`, and how much of that is `paid`.
    payrolls: list[Json] = field(default_factory=list)


def ask(gateway: httpx.Client, method: str, path: str, body: object = None) -> httpx.Response:
    """Sends a request until it gets a lasting answer."""
    answers = []

    def is_answered() -> bool:
        answers.append(gateway.request(method, path, json=body))
        return answers[-1].status_code not in (429, 503)

    wait_until(f"{method} {path} {body} is answered", is_answered)
    return answers[-1]


def read_events(gateway: httpx.Client, shard: int, cursor: str) -> Iterator[tuple[str, Json]]:
    """Gives a shard's committed events after `cursor`, each with its own cursor.

    A redemption that is rejected marks their end.
    """
    end = ask(
        gateway, "POST", "/v1/redemptions", {"key": new_key(), "from": UNOPENED[shard], "amount": 1}
    ).json()
    with gateway.stream("GET", "/v1/events", params={"shard": shard, "cursor": cursor}) as stream:
        stream.raise_for_status()
        for name, _, value in (line.partition(": ") for line in stream.iter_lines()):
            if name == "id":
                cursor = value
            elif name == "data" and (event := json.loads(value)).get("number"):
                yield cursor, event
                if event.get("id") == end["id"]:
                    return
    raise AssertionError(f"shard {shard}'s stream ended at {cursor}")


def try_token(cluster: Cluster, token: str, request: Json) -> list[int]:
    with cluster.connect(token) as gateway:
        read = ask(gateway, "GET", f"/v1/wallets/{request['body']['from']}")
        return [
            read.status_code,
            ask(gateway, "POST", request["path"], request["body"]).status_code,
        ]


def live_settings(cluster: Cluster) -> list[str]:
    return [line for line in cluster.run("set").splitlines() if "(tollgate set)" in line]


def first_payment(record: Record) -> Json:
    return next(it for it in record.requests if it["answer"].get("kind") == "payment")


def assert_same(found: Any, recorded: Any, place: str) -> None:
    """Later releases may add fields to an object, and change nothing else."""
    if isinstance(recorded, dict):
        for name, value in recorded.items():
            assert name in found, f"{place} lacks {name}: {found}"
            assert_same(found[name], value, f"{place}.{name}")
    elif isinstance(recorded, list):
        assert len(found) == len(recorded), (
            f"{place} has {len(found)} items, and had {len(recorded)}"
        )
        for index, item in enumerate(recorded):
            assert_same(found[index], item, f"{place}[{index}]")
    else:
        assert found == recorded, f"{place} is {found}, and was {recorded}"


def check_tokens(cluster: Cluster, record: Record) -> None:
    for token, statuses in record.tokens.items():
        assert_same(try_token(cluster, token, first_payment(record)), statuses, token)


def check(cluster: Cluster, record: Record) -> None:
    """Sends every old key again, and finds every balance and event. It moves no money."""
    with cluster.connect() as gateway:
        for request in record.requests:
            answer = ask(gateway, "POST", request["path"], request["body"]).json()
            assert_same(answer, request["answer"], f"the answer to {request['body']}")
        for path, recorded in record.reads.items():
            assert_same(ask(gateway, "GET", path).json(), recorded, path)
        for stream in record.streams:
            events = [event for _, event in read_events(gateway, stream["shard"], stream["cursor"])]
            count = len(stream["events"])
            assert_same(
                events[:count], stream["events"], f"shard {stream['shard']} from {stream['cursor']}"
            )
            for event in events[count:]:
                assert (
                    event["type"] == "term"
                    or event["id"] in record.in_flight
                    or event["from"] in UNOPENED
                ), event
        audit = ask(gateway, "POST", "/v1/checkpoints").json()
        assert_same(audit, {"balanced": True, "issued": record.issued, "escrow": 0}, "the audit")
        assert_same(audit.get("assets", {}), record.assets, "the audit's assets")
        for hold in record.holds:
            is_over = time.time() * 1000 > hold["expires_at_ms"]
            end = {"status": "expired", "remaining": 0, "released": hold["remaining"]}
            found = ask(gateway, "GET", f"/v1/holds/{hold['id']}").json()
            assert_same(found, hold | end if is_over else hold, hold["id"])
    check_tokens(cluster, record)
    assert_same(live_settings(cluster), record.live_settings, "the live settings")
