# Bug 168: a better log that came slowly held up the copy from a quick peer

**How it showed.** A second reading of [eviction](bug-42-majority-waits-for-a-copy.md) staged a shard without a leader, in which a returning replica had to copy a long log. A log-only replica could send it quickly.
The old leader had one entry more, and needed 0.3 s for each read. The copy went at its pace, so a good majority missed the 10 s. Nothing was lost. By the code, a slow link does the same, and did in the last release.

**Cause.** There were two. While a better log was arriving, however slowly, the chunks of any other were dropped, so that two logs that had parted would not keep replacing each other.
And each peer went on from its own last chunk. So the slow one had to send the whole log before its one entry, which was the returning replica's floor.

**Fix.** A chunk of a lesser log is dropped only if it would replace entries. A peer whose chunk brings nothing new is next asked for what follows the end of our log. The rules on which entries may be copied are unchanged.

**Test.** `a_better_log_that_comes_slowly_does_not_hold_up_the_copy_from_another_peer` in `crates/consensus`. It fails without the fix, and with only its first half.

**Cost.** A replica may copy some entries of the lesser log that the better one then replaces. No format changes.

**A second reading** found no way to lose a commit. Each chunk is still held against the log as it is when the chunk arrives, so the argument in `log_fetch.rs` covers one that is copied and then replaced.
3,000 random runs of five replicas, with logs that had parted, slow reads and one entry in each chunk, replaced entries by a copy 4,585 times and broke no rule of safety.
Three of them took up to 11.1 s to commit, because a slow replica alone held over 40 chunks. At their real size that is far more than a leader leaves uncommitted.
The reading did find [bug 173](bug-173-snapshot-overtook-a-copy.md) and [bug 174](bug-174-backfill-stuck-to-a-slow-peer.md), which are both older than this fix.
