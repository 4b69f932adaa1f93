# Bug 327: an echo that a sibling loop carried was heard from an unconfirmed process

**How it showed.** A reader found it. No run did.

**Cause.** An echo counts toward a shard's majority, so it is heard only from a process that has answered at its own address. [Parcels](../late-payments.md#siblings-carry-messages) had their own copy of the
rule for whom to hear, which knew only of a shard's own messages. So the views of a clone with several loops could count at a server with which it shared no shard. With `strict = false`, a funded spend could then have been declined.

**Fix.** Both ways of arriving now end in one function, which also dials the sender back. `a_parcel_speaks_for_its_shard_only_if_its_sender_has_answered_at_its_address` failed before the fix. No release had parcels.
