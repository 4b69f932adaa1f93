# Bug 279: a shard that lost its leader just after a reconciliation had to reconcile again

It was an outage. The first fix covered the loss of one leader, and [the second](#the-second-fix) the rest.

**How it showed.** Seed 962020825 failed the liveness check at `cb1a046`, in a run of 30,000 seeds. The leader of shard 2 ended a reconciliation with entry 20, which all three replicas synced.
It was cut off 22 ms later, before seat 1 had heard of the commit. Seat 1 was then elected with seat 2, held a second reconciliation, and waited for two shards that it could no longer reach. Nothing was lost.

**Cause.** A follower counted as reconciled only when the leader that could serve told it of a commit. It did not count if the next leader committed the same entry.
The simulator did not excuse the wait, since a majority was reconciled if the old leader is counted.

**Fix.** A follower remembers in memory the entry from which its leader may serve. It is reconciled once it has a commit of the present leader, if its log holds that entry, and after it only entries of those two leaders.
While it remembers such an entry, it does not promise another shard that it will reconcile.

**Why it is safe.** The successor has inherited nothing but a part of the log of a leader that could serve, and adds no payment before it may serve itself. It would have served with that same log if one more heartbeat had arrived.
A replica that has made the promise can get the entry only from that leader's process, whose log the asker has then compared.

**What was tried first.** The first version counted the entry whoever committed it, and whatever followed it. That created money. A replaced leader gave the entry to followers that had gone back,
and a disk of its successor then returned and committed it, together with a credit whose debit was lost. The same story led to [bug 288](bug-288-replaced-leader-reconciled-its-followers.md), which did not need this fix.

**Tests.** `a_shard_that_has_just_reconciled_survives_its_leader_without_asking_again` was expected to fail, and now passes, as does the seed.
`nor_if_they_do_not_hear_it_commit` is the story against the first version. The fix of bug 288 stops it too, so it fails only if that and the limit of two leaders are both taken out.

**Cost.** No message changes. A shard that is reconciling waits for the other's leader while most of that one's replicas hold such an entry.
A shard reconciles again if the next leader is also lost before it has told of a commit. Its replicas then cannot tell whether that leader has served.

**What was left.** That second reconciliation waits for every other shard, so a shard that has served can be held up by one that is away. `and_the_next_leader_too` is expected to fail.
It passes without the limit of two leaders, but that limit is a defence against the story of the first version, so it stays. The fix of bug 301 can cause [the same wait](bug-301-forgotten-term-won-without-a-reconciliation.md#the-wait-that-it-added), even if no majority has rebooted. That has two expected failures of its own, and seed 981001464.

**Second reading.** It broke the fix with a story that was written by hand. A follower that the next leader's commit has reconciled need not have that commit on disk, and so can vote for a log from a forgotten term.
That created money where the shard used to wait. But a follower that had simply kept its mark did the same without this fix, so the cause was mended as bug 301, and the fix stays.
In 540 generated stories, some followers held the entry while disks were exchanged. The fix made none of them lose a commit or create money that it did not lose or create without the fix.

**Another seed.** Seed 980101738 with `--cancels` failed the liveness check at `6306e1d`. Entry 101 ended a reconciliation of shard 0, and seat 2 held it, but was not reconciled when its leader and seat 3 went down.
The very next leader then had only two reconciled replicas of five, and waited for shard 1. That is the case which was fixed. Later changes have given the seed another course.

## The second fix

**Two leaders in a row.** The limit of two leaders guards against inheriting the *payments* of a leader in between. So such a leader is now allowed if the log has only its empty entries and the entry that began its term.
That log has the same money as one with no leader in between, which was already allowed.

Following the leaders as they are heard was weighed too. It would not help a follower that never heard the one in between.

**A disk that lacked the latest commit.** This was the wait that came with bug 301. The disk now remembers the commit that its marked peers told of. Once its log holds that very position, it records the commit, and it is reconciled when that write is synced.

The earlier objection was that the peers' marks would speak for it long after they were heard. But a disk that had held the commit would have been reconciled at that moment, and would have stayed so whatever became of its peers.
The new state says strictly less than that one until the sync, and the same afterwards. Like that one, it promises no reconciliation to another shard.

**Tests.** The three expected failures pass, with their stories unchanged. The stories of bugs 288 and 301 still allow only one redemption.

**What no rule can end.** If only a bare majority holds the entry that ended a reconciliation, and one of them is lost, the rest is not a reconciled majority. The others could have exchanged disks, so the shard asks again, as after any reboot.
