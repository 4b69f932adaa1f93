# Bug 211: a batch's later row overtakes one that was not sent (open)

**How it showed.** In the probe `later_rows_do_not_overtake_one_that_was_not_sent`, on `56f1807`. A wallet had 10. One batch paid it 10 from a shard that was down, spent 20 with that funding in `after`, and then spent 10.
The second row was answered `funds_pending`, but the third was sent and completed. The batch was sent again in the same order once the shard was back, and the second row was rejected for good.
With the shard up, the same batch pays the second row and rejects the third. D7 promises that a payer's later rows stay behind a row that waits. No money was lost or created.

**Cause.** `Row::refusal` in `gateway/src/batch.rs` looks only at the fundings that a row itself names. A row that is not sent leaves its payer's queue, and the rows behind it then go.

**Fix.** None has been tried. The rows behind one that is not sent could be given the same answer.

**Test.** `nor_is_a_row_overtaken_that_was_not_sent_because_its_funding_is_undecided` is expected to fail, and so is the probe.
