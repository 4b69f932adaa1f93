# Bug 26: a paused leader gave a revoked token every balance and the shard's secret

**How it showed.** A leader was paused, and its successor committed a revocation. On waking, the old leader served that token
`Pages`, `Checkpoint`, `Feed` and `Authorize`.

**Cause.** Those requests were answered from the replica's own books at once. Two smaller gaps had the same root, that a token was checked
only on arrival: a request could enter the log behind the revocation of its token, and a waiting payment could be accepted after it.

**Fix.** `needs_barrier` in `calls.rs` names every kind of request. Each that takes a token now goes through the log or waits for a
read barrier, except `Status`, which holds no balance or secret, and the requests for a replica without a leader. From the moment that a
leader proposes a revocation, it tells that token's new and waiting requests to ask again, and the books then refuse them.
A server also stops counting that token's connections as authenticated, or many revoked tokens could keep their places and displace honest callers.

**Tests.** [`revocation.rs`](../../crates/replica/tests/revocation.rs) sends every kind of request to a replica that leads, was paused, is cut off,
is rejoining or is empty. It fails to compile, or fails, if a new kind is not classified and tried. For the places, see
`the_connections_of_revoked_tokens_give_way_like_those_that_have_shown_none`.

**Cost.** On a cluster with tokens, each page of the feed or of a backup, each lookup without a ticket, and each check of a token by a gateway takes
one more round trip to a majority, as a balance always did. Payments and tickets take none while the leader's lease lasts.

**A second reading.** It followed each request that skips the barrier to all of its answers, refusals included. Payments showed balances ([bug 53](bug-53-stale-leader-shows-balances.md)), and a gateway showed sums that it had kept ([bug 57](bug-57-gateway-shows-cached-sums.md)). `Cancel` waits for the barrier and takes its transfer's scope, and `vouch` and `trust-disk` take no token at all.

**A later reading** sent `Cancel` with a revoked token to a paused leader, in real processes. It was refused, and the key stayed free. That leader still answers `Status` until it hears of its successor.
By reading, that holds counts and the shard's sums of escrow, exposure and pending value, but no wallet, balance or secret.
