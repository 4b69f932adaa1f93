# Bug 431: a shard that has missed about 4,000 elections of another stops with `books_disagree` (open)

**Found by** a reading of the documents (a model). It is a cost of the fourth fix of [bug 290](bug-290-money-that-was-passed-on-late.md).

**How it showed.** In a story, Alice pays Bob, and her shard holds 4,200 elections while his is down. His shard then shows `books_disagree`, although nothing is lost. `vouch` ends that.

**Cause.** Books list their last 4,096 terms, and a recorded commit from before those counts as lost.

**Fix.** To take such a record for sound created money in bug 290, so the books must keep the term. From version 18, a shard tells another which of its terms it records, when that one opens a link. The other logs it in `Op::RecordedBy` about every 64 terms.
Beyond the last 4,096, its books keep the leader and the end of 256 terms from the one that was told, and as many from the one in which it was told, since the record may be renewed at once. Those are judged as exactly as the listed ones, and any other still counts as lost. So a wrong or stale note can only cause a wait.
A first form kept only the told term, and so failed a shard that returned for just seconds between two absences. To keep every term since the oldest note was weighed too, but the books would grow without limit while a shard is away.

**Cost.** An operation, a link item and a section of the books. Nothing is sent before a shard's 65th leader. By arithmetic, each absent shard keeps up to 12 KiB of terms in memory.

**What is left.** The wait remains if the record is over 256 terms later than the note. That takes a shard which is cut off and learns of later terms through a third, or one whose word is lost in the moment before it goes away again. It also remains for terms that were forgotten before version 18.

**Tests.** `a_shard_may_miss_any_number_of_elections_of_another` was expected to fail. New are `even_if_it_has_seen_hundreds_before`, `or_if_it_misses_as_many_again`, `however_briefly_it_has_returned` and `an_old_term_is_judged_exactly_while_another_shard_records_it_and_counts_as_lost_after`.
`or_if_it_was_paid_through_a_third_shard_meanwhile` is expected to fail. Two stories that demand the wait now run at version 17.

**An attempt at the rest.** [A patch](../patches/every-term-since-a-note.patch) keeps every term since the oldest note, and the expected failure then passes. But with one shard silent, its probe found all of 20,000 terms still in the books, which is 640 kB, where 4,096 are kept now.
That list would grow without limit, in memory and in every snapshot, and each election walks it. Any bound on it only moves the wait, which loses nothing and which `vouch` ends. So it was not kept.
