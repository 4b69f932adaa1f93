# Bug 595: a large run got only 429s after several amendments

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A run of 20,000 rows had its payer changed six times. An idle gateway then answered every request about it with 429.

**Cause.** Withdrawn rows stayed in memory, and were charged to the gateway's budget.

**Fix.** They are dropped as each revision is read, and only their payers are kept. A row that comes back passes its cancelled keys as any new row does.

**Test.** `withdrawn_rows_take_none_of_the_gateways_budget`.

**Cost.** A row that comes back takes one lookup for each of its earlier attempts.
