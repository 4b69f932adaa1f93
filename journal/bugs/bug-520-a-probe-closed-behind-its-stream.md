# Bug 520: the client panicked while a cluster grew

**Found** on real machines, in one of four growths under load. One of twelve load generators ended with `invalid key` in the client's pool. No answer was wrong.

**Cause.** A stream that waits for another's dial sends a probe, and remembers it. Any other stream may open on a connection that has been welcomed, and closes it when it is the last there. Usually the probe's own stream opens on it in the same step. But just after a doubling, client and server disagree about which loop serves a shard, so it could go on waiting, with the key of a connection that was then closed.

We found that way by reading the code, and it gives the same panic. The real run left no trace of its own way.

**Fix.** A connection stops being a probe as soon as any stream opens on it.

An independent tester (a model) met the same panic in gateways, which then lived on and reached no leader. So a gateway now exits if the task of any of its clients dies, and `up` starts another. Only the client's half of that has a test, since nothing outside can kill such a task any more.

**Test.** `a_probe_may_be_taken_over_and_closed_while_its_stream_still_waits`.
