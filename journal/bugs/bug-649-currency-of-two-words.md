# Bug 649: `1,200 US dollars` was paid as 1

**Found by** an independent tester (a model).

**How it showed.** The row `91,1,200 US dollars` passed without `--total`, as 1 with the reference `200 US dollars`.

**Cause.** The check for an amount that runs on into the next cell allowed for one word after the digits.

**Fix.** It allows for any text without digits.

**Test.** `a_row_that_can_be_read_in_two_ways_needs_a_total_although_no_row_looks_odd`.

**Cost.** A file with commas also needs `--total` for a reference such as `12 days of leave`, as it did for `12 days`.
