"""Open bugs of docs/known-issues.md that take real processes to show."""

import httpx
import pytest
from conftest import PATIENCE_S, dev_cluster
from released.cluster import wait_until

from tollgate import new_key


class Symptom(Exception):
    """The bug has shown. Any other exception fails its test."""


def open_bug(number: int) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Symptom, reason=f"open bug {number}")


@open_bug(412)
def test_a_void_that_overtakes_its_hold_leaves_nothing_held() -> None:
    with dev_cluster("--shards=1", "--replicas=3") as dev, dev.client() as ledger:
        payer, key = dev.wallet(0, funds=100), new_key()
        void = f"{dev.url}/v1/holds/{payer}:{key}/void"
        wait_until(
            "the shard has answered the void",
            lambda: httpx.post(void, timeout=PATIENCE_S).status_code in (200, 404),
        )
        assert ledger.authorize(key=key, payer=payer, amount=60).id == f"{payer}:{key}"
        if held := ledger.wallet(payer).held:
            raise Symptom(f"{held} is held after the void")
