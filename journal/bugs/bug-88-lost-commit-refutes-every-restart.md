# Bug 88: a stale replacement's commit kept every later restart of its shard waiting

**How it showed.** It was found by reading the fix of bug 65, and needs the same wrongly trusted disk and wrong clocks. The stale replacement was emptied and filled again, as advised.
From then on, whenever the whole shard restarted, every replica showed `missing_commit`. The override helped for that one start only.

**Cause.** The replacement had told its peers of its commit, and they keep on disk how far each seat has got. That commit's term was above the shard's, so no log ever reached it.

**Fix.** A replica that takes a floor also takes its vote as spent in the term of the latest commit that it has been told of. The shard then elects above that term, and its log outranks the lost commit.

**Test.** `once_that_replacement_is_emptied_its_word_keeps_no_restart_waiting` in `crates/consensus`, which failed without the fix.

**Cost.** One election in that case. If the whole shard restarts before any replica has taken a floor from a leader, it still needs the override once, since a commit has indeed been lost.

**Second reading.** The raised term was followed through the code for each way to a floor. It spends a vote and grants none, and only a leader's floor or an override can lie below a commit that is told of. Nothing was found.
