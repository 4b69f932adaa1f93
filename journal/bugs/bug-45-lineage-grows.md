# Bug 45, in part: the lineage grows while a seat is away (open)

**How it showed.** One seat of three stayed down through 600 elections, and the others' lineage grew to 9,950 bytes (P11). The expected failure `the_lineage_stays_short_while_a_seat_is_away` shows that.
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

**What is left to try** must therefore do without the verdict. A replica whose last commit cannot be checked could set its books and its archive aside by itself, and copy the shard anew. It would have to keep its votes and its floor while it did so.
A sound replica would then give up one of the copies of the history on which a [log-only](../far-behind.md) peer relies, and lost commits would no longer show as `diverged`. That risks data to save 17 bytes for each election, and has not been built.
