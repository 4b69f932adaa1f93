# Bug 501: the store lacks the last commits of a shard that lost its majority (open)

**Found by** an independent tester (a model).

**How it shows.** A shard loses its majority, and later every disk is lost. The restore lacks that shard's last commits, although they are older than 5 s. Three trials lost 2 to 6 such outcomes each. This is what was left of [bugs 501 and 502](bug-501-502-a-shard-that-lags-in-the-store.md).

**Cause.** Only a leader ships the log, once a second. After it has gone, nobody ships the commits of its last second. Survivors could ship their tails as in doubt, which has not been tried.

**Test.** It has none yet. It must end the majority between a commit and the next shipment, which is a race on a busy machine.
