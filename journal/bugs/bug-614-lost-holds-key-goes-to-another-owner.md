# Bug 614: after a last run, a lost hold's key goes to another owner's payroll

**Found by** an independent tester of the recovery's fixes (a model). It still showed with the first fix of [bug 600](bug-600-rows-recovered-without-their-hold.md), which is about a run whose record is lost too.

**Steps.** There are two shards and a store. The payer, wallet 2, is on one shard, and the owners and payees are on the other.

1. While only the payer's shard cannot ship, pay a file with `--from 2 --key jan --owner 3 --again`.
2. Lose every disk 6 s later. Restore, run `recover` and then `--past-gaps`, and end the recovery. The last run makes the rows from their credits and exits with 0, and the run reads `completed`.
3. Go on in one of these ways. Each command exits with 0.

| then | what happens |
|---|---|
| Owner 7 pays other people under `jan` from wallet 2, and the command of step 1 is repeated | Owner 7 takes `jan.hold1`, so owner 3's paid rows read `conflict`. The repeat pays everybody again, under `.try2`. Without `--again`, it pays nobody and exits with 3 |
| Owner 7 pays a like row under `jan` from wallet 2, with `--again` | The row is "completed earlier", and is never paid |
| Owner 7 had used the name before step 1, so that owner 3 had the stem `jan.of3`. The file is repeated without `--owner` | Everybody is paid again, as in bug 590 |

**Cause.** A run's hold was its claim to a stem, and all that told whose a payment was. A capture that is made from its credit kept the name of its hold, but that key was unused again. The driver believed whichever hold had the key later, took a row without a hold for its own, and found namesakes only through their holds.

**Fix.** [Each payment names its run](../whose-row.md), and the last run signs the list of namesakes for each run that has paid. A payment of version 19 whose hold is lost counts only for a run that has recorded it, and stops any other.

**Tests.** One for each row of the table, in `tests/test_recovered_payrolls.py`: `test_a_payroll_is_not_paid_again_after_a_namesake_has_taken_its_lost_holds_key`, `test_a_recovered_row_does_not_count_for_a_namesake` and `test_a_recovered_run_is_found_by_its_namesakes`. The first two also run on events of `fc1cbfc0`.

**Cost.** A longer payment, and one cancelled hold for each run whose holds are lost. A namesake that gets the lost stem needs `--again` if it pays one of the same payees.
