# Bug 451: a rerun took a debit for a payment

**Found by** an independent tester of the clients (a model).

**How it showed.** A rerun with `--tier fast` exited with 0 while a row to a mistyped payee was in escrow. It was then refunded.

**Cause.** A debit is enough only if the payee was checked, and a rerun does not know whether it was.

**Fix.** An earlier run's row counts at the safe tier.

**Cost.** A fast rerun exits with 4 while a paid row's payee's shard is down, as a safe one does.

**Tests.** `an_earlier_runs_debit_is_not_taken_for_paid_at_the_fast_tier`.
