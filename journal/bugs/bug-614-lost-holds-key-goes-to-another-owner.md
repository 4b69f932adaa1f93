# Bug 614: after a last run, a lost hold's key goes to another owner's payroll (open)

**Found by** an independent tester of the recovery's fixes (a model). It still shows with the fix of [bug 600](bug-600-rows-recovered-without-their-hold.md), which is about a run whose record is lost too.

**Steps.** There are two shards and a store. The payer, wallet 2, is on one shard, and the owners and payees are on the other.

1. While only the payer's shard cannot ship, pay a file with `--from 2 --key jan --owner 3 --again`.
2. Lose every disk 6 s later. Restore, run `recover` and then `--past-gaps`, and end the recovery. The last run makes the rows from their credits and exits with 0, and the run reads `completed`.
3. Go on in one of these ways. Each command exits with 0.

| then | what happens |
|---|---|
| Owner 7 pays other people under `jan` from wallet 2, and the command of step 1 is repeated | Owner 7 takes `jan.hold1`, so owner 3's paid rows read `conflict`. The repeat pays everybody again, under `.try2`. Without `--again`, it pays nobody and exits with 3 |
| Owner 7 pays a like row under `jan` from wallet 2, with `--again` | The row is "completed earlier", and is never paid |
| Owner 7 had used the name before step 1, so that owner 3 had the stem `jan.of3`. The file is repeated without `--owner` | Everybody is paid again, as in bug 590 |

**Cause.** A run's hold is its claim to a stem. A capture that is made from its credit keeps the name of its hold, but nothing uses that key up or claims the stem again. `Line::taker` in `plan.rs` believes whichever hold has the key later, and takes a row without a hold for its own. `namesakes` in `holds.rs` finds runs only through their holds.

**Likeliest fix,** not tried. The last run makes each lost hold of a known run again, already ended, under its old key and with the reference that names the run. It must also fill the run's place in the list of namesakes.

**Test.** `test_a_payroll_is_not_paid_again_after_a_namesake_has_taken_its_lost_holds_key` is expected to fail. It covers the table's first row, and the other two have no test.
