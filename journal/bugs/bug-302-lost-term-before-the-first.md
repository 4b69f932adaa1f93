# Bug 302: a lost commit passed a reconciliation if its term was before the first that the books list

**How it showed.** In the second reading of [bug 290](bug-290-money-that-was-passed-on-late.md), and then in a story. Alice pays Bob 80 in term 1, and he pays them to Carol. The cluster is then founded again.
A slow disk spoils the first election of Alice's shard, which begins in term 2. The true volumes of the other shards then return. Carol's was reconciled, and she redeemed money whose debit and issue were lost.
By reading, the same holds for a cluster that is restored twice from a backup of format 6 under one cluster file, since those books list no terms. Alice would then have the 80 again.

**Cause.** A term before the first in the books' list was taken for one that they had forgotten. But they forget none until they list 4,096.

**Fix.** Until the list is full, such a term counts as lost if the first listed one is of the same epoch, which means that no restore lies between them.

**Why it is safe.** It only adds a condition, and a shard that has lost nothing meets it. A recorded commit comes from a leader that served, so its term has begun in every later state of the books.
The list lacks such a term only if it has overflowed, or if the term was before a restore from format 6, and so in an earlier epoch. No folder of an earlier format is opened. Term 0, which stands for no commit, is spared.

**Tests.** `nor_if_the_lost_term_is_before_the_first_that_it_knows` fails without the fix. `a_term_before_the_first_that_books_list_is_lost_unless_it_came_before_a_restore` in `ledger` has the rule and its limits.
`books_have_gone_on_without_a_commit_only_if_their_own_leaders_show_it` demanded the wrong answer for such a term, and now demands the right one.

**Cost.** None beyond that of bug 290. No format changes.

**Second reading.** It found no way for the fix to stop a cluster that has lost nothing.

- **First starts.** In 40 stories a cluster was founded again with disks of one shard slowed by up to 900 ms, and then had one or two power cuts. The shards that were checked showed no trouble afterwards.
- **A full list.** A shard with a quiet channel held 4,092 elections, and then seven power cuts took its list past 4,096 terms. All shards served after each.
- **Restores,** by reading. Format 7 has had the same limit of 4,096 since it first listed terms, and nothing else shortens the list. Books of format 6 list none.
  A restore begins an epoch above that of every shard in its backup, so the first term that such books list is never of the epoch of an earlier record. A restore of a restore keeps the list.
- **The changed test** is as strict. `f404c7b` took the commit `(1, 99)` out of those that must pass, and the fix added it to those that must count as lost.
  Those books begin in term 2, so no leader of theirs served in term 1. That a forgotten term must pass is now demanded of books that have really forgotten it.
