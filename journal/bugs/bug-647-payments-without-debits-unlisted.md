# Bug 647: a payment that was made from its credit alone was in no list

**Found by** an independent tester of the recovery (a model).

**How it showed.** The last run debited a wallet for a payment that no event of its payer's shard showed, and only counted it as recovered. An operator could not tell which payers had lost events.

**Cause.** The report named only what was guessed, refused or left out.

**Fix.** It lists each such payment as `no debit`. That does not change the exit code.

**Test.** `the_last_run_names_each_payment_that_it_makes_without_its_debit`.

**Cost.** One line in memory for each.
