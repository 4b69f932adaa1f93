# Bug 590: a forgotten `--owner` paid a payroll twice

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A payroll was declined without `--owner`, and paid with one. The first command line then paid every row again. In a shared payer, a mistyped owner did the same for every firm but the first.

**Cause.** The fix of [bug 530](bug-530-namesakes-shared-keys.md) gave later runs keys of their own, and nothing led from the name to those. A run saw only the one that had the bare name, which might never have paid.

**Fix.** A run claims its place in a payer before it holds money or records a row (`runs/claims.rs`). The first does so with its first hold, and each later one cancels the next key of a list, `NAME.namesake1` and so on. A run that has paid nobody yet compares itself with all of them, and looks again once it has its hold.

| Option not taken | Why |
|---|---|
| Let a rejected hold claim nothing | It leaves the bureau's later firms unseen |
| One series of holds for all owners | Firms that begin together would keep taking each other's next key |

**Tests.** `a_try_that_was_declined_is_not_paid_once_its_file_was_paid_under_an_owner`, `every_firm_of_a_bureau_is_kept_from_paying_again_under_a_mistyped_owner` and `a_recorded_run_that_has_paid_nobody_still_notices_its_namesake`.

**Cost.** Four more lookups for each payer. A later run leaves one cancelled hold in the payer's history. [Bug 616](bug-616-mistyped-owner-and-other-keys.md) has changed how its rows are compared.
