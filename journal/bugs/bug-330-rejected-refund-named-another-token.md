# Bug 330: a rejected refund named the token of an earlier request

**How it showed.** By reading. The `rejected` event of a refund that its payment forbade had the `by` of whichever request the shard had logged before.

**Cause.** The log names a token only when it changes, so whoever proposes an op must first say for whom. Refunds and attribution were written at the same time, and the merge of the two compiled without that call.

**Fix.** The leader's three kinds of rejection go through one method, which takes the caller.
`test_a_refund_names_its_token_even_if_its_payment_forbids_it` failed before the fix. No release had refunds.
