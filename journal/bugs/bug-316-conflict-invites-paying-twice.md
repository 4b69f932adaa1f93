# Bug 316: a conflict invited paying twice

The refusal said "use a new key". Somebody who had lost an answer, and typed the payment again with a slip in the amount, was thus told to pay a second time.

The gateway and the command line now look the ID up with the caller's own token, through `Client::explain_conflict`, and show that transfer and its status.
A token that may not read gets only the advice, which begins with the lookup.

The leader could have put the transfer in its refusal, which saves a round trip. But it would then need a second place that decides what a token may see, and
conflicts are rare. The lookup cannot find another transfer than the one that conflicted, because a conflict is given only once that one has committed.

`transfer --cancel` used to answer a conflict with "still in doubt" and exit code 4, which asks for a retry that can never end. It now exits with 3.

`http::conflicts` covers payments, batches, cancels, issues, redemptions and both commands, with and without the `read` scope. It fails without the lookup.
