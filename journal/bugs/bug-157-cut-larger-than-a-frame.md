# Bug 157: a cut could be too large for a frame

**How it showed.** In a second reading of the fix of [bug 107](bug-107-torn-checkpoint-misreported.md), which added a hash for each unsettled receipt to a cut.
A leader with sixty full channels under the largest window gave a reply of 72 MB, and a client takes no frame above 64 MiB. So the audit, backups, exports and the gateway's equation would have failed for as long as the escrow stayed that full. Nothing was lost.

**Cause.** A whole cut went in one reply, and its size grows with the window times the number of shards. With instant payments the list of debits could already outgrow a frame, and the hashes brought that closer.

**Fix.** A reply has as many channels as hold 100,000 receipts and 100,000 lots, and at least one, with the lots and debits of just those channels. The client fetches the others with `CutFrom`.
Every replica has the same cut, so the parts may come from different leaders. The backing of pending value is then missing, as it is after any change of leader, and the audit cuts another checkpoint.

**Tests.** `a_cut_of_many_full_channels_comes_in_parts_that_fit_in_frames`, which failed with the limit of a part taken away, `a_cut_that_comes_in_parts_is_put_together` and `many_lots_are_shared_out_among_the_parts`. No real cluster has been filled that far.

**Cost.** One more request, in protocol 14. A cut with more than 100,000 unsettled receipts or lots takes a round trip for each part.

**Second reading.** A number is cut once in a shard's history, and only the leader that proposed it has lots and debits for it. So parts of two cuts, or the lots of two leaders, are not joined, unless the shard loses that commit between two parts.
The client counts the channels that it has, so no part is skipped. The plain list of lots had the same fault, which is [bug 176](bug-176-list-of-lots-larger-than-a-frame.md).
