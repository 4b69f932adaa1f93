# Bug 211: a batch's later row overtakes one that was not sent

**How it showed.** In the probe `later_rows_do_not_overtake_one_that_was_not_sent`, on `56f1807`. A wallet had 10. One batch paid it 10 from a shard that was down, spent 20 with that funding in `after`, and then spent 10.
The second row was answered `funds_pending`, but the third was sent and completed. The batch was sent again in the same order once the shard was back, and the second row was rejected for good.
With the shard up, the same batch pays the second row and rejects the third. D7 promises that a payer's later rows stay behind a row that waits. No money was lost or created.

**Cause.** `Row::refusal` in `gateway/src/batch.rs` looks only at the fundings that a row itself names. A row that is not sent leaves its payer's queue, and the rows behind it then go.

The Python client had the same flaw between its chunks: it held back a row whose funding was undecided, and sent the payer's later rows. The Rust client and the command line have no batches of payments.

**Fix.** Once the gateway has not sent a row, it gives the payer's later rows the same code. The Python client holds them back while an earlier row of that payer is `funds_pending`, or is undecided along with its funding.
Both only send less, and say `effect: none` only of a sending that they did not make. A row that was sent and waits for its payee's shard holds up nothing, as before.

**Tests.** `nor_is_a_row_overtaken_that_was_not_sent_because_its_funding_is_undecided` and the probe were expected to fail, and now pass.
`test_a_payers_later_row_does_not_overtake_one_that_waits_for_its_funding` puts the rows in different chunks.

**Cost.** Those later rows must be sent again too, even if the payer has money for all of them.

**Second reading.** It found nothing. The Python client's `Batch` ran 20,000 random batches against a model of the gateway, in chunks of one to four rows, with rows and whole requests that failed.
No row was sent ahead of its funding or of an unsent row of its payer, and one healthy pass always decided the rest. The gateway was read, and the probe run again.
The test and the probe have lost only their expectation of failure.
