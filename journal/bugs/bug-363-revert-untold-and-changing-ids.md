# Bug 363: a revert reached no stream, and a webhook's IDs changed

**Found by** an independent tester of the clients (a model).

**How it showed.** An instant payment's token expired, its leader died, and no `reverted` event ever came. On a restored cluster, a restarted webhook repeated events under new IDs.

**Cause.** The gateway follows a ticket with the payer's token, which the new leader refused. A webhook's ID hashed its cursor's term. A leader knows no terms for a backup's events, so that depended on where a page began.

**Fix.** A leader acts on a genuine ticket even if its token has expired or been revoked. It tells the bearer only to ask again, and `unauthenticated` once the payment is decided. On a restored cluster, an ID hashes the event's time and subject in place of the term. Each event of a batch now has an `event_id`, because the guide's `shard` and `number` are given out again after lost commits.

**Cost.** A restored cluster's IDs change once, with this release. Other clusters keep theirs, which is why there are two rules.

**What a tester found in the first fix.** If another request had taken the lost payment's ID, the leader ignored the ticket, so its `superseded` revert reached no stream. Now that is recorded too.

**A reader's ticket.** The same tester found that the fix let an ended token show a ticket that its scopes or its wallets had not allowed. Both are now checked. A revocation erases the scopes, so that of a token without `transfer` also ties it to no wallets, which needs no new format. A token that an earlier release revoked has no such record, and counts as a payer.

**Tickets now name their token.** That left two cases which the list of tokens cannot decide: those old revocations, and a payer that a full list has forgotten. From version 18 a ticket's tag holds the ID of the token that got it, and an ended token can show only its own. A ticket cannot grow, so its keyed hash shrinks from 128 to 80 bits, which can be guessed only by asking a leader. Each instant payment with a token takes one more hash, which we have not measured.
We did not let every unknown token show tickets, since a reader could then do so by garbling its own. For older tickets there is [no fix](../no-fix.md#until-version-18-is-finalized).

**Tests.** `the_ticket_of_a_forgotten_token_has_its_lost_payment_reverted`, `a_revoked_token_cannot_show_the_ticket_of_another`, `the_ticket_of_a_revoked_token_still_has_its_lost_payment_reverted`, `the_ticket_of_a_revoked_token_still_has_its_superseded_payment_recorded` and `a_read_token_gains_no_right_to_show_a_ticket_by_being_revoked` in `crates/replica/tests/revocation.rs`, and the test in `crates/webhook/src/message.rs`.
