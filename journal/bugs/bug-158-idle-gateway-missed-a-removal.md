# Bug 158: a gateway that was idle during a removal went on believing the removed machine

**How it showed.** A second reading of [bug 31](bug-31-cluster-file-believed-and-unbounded.md) found it. Machine c died, and was replaced while the gateway of machine a had no requests.
`replace` said "Done", and every replica knew. But that gateway still had the first file, in which c leads shard 2. So its next request for that shard went first to c, with the caller's token, and c's answer would be believed.

**Cause.** A gateway read its cluster file only at its start. After that it learnt of changes as any client does, when a connection closed or a new one was welcomed.
An idle gateway makes no connections, so its first one after the removal could be to the removed machine.

**Fix.** A gateway watches its cluster file, as a server does, and `up` keeps that file up to date.

**Test.** `a_gateway_that_was_idle_during_a_removal_does_not_believe_the_removed_machine`. Without the fix the gateway never hears of the removal.

**Cost.** A gateway looks at the file's date five times a second. `replace` does not wait for gateways: `up` asks for news once a second, so they hear up to two seconds after the replicas.
A gateway that is run without `up` hears only if somebody updates its file.

**A second reading** found that `up` itself might never hear, on a machine without a replica. That is [bug 172](bug-172-supervisor-asked-only-the-removed.md).
