# Bug 247: a disk that returned to founders brought credits back

**How it showed.** It was found in the second reading of [bug 182](bug-182-returning-disk-brings-a-credit-back.md). A whole cluster was founded again under its old cluster file, as a repeated restore would also do.
Two founders of Frank's shard had joined, but had elected nobody, when a disk of the last founding was put into the third seat. Its log was the longest, so it was elected, and Frank redeemed 80 that no shard had issued.

**Cause.** A founder counted as reconciled as soon as it had its floor. So it spoke for any log that it was later given, although the other shards had been told only of an empty one.

**Fix.** A founder is unreconciled like any other disk without a mark. The one exception is now the leader's: a founder whose term begins the log serves without asking, once its first entry has committed.
It writes the extra entry, as after a reconciliation. Any other leader compares its books with those of every other shard.

**Why it is safe.** That first leader serves the founding books, as before, and all other leaders are held to more than before. A founder still does not promise another shard that it will reconcile, so a rebooted one waits for its leader, as it did.

**Test.** `a_disk_that_returns_to_founders_brings_no_credit_back`. Without the fix the redemption completes.

**Changed test.** `a_disk_that_returns_with_a_claim_that_nobody_has_heard_of_brings_no_credit_back` needed one random claim to outrank another, and the extra entry changed the draw.
It has the same faults and demands the same answers, now with twelve draws. At least one must end in `books_disagree` as before, and the others in `superseded_log`.

**Cost.** One more empty entry in each shard at a first start. A founder gets its mark only with a commit of a leader that serves, so one that is killed sooner starts as after a reboot.
If the first leader fails by then, the next asks the other shards first. After `restore --unbalanced` that can end in `books_disagree`, as any later reboot does.

**Second reading.** The founder's exception caused [bug 265](bug-265-founder-broke-its-peers-promise.md), and the reading also found [bug 266](bug-266-founded-again-passes-for-gone-back.md). No honest start hung.
150 random first starts, with three and five seats, slow disks and machines, and up to six kills or reboots, all served within 12 s.
With real processes on a busy machine, 64 shards of five replicas were ready in 6.4 s, both at a first start and after a restore. On five servers, one of which was frozen nine tenths of the first 5 s, a restore took 7.0 s. Each ran once, with no earlier build to compare.
The changed test is as strict: each draw must pass every check with one of the two codes, and the test fails if the books are not compared.
