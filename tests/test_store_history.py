"""History that some store has is served, whatever has been attached since. Bug 549."""

import shutil
import subprocess
from functools import partial

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster
from released.cluster import wait_until

from tollgate import new_key

SHAPE = ["--replicas=1", "--machines=1", "--set=retention_hours=0.001"]


@pytest.fixture
def start(tmp_path):
    """Starts the same cluster each time, with nothing in its caches."""
    (tmp_path / "cluster").mkdir()
    return partial(dev_cluster, kept=tmp_path / "cluster")


def attempt(dev, *arguments):
    return subprocess.run([BINARY, *arguments, f"--url={dev.url}"], capture_output=True, text=True)


def post(dev, path, **body):
    """Gives the answer, and a function that sends the request again."""

    def send(key):
        return httpx.post(f"{dev.url}/v1/{path}", json={"key": key} | body, timeout=PATIENCE_S)

    # On a busy machine a key can be too old when it first arrives.
    for key in (new_key() for _ in range(20)):
        if (answer := send(key).json()).get("status") in ("completed", "rejected"):
            return answer, partial(send, key)
    raise AssertionError(answer)


def issue_until_forgotten(dev):
    """Gives the ID of an issue to wallet 1, once the replicas have forgotten all before it."""
    answers = []
    # An event is a little younger than its key.
    for _ in range(2):
        answer, resend = post(dev, "issues", to=1, amount=5)
        wait_until("its key is too old", lambda it=resend: it().json().get("code") == "expired")
        answers.append(answer)
    return answers[0]["id"]


def test_history_is_served_after_its_store_has_moved_twice(start, tmp_path):
    first, second, third = (tmp_path / it for it in ["first", "second", "third"])

    def listed(store):
        return "".join(it.read_text() for it in store.rglob("files.csv"))

    with start("--shards=1", *SHAPE, f"--store={first.as_uri()}") as dev:
        dev.run(BINARY, "wallet", "open", "1")
        paid = issue_until_forgotten(dev)
    shutil.copytree(first, second)
    with start() as dev:
        dev.run(BINARY, "store", "attach", second.as_uri())
        # Bug 548. The original is still there, and may be the first to answer.
        wait_until("the list names the copy", lambda: str(first) not in listed(second))
    shutil.rmtree(first)
    with start() as dev:
        dev.run(BINARY, "store", "attach", third.as_uri())

    with start() as dev:
        wait_until("the payment is served", lambda: paid in attempt(dev, "statement", "1").stdout)
        wait_until("the list is written", lambda: str(second) in listed(third))
        assert str(first) not in listed(third)
        dev.run(BINARY, "store", "fetch", third.as_uri(), str(tmp_path / "fetched"))

    # Bug 546. A link to itself can be neither read nor taken for absent.
    shutil.rmtree(second)
    second.symlink_to(second)
    with start() as dev:
        named = f"in the earlier store {second}"
        status = partial(httpx.get, f"{dev.url}/v1/status", timeout=PATIENCE_S)
        wait_until("the status names it", lambda: named in str(status().json()["warnings"]))
