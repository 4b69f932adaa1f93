# Bug 288: a replaced leader told its rebooted followers that they were reconciled

**How it showed.** In a story that was written to break a fix of [bug 279](bug-279-reconciled-but-not-told.md), and then without that fix. The leader of Bob's shard of five is replaced without hearing of it, and its successor takes a credit of 80.
The other four volumes go back, and so do all of Alice's. Her shard reconciles with those logs, and she redeems the 80. Bob's four replicas rejoin their old leader, and before it commits anything new, one true disk returns.
That disk wins an election and serves at once, so Bob redeems the same 80. The old leader must not step down meanwhile, which takes pauses or a long election timeout.

**Cause.** A replica counts as reconciled once it has a commit of a leader that may serve. That leader was taken to be the latest, but here all who had elected its successor had forgotten it.
Its commit was from before the reboot, and so lay in both histories. The returning disk contradicted nothing, and a majority told it that no reconciliation was needed.

**Fix.** A leader steps down once followers that make a majority have last greeted it from disks that are doubted or have no mark. The next leader is then elected after the reboot, and reconciles.
This holds only under `strict`, in a cluster of several shards.

**Why it is safe.** A leader may always step down. Nor can a replaced one escape. Its successor had the votes of a majority without it, and any of those disks would depose it, so all must have gone back.
The first of them to rejoin needs a report from the leader, written after that has met them all. It meets each by its greeting, and steps down before its next report.

**Test.** In `a_replaced_leader_cannot_spare_its_rebooted_followers_a_reconciliation` both redemptions complete without the fix.
The story was also run with 192 variations of its timing, of the saved disks and of further restarts. Nine created money without the fix, and none did with it.

**Changed tests.** `no_credit_comes_back_although_a_replaced_leader_has_outlived_the_rollback` needs such a leader to lead on, so an operator now vouches for its followers.
It demands the same answers, and still fails if the last index of [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md) is ignored.
In the two stories of [bug 287](bug-287-leader-outlived-its-followers-promise.md) the leader now steps down, so the promise holds. Bob's redemption then completes and Alice's does not, where it was the other way round. They still allow only one.

**Cost.** A shard whose majority reboots so quickly that its leader is still in place now holds an election and a reconciliation, as it does after a slower reboot. No format changes.

**Second reading.** It found no fault in the fix or in its argument. A leader notes a greeting as it meets the sender, and steps down before it writes its next report.
The changed tests are as strict as before. The story of bug 264 creates money if the last index is ignored. The first story of bug 287 fails without this fix, and creates money if the rules of bug 287 are taken out too.
Those rules have [stories of their own](bug-287-leader-outlived-its-followers-promise.md) again. A disk that returns with a forgotten term was found to need no replaced leader, which is [bug 301](bug-301-forgotten-term-won-without-a-reconciliation.md).
