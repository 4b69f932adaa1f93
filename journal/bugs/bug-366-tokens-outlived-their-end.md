# Bug 366: tokens outlived their revocation and their expiry

**Found by** independent testers of the core (models).

**How it showed.** With 10,000 tokens listed, the first sending of a `token create` arrived after that token had been revoked, and the token paid again. Separately, a payment that waited for money was accepted 250 ms after its token had expired, and a stream went on for up to 1 s.

**Cause.** Only a token's revoked entry stopped a late grant, and a full list forgets those entries. A request that had waited was checked again for revocation, but not for expiry.

**Fix.** A grant that could undo something must be asked for twice on one connection, as a change of settings must. That is any grant to a list that has been full, or for a token that exists. A revocation is taken at once, and makes earlier askings void. The leader's one check now covers expiry too.

**Cost.** One more round trip for such grants, and a lookup among the tokens' limits for each request.

**Not changed.** A payment that was accepted, or a lookup that had found its transfer, is still told how that transfer ends. The log of administrative acts is still bounded, and a revocation during a shard's outage must still be run again.

**Tests.** `a_grant_that_was_held_up_does_not_bring_a_forgotten_token_back` in `crates/replica/tests/revocation.rs`, and `requests_that_wait_across_their_tokens_expiry_are_dropped` in `crates/shard/src/leader/tests.rs`.
