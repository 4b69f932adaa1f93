# Bug 278: a shard that has gone back past eight elections holds up its rebooted witness (open)

**How it showed.** It is what the fix of [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md) leaves of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md).
Every volume of Alice's shard goes back past eight elections and a payment to Bob, whose shard reboots. His shard waits until her true volumes return. Nothing is lost, and no answer is wrong.

**Cause.** His books name only her last eight leaders, so he cannot tell her logs from ones that have gone on. By reading, the same holds if a log ends with a leader that the lineage skips, as one whose entries never committed,
or if his books are from before lineages were kept and have recorded no commit of hers since.

**Why it is open.** A longer list only moves the limit, and every shard keeps one for every other. To go on without proof is what caused bug 264, which created money.

**Test.** `a_shard_that_has_gone_back_past_eight_elections_does_not_hold_up_its_witness` is expected to fail. With seven it passes.

**What was tried.** A log was also taken to have gone back if the lineage was full, and the log ended in a term before all of its leaders. The expected failure then passed, and so did the other stories of the reconciliation.
But a shard that serves again after the clocks have been turned back has such a log too, and Bob then redeemed money that Alice had spent. So it was undone.
That story is now `no_credit_comes_back_although_the_clocks_have_gone_back_past_the_whole_lineage`.

**A digest was weighed, and not built.** A log that has gone back holds nothing of the leaders after it, so it cannot help to prove that it lies on the way to a digest. At each depth, only the nonce tells the true leader from that of a fork.
So the witness must keep some bits for each leader that it is to recognise, and any bounded record has such a limit.

**A list of 256 leaders was built, and not kept.** The story then passed with 8 and with 255 elections, and failed with 256. The stories of returning credits and of two histories that were run with it passed.
So it only moves the limit, while each link opens with, and each witness logs, up to 32 times the bytes. And the like gain for [bug 303](bug-303-lineage-through-a-third-shard.md) had just uncovered [bug 438](bug-438-leaderless-payee-hid-a-second-history.md), which created money.

## Why no bounded record is enough

Let Alice's shard have had n leaders, and let its logs now end with leader L, in a term below all that Bob's books name. L may be one of the n, and then his shard should serve.
Or her disks went back earlier, the clocks too, and L was elected on them and has spent his money again. Then it must not. The two differ only in L's random nonce, so his books must be able to tell each of n nonces from a random one.
That takes some bits for each, whatever the encoding. So any bounded record has such a limit, and only one that grows with every election of every shard has none.

That would be a fix, so the bug stays open. It was not built, since every replica would pay for it, to shorten a wait that takes the rollback of a whole shard, which stays down itself.
