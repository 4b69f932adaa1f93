# Bug 412: a void that overtook its hold did not stop it

**Found by** a review of the limits that the manual states.

**How it showed.** A void that arrives before its authorisation gets a 404. The authorisation then holds the money, for seven days by default. Another void releases it.

**Cause.** The shard keeps no record of a void for a hold that it does not know.

**Fix.** From version 18 such a void does what a cancel does. It logs the rejection of a hold of 0 under that ID, and answers 404 once that has committed. Any authorisation with the ID is then told `cancelled`. No new kind of record was needed.

**Cost.** A mistyped void uses up a key, and takes a commit. During a recovery it gets `recovering` instead.

**Tests.** `a_void_that_overtakes_its_hold_leaves_nothing_held`, as a story and over HTTP. The simulator's oracle demands that each such 404 leaves the ID decided.

Seed 265 with `--lost` then failed the history checker. Two different authorisations under one key had both been answered `cancelled` by the same void, which the checker took for two decisions. It now allows that only for holds that were both cancelled, held nothing, and have no event of their own. Asking for the void's event too did not work, since no reader need have seen it.

**A side effect.** An independent tester of the clients (a model) found that `hold void` of an unknown hold then exited 4, as if its outcome were unknown, because the leader answers `Undecided` while it uses up the key. The client now takes the final `NotFound` as the verdict. The test is `the_void_of_an_unknown_hold_is_refused_and_not_in_doubt`.

**Open before version 18.** The same kind of tester found that the manual promised this before finalizing too. A cancel works under version 17 because it names the whole transfer. A void has only the ID, and `288e0d4b` takes a rejected hold of 0 for a breach.
We considered logging a rejected hold of 1, and did not build it. Histories would show an amount that nobody sent, a resent void would get a 200 from a leader of `288e0d4b`, and such a leader would still stop nothing, so no caller could rely on it. `a_void_stops_the_hold_that_it_overtakes_before_version_18` is expected to fail.
