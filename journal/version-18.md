# What version 18 changed

This was the list in `docs/formats.md` when `f6c168bc` was released. No leader serves at version 17 any more: see [the end of version 17](end-of-version-17.md).

Each of these waits until the upgrade is finalized.

- An authorisation can take over an active hold of its wallet, which it names in the field of a capture. Until then, runs of one payroll share a hold, and void it if they have other rows or need a larger one.
- The books count each wallet's freezes and unfreezes, in section 69 of a page, and a request must name that count. Section 19 makes it start at 1 on a shard that had wallets before. On the wire it shares one number with `frozen`, which reads as the old `bool` while the count is 0.
- The operation `Setbacks` gives all replicas one record of the clock's steps back, and the digest covers that record.
- The checksums of the log's frames depend on the cluster and the server, so a sector of another log does not pass.
- A replica's list of its shard's leaders may have gaps, each marked by a nonce of all ones. Until then, that list grows by 17 bytes with each election while a seat is away.
- In a shard without a leader, two replicas that cannot reach each other exchange their reports through a third.
- A rebooted shard that finds no direct path to another floods its question among the replicas of both.
- Shards whose channel has halted acknowledge each other's moves in `HeardOf`.
- Receipts bring along the earlier leaders of the third shards that they name.
- Shards tell each other which term they record. Leaders log that in `Op::RecordedBy`, and the books keep it in section 15, with those terms' leaders.
- A replica whose server has no memory for more wallets or holds tells its peers. Until then, a leader goes only by its own server.
- In a cluster that is restored with this `first_version`, the books begin with the override `recovering`, leaders may answer `Refusal::Recovering`, and history cursors name the cluster.
- Leaders log the cluster file's settings in `Op::Configure`, and the books keep them. Acknowledgments between replicas say how long a lease they grant.
- Leaders log the time that the retention goes by in `Op::Pace`, and the books keep it in section 13. Milestones are dated by the books' clock, and the upgrade adds 5 s to the earlier ones.
- A backup sends `Request::Keep`, and the horizon waits for it. Until then, it waits for a quarter of the retention at most.
- Until a shard first forgets, it takes and counts refunds of payments with undated keys.
- The request `Wallets` lists a shard's wallets, so an export brings balances forward with only the `read` scope.
- A refund that comes back is followed by a `counted` event with a tally of 0.
- The books remember 16,384 IDs that are dated far ahead by name, and not only 1,024. Any more are written again in each retention, by `Op::Keep` as `Fact::Kept`. Section 14 says where they are.
- A void of an unknown hold logs the rejection of a hold of 0 under its ID. Until then, it does not stop a later authorisation.
- During a recovery, a leader asks a payee's shard whether that wallet has been opened, in `PayeeItem`.
- The books refuse a refund that exceeds what the last refund of its payment has left, or a payment within the shard. Another shard's payment comes with a checksum of its amount, in `RefundItem::Vouched` and `Acceptance::FirstRefund`.
- On a cluster with tokens, a ticket's tag is the ID of the token that got it and 10 bytes of a keyed hash. Older tickets stay valid.
- `Op::RefuseClose` counts a wallet's refused closings, in section 70, and `Request::CloseAfter` names that count. Section 20 makes it start at 1 on a shard that had wallets before, or has been asked to close over 16,384 unopened ones.
- Section 24 marks a shard whose retention began before version 18. Its payments with undated keys stay unrefundable.
- A leader tells a payee's shard of a funded payment that waits for its turn, and of its refusal or rejection, in `FundingItem::Delayed`.
- Section 27 lists the receipts that a restored shard sends back, because the original had done so after the backup's cut. Only a backup adds to it.
- A follower tells its leader when its books refuse an operation.

These do not wait, because they use the fields of version 17.

- A replica without a leader names its records of third shards to a rebooted one. A record of the asker's own shard ends a complete list, and `288e0d4b` passes over it.
- A port of 0 in `cluster.newcomer` marks a move that only a gateway has told of. A server ignores the file that it finds at its start.
- The reference of a payroll's hold describes its run. The command of `288e0d4b` [cannot finish such a payroll](../CHANGELOG.md#upgrading-1).
