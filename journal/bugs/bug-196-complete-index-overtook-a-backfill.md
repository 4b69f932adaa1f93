# Bug 196: a backfill stalled once the complete index had overtaken it

**How it showed.** By reading, and then in a unit test. A leader of five had copied some entries from a peer that then failed. The other peer with those entries knew a higher complete index, and had trimmed its log that far.
The leader went on asking for the entries after its copy, which nobody had. A follower that it needed got nothing for the rest of the term. Nothing was lost.

**Cause.** The complete index was used only to begin a copy.

**Fix.** A copy that ends before the complete index is dropped, and the next begins there.

**Test.** `a_copy_that_the_complete_index_has_overtaken_begins_again_from_there` in `crates/consensus/src/backfill.rs`, which fails without the fix. The case has not been staged with whole replicas.

**Cost.** None. No follower needs the entries that are dropped, since it can skip them.

**Second reading.** Nothing was found, by reading only. A copy is dropped only when the complete index has risen past its end, so that cannot repeat without progress. A late answer to the dropped copy must still connect and end where the log begins.
