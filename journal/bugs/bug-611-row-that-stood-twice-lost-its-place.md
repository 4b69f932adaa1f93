# Bug 611: a row that stood twice in its batch lost its place

**Found by** the developer who fixed bug 596 (a model), with a tester's random batches that are funded in order. It came with the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md), and was never released.

**How it showed.** In 30 of 476 batches a funded row was not paid, or a row stayed undecided. In the cases that were read, a short row stood twice, and a later row of its payer had taken its money.

**Cause.** The second copy joined the first, and was tried once that had failed. It took up the row's place. But the chain had gone on by then, so the copy found no time to keep the place for, and gave it up. The later rows kept theirs, and so were ahead.

**Fix.** A trial that takes up a row's place keeps that place's time. Then 634 of 634 such batches were paid at their first sending.

**Test.** `a_row_that_stands_twice_keeps_its_place`, in `http/chains.rs` among the cluster tests.

**Cost.** None.
