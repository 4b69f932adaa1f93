# Bug 407: a compact time was read as 1976

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `export --until 202701090611` succeeded with no rows.

**Cause.** Every number from 1974 on passed for Unix milliseconds, which includes times of 12 and 14 digits.

**Fix.** Only 0 and numbers of 13 digits do. Others get the error that names the three forms.

**Test.** `a_time_is_read_only_if_it_has_one_meaning` in `cli/src/period.rs`.
