# Bug 494: a new token sees running replicas as down after a power cut

**Found by** a test of the dashboard, which failed in 4 runs of 30 on a busy machine. It is open, and `f6c168bc` has it too.

**How it shows.** A token is made, the power fails before its shard's next write, and too few machines return to elect a leader. The status with that token then says that running replicas do not answer, or that none could check the token. Older tokens work.

**Cause.** A replica saves its commit index only with its next write (`consensus/writer.rs`). After the reboot it has the grant in its log but has not applied it, so it asks the caller to try elsewhere, and the survey counts it as silent. Without a later write, a cut after 0, 0.5 or 1.5 s showed it on both releases. With a second grant before the cut, it never showed.

**A fix to try.** Save the commit index of an idle shard after a short while.

**Test.** `tests/test_new_token.py`, which is expected to fail. The dashboard's test now makes a second token, so that it no longer meets this by chance.
