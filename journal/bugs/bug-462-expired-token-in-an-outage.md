# Bug 462: an expired token read the status during an outage

**Found by** independent testers of the core and of the operator's tools (models).

**How it showed.** While no shard had a leader, a token that had expired got the status, the machines and the metrics. All clocks were right. No release had this.

**Cause.** Since [bug 345](bug-345-two-fast-clocks.md), a replica that has heard too few clocks goes by the time of its last commit, which stands still in an outage.

**Fix.** A replica without a leader does not accept a token that has expired by every clock that it has heard. Those are too few to call it invalid, so the answer is 503 unless some leader can judge.

**Test.** `a_token_that_has_expired_gets_no_status_in_an_outage`.
