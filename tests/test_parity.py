"""The Python client and the command line have the HTTP API's filters and reports."""

import json
import subprocess
from itertools import islice

import httpx
import pytest
from conftest import BINARY, SHARDS

from tollgate import Client, Payment, TollgateError


def python_events(dev, count, **filters):
    events = dev.client().events(cursor="start", **filters)
    return list(islice((event.json for event in events if event.reference), count))


def watched_events(dev, count, shard, types):
    command = [BINARY, "watch", "--url", dev.url, "--from-start", "--json"]
    command += [f"--shard={shard}", f"--types={','.join(types)}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch:
        try:
            events = map(json.loads, watch.stdout)
            return list(islice((event for event in events if "reference" in event), count))
        finally:
            watch.terminate()


def test_events_are_filtered_by_shard_and_type(dev):
    ledger, alice, bob = dev.client(), dev.wallet(0, 10), dev.wallet(1)
    for key, payer, payee, amount in [
        ("in", alice, bob, 5),
        ("out", bob, alice, 1),
        ("too-much", bob, alice, 99),
        ("more", alice, bob, 1),
    ]:
        ledger.transfer(key=key, payer=payer, payee=payee, amount=amount, reference="ours")
    for read in (python_events, watched_events):
        for also in ([], ["withdrawn"]):
            events = read(dev, 3, shard=1, types=["any_credit", "rejected", *also])
            assert [event["key"] for event in events] == ["in", "too-much", "more"]
            assert read(dev, 1, shard=1, types=["rejected", *also])[0]["key"] == "too-much"


def test_a_wrong_filter_is_an_error(dev):
    for name, value in [("types", "paid"), ("shard", SHARDS)]:
        with pytest.raises(TollgateError, match="invalid_input"):
            next(dev.client().events(**{name: value}))
        command = [BINARY, "watch", "--url", dev.url, f"--{name}={value}"]
        ran = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert ran.returncode == 1 and name in ran.stderr


def test_a_filtered_stream_that_breaks_withdraws_only_what_was_still_pending():
    def stream(request):
        asked = request.url.params["types"].split(",")
        steps = [("pending", "1:a"), ("pending", "1:b"), ("credited", "1:a")]
        same = {"to": 2, "amount": 5, "credit": None, "debit": None}
        data = [json.dumps(same | {"type": type, "id": id}) for type, id in steps if type in asked]
        assert data
        text = "".join(f"id: c\nevent: e\ndata: {it}\n\n" for it in data)
        return httpx.Response(200, text=text, headers={"content-type": "text/event-stream"})

    first = next(Client(transport=httpx.MockTransport(stream)).events(types=["withdrawn"]))
    assert (first.type, first.id) == ("withdrawn", "1:b")


def test_python_reads_the_status_and_the_audit(dev):
    ledger = dev.client()
    before = ledger.audit()
    dev.wallet(0, 7)
    after = ledger.audit()
    assert after["balanced"] and after["issued"] == before["issued"] + 7
    assert len(ledger.status()["shards"]) == SHARDS


def test_python_reads_a_long_history_whole_in_few_requests(dev):
    class Counting(httpx.HTTPTransport):
        requests = 0

        def handle_request(self, request):
            self.requests += 1
            return super().handle_request(request)

    alice, bob, transport = dev.wallet(0, 1_200), dev.wallet(0), Counting()
    dev.client().batch(
        [Payment(key=f"k{n}", payer=alice, payee=bob, amount=1) for n in range(1_200)]
    )
    events = dev.client(transport=transport).history(bob, order="oldest")
    assert [event.balance_after for event in events] == list(range(1, 1_201))
    assert transport.requests < 1_200 / 100


def test_a_freeze_reports_every_wallet_that_it_froze_although_a_shard_is_down(dev):
    def wallet(*words):
        command = [BINARY, "wallet", "--url", dev.url, "--json", *words]
        ran = subprocess.run(command, capture_output=True, text=True)
        lines = map(json.loads, ran.stdout.splitlines())
        return ran.returncode, [line["id"] for line in lines if line["frozen"]]

    ids, span = range(5_000_000, 5_000_600), "5000000-5000599"
    dev.client().open_wallets(ids)
    assert wallet("freeze", span) == wallet("show", span) == (0, list(ids))
    assert wallet("unfreeze", span) == (0, [])
    dev.fault("lose-majority", 0)
    code, reported = wallet("freeze", span)
    assert code == 4 and reported
    assert wallet("show", *(str(id) for id in ids if id % SHARDS)) == (0, reported)
