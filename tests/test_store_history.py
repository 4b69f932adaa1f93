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


def issue_until_forgotten(dev, wallet=1):
    """Gives the ID of an issue, once the replicas have forgotten all before it."""
    answers = []
    # An event is a little younger than its key.
    for _ in range(2):
        answer, resend = post(dev, "issues", to=wallet, amount=5)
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


def test_a_hold_that_ended_after_its_store_was_detached_is_not_called_rejected(start, tmp_path):
    """Bug 717."""

    def read(hold):
        answer = httpx.get(f"{dev.url}/v1/holds/{hold}", timeout=PATIENCE_S).json()
        return answer.get("code") or answer["status"]

    def void(hold):
        httpx.post(f"{dev.url}/v1/holds/{hold}/void", timeout=PATIENCE_S).raise_for_status()

    with start("--shards=1", *SHAPE, f"--store={(tmp_path / 'store').as_uri()}") as dev:
        dev.run(BINARY, "wallet", "open", "1")
        post(dev, "issues", to=1, amount=100)
        with dev.client() as ledger:
            early, late = (ledger.authorize(key=new_key(), payer=1, amount=1).id for _ in range(2))
        void(early)
        issue_until_forgotten(dev)
        dev.run(BINARY, "store", "detach")
        unstored = f"{dev.url}/v1/transfers/{issue_until_forgotten(dev)}"
        wait_until(
            "there is a gap", lambda: httpx.get(unstored, timeout=PATIENCE_S).is_client_error
        )
        assert read(late) == "active"
        void(late)
        assert (read(early), read(late)) == ("voided", "expired")


def test_history_is_served_after_its_store_was_detached(start, tmp_path):
    first, second = (tmp_path / it for it in ["first", "second"])

    def get(dev, path, **query):
        return httpx.get(f"{dev.url}/v1/{path}", params=query, timeout=PATIENCE_S)

    def history(dev, name):
        """What is known of the time until `ended_ms`."""
        answers = [dev.run(BINARY, "statement", it, f"--until={ended_ms}") for it in "123"]
        for order in ["newest", "oldest"]:
            query = {"to_ms": ended_ms, "order": order, "limit": 2}
            while True:
                answers.append(page := get(dev, "wallets/1/history", **query).json())
                if not page["next"]:
                    break
                query["cursor"] = page["next"]
        answers += [get(dev, f"wallets/{it}", at_ms=ended_ms).json() for it in "124"]
        answers += [get(dev, f"transfers/{it}").json() for it in ids]
        dev.run(BINARY, "export", str(tmp_path / name), f"--until={ended_ms}")
        return answers, [it.read_text() for it in sorted((tmp_path / name).iterdir())]

    def now_ms():
        return get(dev, "status").json()["at_ms"]

    with start("--shards=2", *SHAPE, f"--store={first.as_uri()}") as dev:
        dev.run(BINARY, "wallet", "open", "1", "2", "3", "4")
        ids = [post(dev, "issues", to=1, amount=100)[0]["id"]]
        for payee, amount in [(2, 7), (3, 8), (2, 1_000)]:
            payment = {"from": 1, "to": payee, "amount": amount, "tier": "safe"}
            ids.append(post(dev, "transfers", **payment)[0]["id"])
        issue_until_forgotten(dev)
        ended_ms = now_ms()
        issue_until_forgotten(dev)
        before = history(dev, "before")
        assert all(it in before[0][0] for it in ids[:3]) and ids[1] in before[1][1]

        dev.run(BINARY, "store", "detach")
        unstored = [issue_until_forgotten(dev, wallet) for wallet in [1, 2]]
        for id in unstored:
            wait_until("it is forgotten", lambda it=id: get(dev, f"transfers/{it}").is_client_error)
        late_ms = now_ms()

    with start() as dev:
        assert history(dev, "detached") == before
        # Nothing is made up for the gap, in which that payment may have been refunded.
        assert get(dev, "wallets/1/history", from_ms=ended_ms, to_ms=late_ms).status_code == 410
        refund = {"from": 2, "to": 1, "amount": 1, "refund_of": ids[1]}
        assert post(dev, "transfers", **refund)[0]["reason"] == "payment_expired"

        dev.run(BINARY, "store", "attach", second.as_uri())
        later = issue_until_forgotten(dev)
        assert get(dev, f"transfers/{later}").json()["status"] == "completed"
        assert history(dev, "attached") == before
