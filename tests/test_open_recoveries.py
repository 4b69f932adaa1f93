"""Open bugs of `recover`'s last run. Each test is expected to fail, and only in `expect`."""

from conftest import BINARY
from released.fleet import Fleet
from test_last_recovery import keep_events, post, read_run
from test_open_bugs import expect, open_bug
from test_wallets import finals, restored


def pay_row(fleet, owner, payee):
    (fleet.folder / "jan.csv").write_text(f"to,amount\n{payee},30\n")
    flags = ["--from=2", "--key=jan", f"--owner={owner}", "--again"]
    return fleet.run("transfer", "--csv=jan.csv", *flags)


@open_bug(614)
def test_a_payroll_is_not_paid_again_after_a_namesake_has_taken_its_lost_holds_key(tmp_path):
    """The events lack the payer's shard, but have the owner's and the payee's."""
    with Fleet(BINARY, tmp_path) as lost:
        lost.found()
        lost.run("wallet", "open", "1-4", "6")
        post(lost, "issues", key="funds", to=2, amount=100)
        lost.run("backup", "backup")
        pay_row(lost, owner=1, payee=3)
        lost.run("export", "lost")
    keep_events(tmp_path, lambda it: it["shard"] != 2)

    with restored(tmp_path) as new:
        new.run("recover", "part.jsonl", "--past-gaps")
        new.run("set", "--reset", "recovering")
        assert read_run(new, "jan")[2] == [("2:jan.to3", "completed")]
        pay_row(new, owner=4, payee=6)
        assert finals(new.client(), 3, 6) == [30, 30]

        said = pay_row(new, owner=1, payee=3)
        expect(finals(new.client(), 3) == [30], said)
