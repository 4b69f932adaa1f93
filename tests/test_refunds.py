"""Refunds through the Python client, under a retention, and of payments that a release made."""

import re
import time
import uuid

from conftest import BINARY, ROOT, dev_cluster
from released.cluster import Cluster, wait_until
from released.record import ask
from released.save import unpack
from test_released import start

from tollgate import Payment, new_key


def test_the_client_refunds_a_leg_in_parts_and_by_no_more_than_it_paid(dev):
    buyer, seller, ledger = dev.wallet(0, 100), dev.wallet(1, 500), dev.client()
    order = ledger.transfer(key="order", payer=buyer, legs=[(seller, 10), (seller, 90)])
    refund = {"payer": seller, "refund_of": order.id, "leg": 1}
    first = ledger.transfer(key="a", amount=60, tier="fast", **refund)
    assert (first.status, first.payee, first.leg) == ("debited", buyer, 1)
    assert ledger.settle(first).status == "completed"
    assert ledger.cancel(key="b", amount=30, **refund).reason == "cancelled"
    rest = ledger.batch([Payment(key=str(amount), amount=amount, **refund) for amount in (31, 30)])
    assert [each.reason for each in rest] == ["exceeds_payment", None]
    counted = [each for each in ledger.history(seller) if each.type == "counted"]
    left = [(each.refund_of, each.json["refundable"]) for each in counted]
    assert left == [(order.id, 0), (order.id, 30)]


def test_a_retention_forgets_no_refund_before_its_payment_has_expired():
    with dev_cluster("--shards=2", "--replicas=1", "--set=retention_hours=0.002") as dev:
        buyer, seller, ledger = dev.wallet(0, 100), dev.wallet(1, 500), dev.client()
        # The payment's key outlives that of its refund.
        ahead = uuid.UUID(int=uuid.UUID(new_key()).int + (4_000 << 80))
        order = ledger.transfer(key=str(ahead), payer=buyer, payee=seller, amount=100)
        reasons = []

        def has_expired():
            refund = ledger.transfer(key=new_key(), payer=seller, refund_of=order.id, amount=60)
            reasons.append(refund.reason)
            return refund.reason == "payment_expired"

        wait_until("the payment has expired", has_expired)
        assert time.time() > (ahead.int >> 80) / 1000 + 7
        assert (reasons[0], set(reasons[1:-1])) == (None, {"exceeds_payment"})


def test_payments_of_the_first_release_are_refunded_once(tmp_path):
    record = unpack("folder-13-shared", tmp_path)
    paid = {
        "{from}:{key}".format_map(each["body"]): each["body"]
        for each in record.requests
        if (each["path"], each["answer"]["status"]) == ("/v1/transfers", "completed")
    }
    assert sum(len(each["key"]) == len(new_key()) for each in paid.values()) > 4
    with Cluster(BINARY, tmp_path) as cluster:
        for is_copy, reason in [(True, None), (False, "exceeds_payment")]:
            start(cluster, "--leave-old-version", is_copy=is_copy)
            with cluster.connect() as gateway:
                for id, each in paid.items():
                    funds = {"key": new_key(), "to": each["to"], "amount": each["amount"]}
                    ask(gateway, "POST", "/v1/issues", funds).raise_for_status()
                    refund = {"key": new_key(), "from": each["to"], "refund_of": id}
                    refund["amount"] = each["amount"]
                    answer = ask(gateway, "POST", "/v1/transfers", refund).json()
                    # That cluster has a retention, and keys from before it.
                    is_dated = len(each["key"]) == len(new_key())
                    assert answer["reason"] == (reason if is_dated else "payment_expired")
            cluster.power_off()


def test_a_newcomer_who_follows_the_marketplace_guide_gets_its_statement():
    def untimed(text):
        # The three refunds of one batch may arrive in any order.
        text = re.sub(r"\d+(?=  from \d  \d:return-1)", "", text)
        return sorted(re.sub(r"\d{4}-\S+Z", "", text).splitlines())

    with dev_cluster() as dev:
        guide = (ROOT / "docs/marketplace.md").read_text().replace("127.0.0.1:7400", dev.url)
        for commands in re.findall(r"```sh\n(.*?)```", guide, re.S):
            printed = dev.run("bash", "-ec", re.sub("^tollgate", str(BINARY), commands))
    assert untimed(printed) == untimed(re.search(r"```text\n(.*?)```", guide, re.S)[1])
