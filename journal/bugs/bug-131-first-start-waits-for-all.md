# Bug 131: a faulty replica holds up its shard's first start (open)

**How it showed.** Seed 6001 of the liveness tests in `crates/consensus` misses the 10 s. Seats 0 and 1 are a good majority with syncs of a second. Seat 2 flaps, and its syncs take 2.5 s. The seed still fails at `9e4e05c`.

| time | what happens |
|---|---|
| 0 to 5.2 s | Seat 0 is founded, and so needs a report from every peer. That of seat 2 comes at 5.2 s |
| 6.2 s | Seat 0 has synced its first start |
| 8.75 s | Seat 2 has synced its own, for which the first election waits |
| 9.9 s | Seat 0 leads. Its first commit needs one more sync |

**Cause.** A first start needs every replica twice. Each must report, because founded disks may stand in for lost ones ([bug 63](bug-63-founded-witnesses.md)).
Each must then sync its start, or it could not count toward a later majority ([bug 94](bug-94-never-took-part.md)). That fix added the second wait, which is 2.6 s of this seed.

**Why it is open.** The first wait cannot go. If two disks are lost and founded again while the third is away, the two see exactly what they see at a first start, and beginning would lose every commit.
It seemed that the second could go if founding gave each disk a random name that its peers remembered. The third attempt below shows that this is not enough.
Giving up the second wait after some time would bring bug 94 back. That was worse, since it stopped a shard that held money, at a moment that nobody chose. This wait comes before the first payment, while an operator is starting the cluster.

**A second attempt** landed no fix. It showed that [no design can begin a shard without a sync and a message from every replica](../no-fix.md#disks). So a faulty replica can always hold a first start up, and a fix could only shorten the time in which it can.

| attempt | result |
|---|---|
| Trust a founded majority after the grace | Tried. In the test of bug 5, a leader lacks a commit |
| Drop only the second wait | Tried. The test below passes, and those of bugs 94 and 161 fail, with a good majority that never commits |
| Count a late founder if its peer has never seen that seat start | By argument, this is the second form of bug 63 |
| Use the number of its process as the disk's name, which needs no new format | By argument, bug 94 returns as soon as that process restarts |

**A third attempt** built the random name, which needs no new format after all: it fits in the upper bits of the count of starts. A founded disk synced its name before it had heard anybody, and counted as sound beside a peer that had a leader's entries and knew that name.
With `strict = false` the test below then passed, and so did those of bugs 5 and 63. Under `strict`, which is the default, it brought bug 94 back: the others began the shard, and the named disk could not count beside one of them.
It has no mark, so it must claim its seat, and a bare majority cannot confirm a claim. Nor did the name help there if the replica failed as early as in the test, since the others' claims need its confirmation too.
To go further, a first process would have to count as marked and make no claim. That undoes the fix of [bug 93](bug-93-clone-at-a-first-start.md), and lets founded disks pass for marked ones when other shards are asked. So the attempt was taken out.

The liveness test still heals the other replicas if a majority waits for a first start. No design could do without that exception, as the argument above shows. But it also excuses the part of the wait that is this bug, which only the test below shows.

**Test.** `a_good_majority_begins_its_shard_although_the_third_replica_fails_during_its_first_start` in `crates/consensus`, which is expected to fail. Before the fix of bug 94, the majority committed in that staging.

**A fourth attempt** gave up the second wait for a founder that had been heard, and had then been silent for three graces. The test still failed, because its third replica is deaf and never falls silent. It was taken out.

**A fifth attempt** gave up the second wait after three graces, silent or not. **A sixth** added that a late founder counts without a mark or a claim, if its present process has seen every peer with a blank log.
The test passed with each. A probe then made one replica deaf at each of 60 moments under `strict`. If the other two began the shard, it healed that one and killed another.

| | the first start waits | the shard begins, and later stops | the same, if the late founder restarts |
|---|--:|--:|--:|
| unchanged | 21 | 0 | 0 |
| fifth | 15 | 5 | 6 |
| sixth | 15 | 0 | 6 |

So each of the six moments that they gain is one of bug 94, and both failed seven seeds of `a_first_start_ends_whatever_has_interrupted_it`. Both were taken out. What is missing is still a mark for a disk that has not joined.

Liveness seed 2476 is this bug too. A replica outside the majority has syncs of 2.5 s. The first wait ends at 5.0 s and the second at 8.6 s, and the leader's own syncs of a second take the rest.

**A seventh attempt** put off a replica's first write until it claims its seat, so that a slow founder needs one sync less. Seeds 2,000 to 2,999 then all passed. But that write also records the doubt against a disk, and three tests failed, among them `a_second_restart_does_not_launder_a_copy`. The expected failure still failed. It was taken out.

**An eighth attempt** ([the patch](../patches/claim-counts-as-a-start.patch)) let the first election go ahead once every founder had synced its claim, which is one sync before its start. A founder claims only after it has heard every peer and every other shard.
The expected failure still failed, since its replica goes deaf before it claims. And the test of bug 94 failed: a founder that is cut off between its claim and its floor has no mark, so it does not count later. It was taken out.
