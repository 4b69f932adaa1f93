# Bug 46: the doubt about a capped payment never ended

**How it showed.** A caller lost the answer to an instant payment above `caps.amount` with `downgrade: false`. The API says to resend until there is a status, but every resend was a 429.

**Cause.** A refusal records nothing, so it cannot speak for an earlier request, which may still be on its way and meet a higher cap. Only a decision under the key can, and the only way to get one was to pay at another tier.

**Fix.** `POST /v1/transfers/cancel` commits a rejection with the reason `cancelled` if the key is free, and then answers as a resend would. It undoes nothing.
The Rust and Python clients have `cancel`, and the command line has `transfer --cancel`. Python's `transfer` uses it when a cap refuses it after a lost answer.
A gateway never cancels by itself, since that would use up the key of a caller who may want to pay at another tier.

**Tests.** `cancelling_ends_the_doubt_about_a_payment_that_every_resend_finds_capped`, `a_transfer_that_is_under_way_is_not_cancelled_and_a_cancelled_one_is_not_begun`,
and in Python `test_a_lost_answer_to_a_payment_above_the_cap_ends_in_a_status`.

**Cost.** One new request in the protocol, and one new reason in logs, archives and backups. An earlier binary cannot read data that has that reason.

**Second reading.** It followed a cancel against a payment that waits, is tentative, is lost with its leader or expires, and found no wrong answer: whichever takes the ID first is committed before either is told.
Both Rust tests fail if a cancel records nothing. A cancel did not interrupt a payment that waits for money, which is [bug 105](bug-105-resends-put-off-a-cancel.md).

**A third reading** gave the simulator the mode `--cancels`, in which cancels race their transfers through every fault and a retention. Thousands of seeds found no wrong answer, and all of 40 fail if a cancel is done before its ID is decided. The Python test fails if `transfer` does not cancel.
