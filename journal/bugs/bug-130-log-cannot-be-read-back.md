# Bug 130: a leader that could not read its log back kept its shard from answering

**How it showed.** A second reading of [eviction](bug-42-majority-waits-for-a-copy.md) asked what happens if the disk fails a read. A new leader commits its first entry, and must then read the evicted entries in order to apply them.
If that read failed or hung, the leader kept its term for ever and answered nobody, although the other two replicas were sound. Nothing was lost.

**Cause.** A stall is measured by entries that do not commit, and such a leader proposes none. Damage was to stop the server at its next write, and there was none. Any other error was retried without end.
The simulator did not show it, since it ends a process at the first failed read.

**Fix.** A server stops at any failure to read its log back, as it does at a failure to write it. A replica that has waited 2.5 s for a read, and can apply nothing meanwhile, neither leads nor stands.

**Tests.** `a_server_stops_if_it_cannot_read_its_log_back` in `crates/server`, and `a_leader_whose_disk_hangs_while_it_reads_its_log_back_is_replaced` in `crates/consensus`. Each fails without its part of the fix.

**Cost.** A passing error in such a read now restarts the server. A leader whose read waits 2.5 s behind those of other shards causes an election.

**A second reading** found that reads which are merely slow got past this fix ([bug 167](bug-167-log-read-back-slowly.md)), and that they held up a copy from another peer ([bug 168](bug-168-slow-peer-holds-up-a-copy.md)).
A leader whose reads are slow only when it must feed its majority does no harm, as `a_majority_commits_although_the_leader_cannot_read_what_it_lacks` shows.
