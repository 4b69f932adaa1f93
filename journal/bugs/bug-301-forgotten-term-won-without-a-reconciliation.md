# Bug 301: a disk with a forgotten term won an election, and served without a reconciliation

**How it showed.** By reading the fix of [bug 279](bug-279-reconciled-but-not-told.md), and then in a story. The leader of Bob's shard takes a credit of 80, and wins two more terms without a commit. Seat 2 hears none of that.
The other two volumes go back, and so do all of Alice's. The wall clocks are wrong, so his shard reconciles in a term below the forgotten ones, and she redeems the 80.
Seat 2 has a mark, and is killed before it has written that term's commit. The disk with the credit then returns, with a claim that nobody had heard of. It wins with seat 2's vote and serves at once, so Bob redeems the same 80.
The bug is older than the fix of bug 279. But that fix gave a mark to a replica that had none before, so one story created money where it used to end in `books_disagree`.

**Cause.** A reconciled majority was taken to have the reconciled term's commit on disk, and so to refuse such a log. Two ways to be counted did not need that.

- A disk without a mark was reconciled if a majority of its peers had marks, whatever it held.
- A leader counted the word of a follower that had only refused its entries, or had answered a heartbeat from before their logs parted.

**Fix.** The peers' marks reconcile a disk only if it has a commit of the latest term in which any of them has one. Otherwise it waits for a commit of a leader that may serve.
And a follower says that it is reconciled only in answer to entries or a heartbeat that show the leader to hold all its commits.

**Why it is safe.** Both rules only withhold that word, so a leader reconciles wherever it did before. Once a leader has served after a reboot, a majority has one of its commits on disk, and none of those speaks for a leader that lacks it.
A disk that takes the place of one of them is reconciled only with such a commit, or by a leader's floor, which a majority has synced without it. So those that are reconciled without such a commit stay a minority.

**Tests.** In `a_disk_with_a_forgotten_term_is_not_reconciled_by_its_peers_marks` and `nor_by_a_mark_that_the_next_leaders_commit_has_given` both redemptions complete without the fix, and also with only one of its two rules.

**Cost.** A rebooted replica that had missed a whole term, or an empty one, is unreconciled until it has a commit of a leader that may serve, if it rejoins while there is none. If its shard loses a marked replica before then, the next leader may have to reconcile.
The README lists that wait with bug 279. No format changes.

## The wait that it added

This has since been ended by [the second fix of bug 279](bug-279-reconciled-but-not-told.md#the-second-fix). It was an outage that the code did not have before this fix, and it needs no reboot of a majority.

**How it showed.** Seed 981001464 failed the liveness check at `f6b2154`. The leader of shard 1, in seat 1, was wiped at 17.00 s. The empty disk took its floor from its two marked peers at 17.28 s, just before they elected seat 0.
It had no commit of their term 6, so it was unreconciled. Seat 0 was cut off at 17.33 s, before either follower had a commit of term 7. Seat 1 copied the books and the log from seat 2, and elected it at 18.39 s.
Only seat 2 was reconciled, so it asked the other shards. Seat 0 then went down for good, and shard 4 stayed out of reach for 10 s. Nothing was lost.

**Tests.** `a_disk_that_was_emptied_between_two_leaders_does_not_make_its_shard_ask_the_others` and `nor_does_a_rebooted_one_that_has_missed_a_term` are expected to fail.
Both pass without the first rule of the fix, and the seed then takes another course. In both, the wait ends when the path is mended, or when an operator vouches for the disk that rejoined.

**Why it is left.** The rule is applied once, when the disk takes its floor. In the seed, that disk later copied a commit of term 6, so the wait protected nothing.
It could count as reconciled from then on. But that commit would have to be on its disk first, and its peers' marks would speak for it long after they were heard, when their disks may have been exchanged.
That would be one more way to be reconciled, and the first version of the last such way [created money](bug-279-reconciled-but-not-told.md). It was weighed by reading, and not built.

## Second reading

It found no fault besides that wait.

- A leader now keeps a follower's word once it has it. By reading, that cannot go stale: a replica becomes unreconciled only at its first floor, before it appends, and the leader forgets what it knew of a seat whose process is new.
- The word is not withheld for long, since an answer that lets the term's first entry commit also shows that the leader holds the follower's commits.
- In 400 random stories, another shard was away while a replica missed up to three terms, and returned rebooted or empty as its peers were killed and started. Its shard served every time, without the other one. They lost no replica for good, as that wait needs.
  The 600 stories of power cuts that [bug 290 lists](bug-290-money-that-was-passed-on-late.md#second-reading-of-the-second-fix) ended by themselves too. No new story attacked this fix for money.
