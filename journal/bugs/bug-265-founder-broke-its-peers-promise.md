# Bug 265: a founder served although its peers had promised a reconciliation

**How it showed.** It was found in the second reading of [bug 247](bug-247-founders-were-not-reconciled.md). A cluster was founded again under its old file, and two of three replicas of Alice's shard rebooted before its first election.
Bob's disks of the last founding returned, and his shard went on with a credit of 80, because those two said that their shard would reconcile. The third was then elected, and served the founding books without asking.
Both shards served books that did not fit. After a repeated restore, Alice would have had her 80 again.

**Cause.** The fix of bug 247. It lets a founder whose term begins the log serve on its own word, where it used to need a majority. So the promise of a majority no longer bound every leader.

**Fix.** A replica that has answered another shard's reconciliation loses the founder's exception.

**Why it is safe.** It only makes a leader ask where it did not. A shard goes on without a leader's answer only if every replica has answered, so that no founder is left with the exception.
One that is founded later needs that shard's first answer, which tells of any commit that it rests on. Nobody waits in a circle, since a leader answers whether or not it may serve.

**Test.** `a_founder_whose_peers_have_promised_a_reconciliation_does_not_serve_without_one`. Without the fix Alice's shard serves unasked.
The first story, with the credit, ended in `books_disagree` after the fix. It is not kept, since it also needs the rule that caused [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).

**Cost.** If one shard must reconcile at a first start, so must those that it asks before their first commit. After `restore --unbalanced` that can end in `books_disagree`, which `vouch` ends.

**Second reading.** It found no flaw, by reading alone. The exception is lost before the answer leaves, also when the question comes by way of a peer.
That is kept only in memory. But a restarted replica is a founder again only after a new inquiry, whose answers tell of any commit that the other shard rests on.
A founder that had already served when it was asked has a log of its own, which must fit, since the lineage of bug 264 does not name its leader.

**A reading with tests.** It found no bug. `a_founder_whose_peers_have_promised_a_reconciliation_does_not_serve_without_one` fails if the fix is undone, and also if only a question that comes directly ends the exception.
