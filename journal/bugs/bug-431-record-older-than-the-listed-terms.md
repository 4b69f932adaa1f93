# Bug 431: a shard that has missed about 4,000 elections of another stops with `books_disagree`

**Found by** a reading of the documents (a model). It is a cost of the fourth fix of [bug 290](bug-290-money-that-was-passed-on-late.md).

**How it showed.** In a story, Alice pays Bob, and her shard holds 4,200 elections while his is down. His shard then shows `books_disagree`, although nothing is lost. `vouch` ends that.

**Cause.** Books list their last 4,096 terms, and a recorded commit from before those counts as lost.

**Fix.** To take such a record for sound created money in bug 290, so the books must keep the term. From version 18, a shard tells another which of its terms it records, when that one opens a link. The other logs it in `Op::RecordedBy` about every 64 terms.
Beyond the last 4,096, its books keep the leader and the end of 256 terms from the one that was told, and as many from the one in which it was told, since the record may be renewed at once. Those are judged as exactly as the listed ones, and any other still counts as lost. So a wrong or stale note can only cause a wait.
A first form kept only the told term, and so failed a shard that returned for just seconds between two absences. To keep every term since the oldest note was weighed too, but the books would grow without limit while a shard is away.

**Cost.** An operation, a link item and a section of the books. Nothing is sent before a shard's 65th leader. By arithmetic, each absent shard keeps up to 12 KiB of terms in memory.

**What that left.** The wait remained if the record is over 256 terms later than the note. That takes a shard which is cut off and learns of later terms through a third, or one whose word is lost in the moment before it goes away again. It also remains for terms that were forgotten before version 18.

**Tests.** `a_shard_may_miss_any_number_of_elections_of_another` was expected to fail. New are `even_if_it_has_seen_hundreds_before`, `or_if_it_misses_as_many_again`, `however_briefly_it_has_returned` and `an_old_term_is_judged_exactly_while_another_shard_records_it_and_counts_as_lost_after`.
`or_if_it_was_paid_through_a_third_shard_meanwhile` was expected to fail. Two stories that demand the wait now run at version 17.

**An attempt at the rest.** A patch kept every term since the oldest note, and the expected failure then passed. But with one shard silent, its probe found all of 20,000 terms still in the books, which is 640 kB, where 4,096 are kept now.
That list would grow without limit, in memory and in every snapshot, and each election walks it. Any bound on it only moves the wait, which loses nothing and which `vouch` ends. So it was not kept.

## The fix for the rest

**Fix.** From version 20 the books keep every term since the oldest note after all, up to 262,144 of them. A term takes 32 bytes, which is less than one payment adds to the history, and they are dropped at the first election after that shard has been heard again.
The bound keeps a snapshot's first page far below the largest frame. It is a day of three elections a second, during all of which one shard must be cut off.

**Why it is safe.** A kept term is judged by its leader and its end, exactly as a listed one is. Any other still counts as lost.

**Cost.** Nothing before a shard's 4,097th term, or while every shard is heard. At most 8 MiB in the books otherwise.

**What is left.** A record that is older than the bound, or was forgotten before version 20, still causes the wait. No bounded list can avoid that, for [the reason of bug 278](bug-278-rollback-past-the-lineage.md#why-no-bounded-record-is-enough).

**Tests.** `or_if_it_was_paid_through_a_third_shard_meanwhile` passes. `every_term_since_the_one_that_another_shard_records_is_kept_until_it_tells_of_a_later` is new. The story in which `vouch` ends the wait now runs at version 19.
