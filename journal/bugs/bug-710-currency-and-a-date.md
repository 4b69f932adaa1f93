# Bug 710: `1,200 USD Jan 2027` was paid as 1

**Found by** an independent tester of the fixes to payrolls and the recovery (a model).

**How it showed.** The row `91,1,200 USD Jan 2027` passed without `--total`.

**Cause.** The fix of [bug 649](bug-649-currency-of-two-words.md) allowed only for text without digits.

**Fix.** The check takes the number that the next cell begins with, unless its first word has further digits, as `01/2027` has.

**Test.** `a_row_that_can_be_read_in_two_ways_needs_a_total_although_no_row_looks_odd`.

**Cost.** A file with commas also needs `--total` for a reference such as `31 Jan 2027`.
