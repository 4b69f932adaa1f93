"""Runs through the Python client."""

import pytest

from tollgate import Row, Run, TollgateError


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
