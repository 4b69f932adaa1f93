"""Runs through the Python client."""

import httpx
import pytest

from tollgate import Client, Row, Run, TollgateError


def test_a_run_is_paid_once_and_other_rows_need_its_revision(dev):
    ledger, firm, ann = dev.client(), dev.wallet(0, 100), dev.wallet(1)
    rows = [Row(payer=firm, payee=ann, amount=10, reference="January")]
    assert ledger.pay_run("jan", rows, owner=firm, dry_run=True).status == "ready"
    for earlier in (False, True):
        paid = ledger.pay_run("jan", iter(rows), owner=firm, count=1, total=10)
        assert (paid.status, paid.rows[0].earlier) == ("completed", earlier)

    rows.append(Row(payer=firm, payee=ann, amount=5))
    with pytest.raises(TollgateError, match="conflict") as raised:
        ledger.pay_run("jan", rows, owner=firm)
    differences = Run.of_conflict(raised.value)
    assert [row.status for row in differences.rows] == ["completed", "conflict"]
    assert ledger.pay_run("jan", rows, owner=firm, amend=differences.revision).status == "completed"
    assert (len(ledger.run("jan", owner=firm).rows), ledger.wallet(ann).final) == (2, 15)
    with pytest.raises(TollgateError, match="not_found"):
        ledger.run("jan")


@pytest.mark.parametrize("status", ["declined", "incomplete", "completed"])
def test_unpaid_rows_are_in_doubt_while_an_earlier_try_may_pay_them(status):
    failures = [httpx.ReadTimeout("held up")]

    def gateway(request):
        if failures:
            raise failures.pop()
        run = {"name": "jan", "revision": 0, "status": status, "rows": [], "missing": []}
        return httpx.Response(200, json=run)

    ledger = Client("http://127.0.0.1:1", transport=httpx.MockTransport(gateway))
    if status != "completed":
        with pytest.raises(TollgateError, match="may still pay") as raised:
            ledger.pay_run("jan", [])
        assert raised.value.may_have_happened and Run.of_conflict(raised.value).status == status
    assert ledger.pay_run("jan", []).status == status
