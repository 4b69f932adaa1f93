# Bug 516: `store fetch` passed a damaged Parquet file

**Found by** an independent tester (a model), on real processes.

**How it showed.** A file of the history had lost its last byte, or had a flipped bit in its footer. DuckDB could not read it, and `store fetch` called the store sound.

**Cause.** The index had hashes only of the column that Tollgate itself reads.

**Fix.** The index also has a hash of each 256 KiB of each file, and the check reads those. It asks for one byte beyond the end, so a longer file fails too.

**Test.** `a_check_names_a_file_that_has_any_other_bytes`.
