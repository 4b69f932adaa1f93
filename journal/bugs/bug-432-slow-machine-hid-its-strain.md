# Bug 432: a slow machine hid its own strain

**Found by** the simulator, at seed 202 with `--assets`.

**How it showed.** A leader with seven times the limit of strain still led after 8 s.

**Cause.** Strain is measured only in seconds with 30 rounds, and the slow machine managed about that many. One second with fewer erased the strain for three, and the wait for a rebalance began again.

**Fix.** A span with 20 to 29 rounds goes on until it has 30, for up to another second.

**Test.** `a_second_with_slightly_too_few_rounds_does_not_hide_the_strain`.
