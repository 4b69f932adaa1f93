# Bug 322: books did not show where a term had ended, and money was spent twice

**How it showed.** Six of the first 800 seeds with `--forks` failed with "money held twice". Alice pays Bob, and her shard goes back. Carol's shard answers its inquiry. Bob passes the money on to Carol, and his shard goes back too.
Carol's books now record a commit that Alice's shard lacks, so its reconciliation must end in `books_disagree`. It served all the same, and Alice spent the money again. The released code has the same rules.

**Cause.** A term's first entry is Raft's empty one. Only the next has the op `Succeed`, which tells the books where the term before has ended, and that is how they show that a later commit of that term is lost.
In the stories both entries always travelled together. With small appends, or a follower that is fed lazily, they do not.

1. A follower that had applied only the empty entry helped with the reconciliation. Its books contradicted nothing, so it told its leader that Carol's fitted. This is what the seeds found.
2. If the leader was lost between the two entries, its successor's `Succeed` named that leader's term. The end of the term before was then never recorded, on any replica. This was found by looking for the rest of the kind, and a story confirmed it.
3. A replica in the same state would say that its log holds a doubted commit of the earlier term, although that lies beyond the term's end. This was found by reading.

**Fix.** A replica helps only once its books have begun the term. `Succeed` passes over leaders that left only empty entries. A replica whose books have not begun the term looks a doubted commit up in its log.
Books that are already stored may lack the end of a term, so a commit also counts as lost if a later term is recorded to end at or before it.

**Why it is safe.** Each rule only withholds a "fits". In one history, terms never fall along the log, so the last rule blames no commit that is there.

**Tests.** `nor_if_the_replica_that_compares_the_books_has_yet_to_begin_the_term` lets Alice redeem the money again with the planted bug `helper-compares-too-early`.
`nor_if_the_first_leader_after_the_rollback_never_begins_its_term` does so if both rules for the second case are taken out, and passes with either.
`a_commit_beyond_the_end_of_a_term_is_not_held_before_the_next_has_begun` covers the third.
