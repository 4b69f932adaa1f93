# Bug 606: the guide's trial balance counted mended history twice

**Found by** an independent tester of the store's fixes (a model). It came with the fix of [bug 542](bug-542-retention-forgot-what-no-store-had.md), so no release has it. The ledger's own answers were right.

**How it showed.** One bit flipped in a volume from before a doubling, and both halves wrote it again. The guide's SQL then gave debits of 120 for 60, with no error.

**Cause.** The query told volumes apart by their random names, and the retired shard's `files.csv` still lists the old one.

**Fix.** The query takes each row once, by its wallet and its event. Comparing what volumes cover would not do: a half writes only its own wallets' rows, and may divide the events differently, while the other half may keep the old volume.

**Test.** `test_the_guide_counts_rows_once_although_halves_have_written_them_again`.

**Cost.** On 5 million rows, one run of the trial balance took 0.66 s for 0.42 s, and DuckDB's working space now grows with the rows. A query that was copied from the earlier guide must be changed. If the old volume's entries are what was damaged, the query reads them until the retired shard's list is deleted, as the guide says.
