# Bug 363: a revert reached no stream, and a webhook's IDs changed

**Found by** an independent tester of the clients (a model).

**How it showed.** An instant payment's token expired, its leader died, and no `reverted` event ever came. On a restored cluster, a restarted webhook repeated events under new IDs.

**Cause.** The gateway follows a ticket with the payer's token, which the new leader refused. A webhook's ID hashed its cursor's term. A leader knows no terms for a backup's events, so that depended on where a page began.

**Fix.** A leader acts on a genuine ticket even if its token has expired or been revoked. It tells the bearer only to ask again, and `unauthenticated` once the payment is decided. On a restored cluster, an ID hashes the event's time and subject in place of the term. Each event of a batch now has an `event_id`, because the guide's `shard` and `number` are given out again after lost commits.

**Cost.** A restored cluster's IDs change once, with this release. Other clusters keep theirs, which is why there are two rules. A token that has been revoked and then forgotten by a full list still has no revert told.

**Tests.** `the_ticket_of_a_revoked_token_still_has_its_lost_payment_reverted` in `crates/replica/tests/revocation.rs`, and the test in `crates/webhook/src/message.rs`.
