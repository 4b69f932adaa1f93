# Bug 612: two batches put each other off at every resend

**Found by** an independent tester of the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md) (a model). It came with that fix, and was never released.

**How it showed.** A and B had 10 each, on machines 100 ms apart. Beside A a client sent a batch in which B paid A 10, A paid B 20, and B paid A 10. Beside B another sent its mirror image. Each resent a second after its answer, and 8 of 8 batches had no row decided after 12 sendings.

**Cause.** Each batch's second row had its place before the other's first row arrived. Both first rows timed out together, both batches were given up together, and so the resends met in the same way.

**A first fix.** If a funding has got `funds_pending` although no shard is away, and rows are given up, the gateway delays the batch's answer by a random time of up to 500 ms. The places are withdrawn before that. In one run the same batches were then paid at their second or third sending.

That lost the first sending, and did not help one program that awaits both batches and then resends both. It is gone.

**Fix.** A payment that waits for its turn in a line in which rows have places draws how long it waits, from one to five times `funds_wait_ms`. One batch then gives up first and withdraws its places, and the other's funding goes through. In one run, one batch of each of the four pairs was paid at its first sending, and the other at its second.

The gateway could instead have resent the funding a random number of times. But a refused payment loses its place, and would then stand behind its own batch's later rows.

**Test.** `payments_that_wait_behind_rows_do_not_all_give_up_at_the_same_time`. It shows the draw, and does not stage the tie.

**Cost.** Such a payment may get its `funds_pending` up to a second later. Two draws within a round trip of each other still tie, and the resends draw again.
