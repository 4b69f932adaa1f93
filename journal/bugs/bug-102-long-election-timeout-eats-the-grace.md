# Bug 102: with a long election timeout, a cut can use up the grace

**How it showed.** It was found in a second reading of [bug 99](bug-99-grace-runs-out-in-a-sync-or-a-pause.md). With `election_timeout_ms = 1000` and the default grace, every volume of a shard went back across a reboot,
and the network failed just after the start. When it healed, the replicas elected a leader at once, and lost a commit that another shard would have told them of.

**Cause.** A lost peer counts as heard for two election timeouts, and a pause counts for one. The grace runs meanwhile, and the settings allow a grace as short as one timeout.
So a cut takes 0.6 s of the 2 s at the default, 1 s at a timeout of 500 ms, and all of it at 1,000 ms. At 2,000 ms a single pause does so too.

**The first fix.** The grace counts at most 600 ms after the last report or answer, and at most that much of a pause. With the default timeout that is what it counted before.

**Tests.** `a_cut_does_not_use_up_the_grace_however_long_the_election_timeout` in `crates/consensus`, whose witness answers 1.25 s after the cut has healed, and `and_the_grace_still_ends_however_long_the_election_timeout`.
The first version of the fix never ended the grace of a shard's only replica, which hears no reports. Simulator seeds 22, 62 and 122 showed that.

**Cost.** With a `heartbeat_ms` over 600, the grace runs slower than the clock.

**A second reading found that the fix at `8e7207b` is incomplete.** It varied the first test above, with five seeds for each case and a witness that answers 3/8 of a grace after the fault has ended.
A pause never lost the commit, and neither did any cut at the default settings. At the default grace, neither did a cut of everybody from everybody, with timeouts up to 2,000 ms. Two cases lost it with every seed:

- **A cut into two pairs and a single replica**, at a timeout of 1,000 or 2,000 ms. One peer's report is enough for `has_just_heard`, and the lost majority still counts as heard for two timeouts, which is the whole grace.
  The commit was kept at 500 ms, and at 1,000 ms with a grace of 8 s. A trial that required reports from a majority in the last 600 ms, or a witness's answer, kept it in every case at the default grace.
- **Either cut with a grace of 600 or 1,000 ms**, at the default timeout. The 600 ms do not shrink with the grace, so too little of it is left. The trial did not change that.

Repeated cuts and real processes were not tried.

The trial was left out, because with slow heartbeats a majority's reports may never
fall within 600 ms, and the grace would then not end. Bugs 86, 99 and this one all come of using time to stand for having asked.

## The second fix

**Under `strict`, answers are counted and not time.** A shard in which no majority is marked, vouched for or rejoined takes a floor from its peers' reports only once every other shard has answered, as at a first start.
That also ends the loss of a commit whose witness is silent for the whole grace, which had been listed as having no fix.

- A shard has answered through all its replicas, or through a leader that has committed in its term and a majority in that term. A mere majority is not enough: its volumes may have gone back too,
  and an entry that only an absent replica holds may still commit. A first start now goes by the same rule.
- Replicas that are recovering answer too, so shards that wait for each other all return.
- The question is named after the processes in the asker's seats, and the answer repeats that name. An answer from before any of them started does not count.

**Without `strict`, the grace is counted in rounds of greetings that a majority has answered**, each for at most two heartbeats. That replaces the grace that a claim began, the time of the last answer and the 600 ms of bugs 86, 99 and 102.
A marked replica goes by the clock, as before.

**Tests.** `nor_does_a_split_with_a_long_election_timeout` and `nor_does_a_split_with_a_short_grace`, which were expected to fail, pass with and without `strict`.
New are `under_strict_a_shard_without_marks_waits_for_the_other_shards_however_long_they_take` and `an_answer_from_before_a_peer_restarted_does_not_count` in `crates/consensus`,
and the stories in `marks.rs` from `a_shard_whose_volumes_all_go_back_waits_for_one_that_knows_better` on.
The planted bugs `no-witness-after-reboot`, which brings back the old rule, and `any-majority-is-witness` each fail a story.

**Cost.** After a reboot of most of its replicas, a shard waits while another is away, or while none of its replicas has a path both ways to that one. If one machine does not survive a power cut, shards that are not on it wait too,
until an operator has vouched for those that are. `a_shard_serves_within_10_s_of_a_reboot_while_another_is_away` is expected to fail. When every shard answers, a power cut no longer costs the 2 s of the grace.
The protocol is version 14, and the status has the new code `awaits_shards`.

**What is left.** With `strict = false` or after `vouch`, a witness that is silent for the grace is done without. A witness tells only of [the frames that it has read](bug-121-witness-omits-queued-credits.md).
Once it has answered an inquiry, it [takes none that was sent before](bug-149-late-frame-from-a-lost-history.md). A question during a grace does not have that effect.

**A second reading of the second fix** tried witnesses that were wiped, log-only or in the middle of a move, power cuts after missed moves, shared servers with a dead machine, a second reboot, and broken paths.
It found four ways to lose a commit, which are fixed: bugs [125](bug-125-floor-lowered-without-witnesses.md), [126](bug-126-credit-ahead-of-its-evidence.md), [127](bug-127-witness-forgets-what-it-heard.md) and [128](bug-128-replaced-witnesses.md).
A wait that need not be is partly open as [bug 136](bug-136-one-way-paths-to-a-witness.md). Several older tests of the grace had come to pass merely because no other shard ever answered in them, and now run with answers and without `strict` too.
Those changes have been checked. With a grace that runs on while nobody is heard, the tests of the claim, the hung syncs, the pause, the cut and the splits all fail. They all fail, too, if testimony is ignored.
