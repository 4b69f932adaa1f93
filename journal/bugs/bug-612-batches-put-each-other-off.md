# Bug 612: two batches put each other off at every resend

**Found by** an independent tester of the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md) (a model). It came with that fix, and was never released.

**How it showed.** A and B had 10 each, on machines 100 ms apart. Beside A a client sent a batch in which B paid A 10, A paid B 20, and B paid A 10. Beside B another sent its mirror image. Each resent a second after its answer, and 8 of 8 batches had no row decided after 12 sendings.

**Cause.** Each batch's second row had its place before the other's first row arrived. Both first rows timed out together, both batches were given up together, and so the resends met in the same way.

**Fix.** If a funding has got `funds_pending` although no shard is away, and rows are given up, the gateway delays the batch's answer by a random time of up to 500 ms. The places are withdrawn before that. In one run the same batches were then paid at their second or third sending.

A leader could break the tie within one sending, by letting one of the two first rows wait longer. That was not tried, since it would hold a payment beyond `funds_wait_ms`.

**Test.** `batches_whose_fundings_are_put_off_are_answered_at_different_times`, in `http/chains.rs` among the cluster tests. It shows the delay, and does not stage the tie.

**Cost.** Such an answer comes 250 ms later on average.

**What remains.** The tie is broken by chance, and the first sending is still lost. By reading, the delay does not help callers that resend at the same instant whenever their answers came, such as one program that awaits both batches and then resends both. The manual says to send such batches one at a time.
