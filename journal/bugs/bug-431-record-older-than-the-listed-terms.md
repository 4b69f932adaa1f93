# Bug 431: a shard that has missed about 4,000 elections of another stops with `books_disagree` (open)

**Found by** a reading of the documents (a model). It is a cost of the fourth fix of [bug 290](bug-290-money-that-was-passed-on-late.md).

**How it showed.** In a story, Alice pays Bob, and her shard holds 4,200 elections while his is down. His shard then shows `books_disagree`, although nothing is lost. `vouch` ends that.

**Cause.** Books list their last 4,096 terms, and a recorded commit from before those counts as lost.

**Why it is open.** No fix was built. To take such a record for sound created money in bug 290. The archive has every term's leader, but not its last index, and a retention drops it.
A fix would keep each term until every other shard has renewed its record. That needs an acknowledgment of the renewal, and books whose list may outgrow a page.

**Test.** `a_shard_may_miss_any_number_of_elections_of_another` is expected to fail. With a hundred it passes.
