# Bug 102: with a long election timeout, a cut can use up the grace (fixed in part)

**How it showed.** It was found in a second reading of [bug 99](bug-99-grace-runs-out-in-a-sync-or-a-pause.md). With `election_timeout_ms = 1000` and the default grace, every volume of a shard went back across a reboot,
and the network failed just after the start. When it healed, the replicas elected a leader at once, and lost a commit that another shard would have told them of.

**Cause.** A lost peer counts as heard for two election timeouts, and a pause counts for one. The grace runs meanwhile, and the settings allow a grace as short as one timeout.
So a cut takes 0.6 s of the 2 s at the default, 1 s at a timeout of 500 ms, and all of it at 1,000 ms. At 2,000 ms a single pause does so too.

**Fix.** The grace counts at most 600 ms after the last report or answer, and at most that much of a pause. With the default timeout that is what it counted before.

**Tests.** `a_cut_does_not_use_up_the_grace_however_long_the_election_timeout` in `crates/consensus`, whose witness answers 1.25 s after the cut has healed, and `and_the_grace_still_ends_however_long_the_election_timeout`.
The first version of the fix never ended the grace of a shard's only replica, which hears no reports. Simulator seeds 22, 62 and 122 showed that.

**Cost.** With a `heartbeat_ms` over 600, the grace runs slower than the clock.

**What remains.** A shard that hears its own peers, but no other shard for the whole grace, [goes on without witnesses](no-fix.md#disks).

**A second reading found that the fix at `8e7207b` is incomplete.** It varied the first test above, with five seeds for each case and a witness that answers 3/8 of a grace after the fault has ended.
A pause never lost the commit, and neither did any cut at the default settings. At the default grace, neither did a cut of everybody from everybody, with timeouts up to 2,000 ms. Two cases lost it with every seed:

- **A cut into two pairs and a single replica**, at a timeout of 1,000 or 2,000 ms. One peer's report is enough for `has_just_heard`, and the lost majority still counts as heard for two timeouts, which is the whole grace.
  The commit was kept at 500 ms, and at 1,000 ms with a grace of 8 s. A trial that required reports from a majority in the last 600 ms, or a witness's answer, kept it in every case at the default grace.
- **Either cut with a grace of 600 or 1,000 ms**, at the default timeout. The 600 ms do not shrink with the grace, so too little of it is left. The trial did not change that.

Repeated cuts and real processes were not tried.

Both cases are open, and `nor_does_a_split_with_a_long_election_timeout` and `nor_does_a_split_with_a_short_grace` are expected to fail. The trial was left out, because with slow heartbeats a majority's reports may never
fall within 600 ms, and the grace would then not end. Bugs 86, 99 and this one all come of using time to stand for having asked. The next attempt should count the answers of other shards instead.
