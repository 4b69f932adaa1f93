# Bug 612: two batches put each other off at every resend

**Found by** an independent tester of the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md) (a model). It came with that fix, and was never released.

**How it showed.** A and B had 10 each, on machines 100 ms apart. Beside A a client sent a batch in which B paid A 10, A paid B 20, and B paid A 10. Beside B another sent its mirror image. Each resent a second after its answer, and 8 of 8 batches had no row decided after 12 sendings.

**Cause.** Each batch's second row had its place before the other's first row arrived. Both first rows timed out together, both batches were given up together, and so the resends met in the same way.

**A first fix.** If a funding has got `funds_pending` although no shard is away, and rows are given up, the gateway delays the batch's answer by a random time of up to 500 ms. The places are withdrawn before that. In one run the same batches were then paid at their second or third sending.

That loses the first sending, and does not help one program that awaits both batches and then resends both.

**A second fix.** A line in which rows have places draws how long its payments wait for their turn, from one to five times `funds_wait_ms`. One batch then gives up first and withdraws its places, and the other's funding goes through. In one run, one batch of each of the four pairs was paid at its first sending, and the other at its second.

At first each payment drew for itself, and the gateway's delay was removed. That was wrong twice, as an independent tester of these fixes (a model) showed. A later row could outlast an earlier one and take its money. And a batch with 100 fundings gave up at the largest of 100 draws, which is the same for both. So a line has one draw, and the delay is back.

The gateway could instead have resent the funding a random number of times. But a refused payment loses its place, and would then stand behind its own batch's later rows.

**Tests.** `batches_whose_fundings_are_put_off_are_answered_at_different_times`, and `payments_behind_rows_give_up_together_at_a_time_that_differs_for_each_sending`. Neither stages the tie.

**Cost.** Such a payment may get its `funds_pending` up to 1.5 s later. The tie is broken by chance. By reading, batches that hold each other up on very many wallets at once have only the gateway's delay to part them.
