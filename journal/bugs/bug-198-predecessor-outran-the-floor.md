# Bug 198: a witness that had named a process could still copy from its predecessor

**How it showed.** It was found in a second reading of [bug 184](bug-184-one-broken-path-held-up-all-shards.md), whose fix caused it. A replica shuts a predecessor out only when it gets its floor, but it copies two things before then.
Both come only on request, and a replica that has asked names only what it has met. But the request may have been that of its own earlier process.

- A relay passed entries on to whichever process held the asker's seat by then. A replica that is vouched for takes those during its grace.
- A log-only replica may wait for its turn before it asks for a snapshot. Streams are numbered from 1 in every process, so it could then take the pieces that a dead donor had sent for its earlier process.

Either could bring in a credit that no answer had told of, as in [bug 165](bug-165-witness-had-not-met-its-leader.md). The loss itself was not staged.

**Fix.** A relay forgets a request when another process holds the asker's seat. A log-only replica names only the processes that it has met.

**Tests.** `entries_are_not_relayed_to_the_successor_of_the_process_that_asked` and `a_log_only_replica_names_only_the_processes_that_it_has_met`, which both failed without the fix.

**Cost.** None beyond what bug 184 had left for a log-only replica.

**Second reading.** The relay's part holds, by reading: a request that is forgotten after a claim or a new incarnation is simply made again.
The rule for a log-only replica cost more than is said above. That is [bug 206](bug-206-log-only-witness-named-nobody.md), whose fix replaces the rule and its test.

**Since then.** A replica again names only the processes that it has met, as [bug 184](bug-184-one-broken-path-held-up-all-shards.md) says. That removes the cause, and the tests of naming with it.
