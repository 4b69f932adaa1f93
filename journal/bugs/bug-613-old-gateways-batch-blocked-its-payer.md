# Bug 613: an old gateway's batch blocked its payer throughout an outage

**Found by** an independent tester of the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md) (a model). It came with that fix, and was never released.

**How it showed.** The leaders had been upgraded, and one shard was down. A batch whose funding was on that shard was resent every second through a gateway of `fc1cbfc0`. 93 of 100 of its payer's other payments got `funds_pending`, although they had their money.

**Cause.** A failed first trial got a place for 5 s, which such a gateway never withdraws. Once it had ended, the next resend got a new one.

**Fix.** A gateway sends an *opening* just before each first trial, and only an opening lets that trial begin a chain of places. So an old gateway's rows get none, as with old leaders. Then 74 of 74 of those payments were paid.

The first trial itself could not carry the mark, because a leader of `fc1cbfc0` would refuse it. Such a leader refuses the opening, which does no harm.

**Test.** `a_row_gets_no_place_if_its_gateway_would_never_withdraw_it`, in the stories of `undecided_funding.rs`.

**Cost.** One more request for each round of a payer's trials. Nobody waits for its answer, and it writes nothing. A batch that passes money along 10,000 wallets took 0.18 and 0.21 s before, and 0.20 and 0.24 s after. Among 20 wallets nothing showed. Those are medians of seven batches, in debug builds on a busy machine. Batches that go through a gateway of `fc1cbfc0` have bug 577 until that gateway is upgraded.
