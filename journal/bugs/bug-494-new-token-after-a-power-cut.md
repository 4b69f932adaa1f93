# Bug 494: a new token sees running replicas as down after a power cut

**Found by** a test of the dashboard, which failed in 4 runs of 30 on a busy machine. `f6c168bc` has it too.

**How it shows.** A token is made, the power fails before its shard's next write, and too few machines return to elect a leader. The status with that token then says that running replicas do not answer, or that none could check the token. Older tokens work.

**Cause.** A replica saves its commit index only with its next write (`consensus/writer.rs`). After the reboot it has the grant in its log but has not applied it, so it asks the caller to try elsewhere, and the survey counts it as silent. Without a later write, a cut after 0, 0.5 or 1.5 s showed it on both releases. With a second grant before the cut, it never showed.

**Fix.** A replica that applies a grant or a revocation saves its commit index at once. A follower learns of the commit within a heartbeat, so only a cut in that time still shows it.

**A wrong turn.** We first gave the dashboard's test a second write before its cut. A second reader objected that the test was right, and that change was reverted.

**Test.** `tests/test_new_token.py`.
