# Bug 45, in part: the lineage grows while a seat is away

**This is [fixed](#the-fix) from version 18.** The earlier attempts come first.

**How it showed.** One seat of three stayed down through 600 elections, and the others' lineage grew to 9,950 bytes (P11). `the_lineage_stays_short_while_a_seat_is_away` showed that.
It is cut back once the seat has returned or been replaced.

**The cause.** The [lineage](../forgotten-terms.md#telling-histories-apart-without-a-clock) must reach back to the last commit that every seat is known to have. It is how a returning replica learns whether its commits are in the shard's history.

**What was tried.**

| bound | result |
|---|---|
| Keep the last 128 leaders | Built, and taken out. The lineage stayed short, but consensus then took a replica with another history for a sound one. `a_stale_replica_is_known_however_many_elections_it_has_missed` now guards against that |
| Keep the first and the last few | By argument, it has the same defect. A rollback can hide that the seat had returned, so its history may part from ours at any leader in between |
| Leave gaps, and stop a replica whose last commit is in one | Built in `3f05c78`, and undone before any release. It was safe, but it stopped sound replicas, as is told below |

Each trades a few bytes for a wrong answer or an outage, which is worse. A real fix would have such a replica drop its books and its archive by itself, and copy the shard anew.
A shard that elected a leader every second for a day, with a seat away throughout, would have a lineage of 1.4 MB.

**The bound that was undone.** A replica kept the 64 leaders after each seat's last known commit, the last 64, and those since its snapshot or the start of its log. One marker stood for each *gap* between them, which held the lineage to about 6.5 KB.
A commit in a gap was never believed. A second reading failed to have one believed, and 1,500 runs of random faults with only 3 leaders kept broke no rule of safety. But sound replicas fell into gaps in several ways.
[Bug 129](bug-129-sound-replica-in-a-gap.md) and [bug 132](bug-132-gap-disowned-a-snapshot.md) were mended one by one. [Bug 141](bug-141-unheard-commit-in-a-gap.md) could not be, since there the peers see just what they see with a lost history.
To ignore a sound disk can stop a good majority, which is worse than 17 bytes for each election. So the bound went, with all the code that only it needed. Its tests stay, and the next attempt must pass them.

**No bound can keep the verdict exact.** Let B and C restart as a bare majority *n* times while A seems to be away. Before each restart, C may have committed some entries with A, and then gone back without a trace.
So for any of those *n* terms, A may return with a last commit in it. That commit is in the shard's history only if its index is below the one at which the next term began, and A cannot know that index.
Take two histories that differ in one of those indexes. Some A is sound in the one and stale in the other, and sends the same messages in both. B and C must believe it in the first and stop it in the second, so their states must differ.
They therefore need at least a bit for each restart. A hash or a filter does no better, unless it is sometimes wrong.
The argument counts only restarts at which a disk that has gone back could be trusted: by an operator's word, with `strict = false`, or with a mark that went back too. It does not show that an ordinary election must cost anything.
A list of only those leaders that follow a restart would let the test pass, since that only hands over. It would still have no limit, so it is no fix.

**Any bound** must therefore do without the verdict. A replica whose last commit cannot be checked could set its books and its archive aside by itself, and copy the shard anew. It would have to keep its votes and its floor while it did so.
A sound replica would then give up one of the copies of the history on which a [log-only](../far-behind.md) peer relies, and lost commits would no longer show as `diverged`. That risks data to save 17 bytes for each election, and has not been built.

## The fix

The argument above shows that the verdict needs a record of each election. It does not show that consensus must hold that record. The history already has an event for each term,
and a replica already compares its events with its peers' before it skips or copies. So the gaps are back, with the opposite meaning: **a commit in a gap contradicts nothing, and the history decides.**

A replica keeps the last 256 leaders, and 16 from each seat's last known commit on. That is at most about 340 positions, or 6 KB. A marker for each gap keeps the range of its terms.

- **A sound replica in a gap votes at once**, which is what bugs 129, 132 and 141 needed. It then catches up like any other.
- **A stale one may vote too.** That costs the shard's history nothing. It has promised nothing there, and it cannot win, since its last commit is at least 256 terms behind. The commits that only it holds were lost that long ago.
  Once there is a leader it compares its events, and stops as `diverged` with its books.
- **If the retention has forgotten those events, it stops as well.** Otherwise lost commits could be overwritten unseen.

**Cost.** That last rule can stop a sound replica, which must then be emptied. It must have got 16 leaders beyond what its peers know of it, and then missed both 256 elections and a whole retention.
If two histories have each had over 256 leaders, and wrong clocks gave the lost one the higher terms, its replica may now be elected, and the others then stop as `diverged`, with all their data. That was found by reading, and not staged.
`288e0d4b` would take a marker for a leader, so gaps begin with version 18.

**Tests.** `the_lineage_stays_short_while_a_seat_is_away` was an expected failure. The tests that guarded the earlier attempts pass unchanged, but their stale commits now lie among the leaders that are kept.
So `the_history_tells_whether_a_commit_in_a_gap_is_lost` and `a_lost_commit_in_a_gap_is_kept_although_the_history_is_forgotten_too` put one in a gap, with whole replicas.
`a_thinned_lineage_is_bounded_and_excludes_nothing_of_its_own_history` checks the bound over 2,000 leaders.

**A fault in the first version** was found by an independent tester of the core (a model), before any release. With one seat away, a second was killed just after an election, and returned 270 elections and a retention later. It stopped as `diverged`, in three runs of three.
Its disk knew of one leader fewer than its peers had seen it reach, as in bug 129, so its commit lay just before the kept leaders. An old disk did the same.
The last rule now spares a seat that is known to have got further in the shard's history. Such a disk would have been believed if no seat had been away, since the lineage is then trimmed beyond it.
The test is `a_commit_in_a_gap_needs_no_history_if_its_seat_is_known_to_have_got_further`.
