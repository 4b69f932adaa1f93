# Bug 254: a doubted disk that was copying the history held up another shard

**How it showed.** Seeds 1111 and 1878 found it, with the timing of the fix of [bug 247](bug-247-founders-were-not-reconciled.md). After a power cut one shard could not reach a second, and so elected nobody.
One of its replicas had lost its disk earlier, and was still log-only. A third shard, which reached both, waited in `awaits_shards` until the path was mended. Nothing was lost.

**Cause.** A [reconciliation](../../docs/disks.md#reconciliation) needed an account from every replica of a shard without a leader, and a log-only replica has no books to give one from.

**Fix.** A doubted disk that has no account counts as an empty one. It must still answer, and have claimed its seat.

**Why it is safe.** The same disk could have been emptied, and its answer would then have been enough. Most of the disks must still be sound and give accounts, so one of those has each commit. Their shard must still be bound to reconcile before it serves.

**Test.** The story `a_doubted_disk_that_is_copying_the_history_holds_up_no_other_shard` gets no answer without the fix.

**Cost.** None. A sound replica without an account is still waited for, which is [bug 255](bug-255-logs-that-cannot-be-compared.md).

**Second reading.** Nothing was found. In 117 random stories the payer had spent the money again, and one of its disks was doubted and kept from copying the history, when the payee's disks returned.
None served the credit. With the comparison of logs taken out, 23 of 24 did. By reading, a disk also counts as doubted until it has read its peers' reports, but still only as one of a minority.
