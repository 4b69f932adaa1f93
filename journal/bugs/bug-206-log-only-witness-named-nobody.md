# Bug 206: after a power cut, one broken path to a log-only replica held up all the shards

**How it showed.** It was found in a second reading of [bug 198](bug-198-predecessor-outran-the-floor.md), whose fix caused it, and then staged in the simulator. A log-only replica on a shared server could not reach one of its peers.
After a power cut, a shard on other machines waited for an operator. Without the fix of bug 198 it served.

**Cause.** That fix kept a log-only replica from naming a process that only a peer had met, because it might take the pieces of a snapshot that were sent for its earlier process. So its shard's answers never agreed.
On a shared server such a replica asks for no snapshot until a peer offers one, and after a power cut none does, so it had been free to name processes until then.

**Fix.** Each process numbers its streams from a random start, so it takes only pieces that it has asked for itself. A log-only replica again names processes until it first asks.
That also covers a replica which names a process and becomes log-only later.

**Tests.** The story `a_broken_path_to_a_log_only_replica_holds_up_no_shard_on_other_servers` passed with this fix. It is expected to fail now that bug 184 is open again, since a replica without a mark must first claim its seat. `it_takes_no_piece_that_was_sent_for_its_earlier_process` fails without the random start.
It replaces `a_log_only_replica_names_only_the_processes_that_it_has_met`, which tested the rule that is gone.

**Cost.** Up to four more bytes in each message of a stream. Two processes choose the same number about once in four billion times.

**What is left.** The fix helps only where both ends of the broken path have marks. A log-only replica on a server of its own asks at once, and so still holds the others up, as [bug 184](bug-184-one-broken-path-held-up-all-shards.md) says.

**Second reading.** The loss of bug 198 stays closed, by reading. A process that names a successor and asks later cannot reach the predecessor, which was dead by then. One that asked first names only what it has met.
Both the asker and the donor compare the numbers of streams only for equality, and no number has a special meaning. A piece of another stream can still end a fetch by its seam or its position, as before, but adds nothing.
The test that replaced the removed one covers only the random start. So `it_names_a_process_that_only_a_peer_has_met_unless_it_has_asked_for_a_snapshot` was added, which fails if the old rule returns, and also if a replica that has asked may name a process.
`the_numbers_of_its_streams_may_wrap_around` fetches a snapshot in stream 0. The other edits to tests weaken nothing.

**Since then.** A replica again names only the processes that it has met, as [bug 184](bug-184-one-broken-path-held-up-all-shards.md) says. That removes the cause, and the tests of naming with it.
