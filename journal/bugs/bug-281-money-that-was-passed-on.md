# Bug 281: money that had been passed on was spent again when two shards went back together

**How it showed.** By reading the argument for [the other shards' answers](../recovery-argument.md#why-the-other-shards-answers-are-enough), and then in a story. Alice pays Bob 80, and he pays them to Carol.
Every volume of the first two shards then goes back across a reboot, as one group of shared servers can. Carol's shard knows better than Bob's, which shows `missing_commit`. But nobody refuted Alice's.
She redeemed the 80, and so did Carol. No operator had vouched for anything.

**Cause.** The books recorded only the commits of the shard that sent a receipt. Carol's credit rested on Alice's debit too, and did not say so. Only Bob's shard had recorded that, and its answer counts although it has gone back.
It has to, or one such shard would hold up every other that reboots, which was [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md).

**Fix.** A frame with receipts begins with the commits of third shards that its sender's books record, unless the link has carried them before. The receiver logs those that are news to it, ahead of the credits.
So Carol's shard refutes Alice's, which waits for its true volumes.

**Why it is safe.** Each position is a true commit, copied from books in which it is committed. The receiver does with it what it would do if that shard had told it directly. So it can stop only a shard that has lost a commit, or fence a leader that has been replaced.
A link takes its frames in order, and each new link begins with all the positions, so no receipt arrives ahead of those that it rests on.

**What it leaves.** The third shard must have the money when it answers, which is [bug 290](bug-290-money-that-was-passed-on-late.md).

**Tests.** `money_that_was_passed_on_is_not_spent_again` and `nor_if_it_has_passed_through_two_shards_and_their_elections` fail without the fix.
The probe `money_that_was_passed_on_is_not_spent_twice` showed the bug on real processes, and now holds.

**Cost.** Protocol 16. No format on disk changes. A frame with receipts can name every other shard, in about 10 to 25 bytes each, and the log gets an op for each that is news.
64 shards of three replicas ran on three servers and four busy cores, twice with each build. With all of 15,000 transfers a second across shards, the servers wrote and sent 40% more bytes.
With the `brief` mix at 10,000 a second, the runs differed more than the builds did, and so did the CPU time in both cases. The cost grows with the number of shards, and more were not measured.
A shard can also record a later term of another without that term's lineage, and then waits if that shard goes back past the term's beginning. That is [bug 303](bug-303-lineage-through-a-third-shard.md).
