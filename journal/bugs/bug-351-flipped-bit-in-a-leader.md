# Bug 351: a leader with a flipped bit completed an overdraft

**Found by** the check from outside, whose record an independent tester of the core (a model) reread.

**How it showed.** A bit of a balance was flipped in a leader's memory. It showed that balance, and completed an overdraft. Its followers skipped the op with a line in their logs, and the payee's shard kept the credit.

**Cause.** Nothing checked a balance between checkpoints, and nobody heard of a skipped op.

**Fix.** Each wallet keeps its balance modulo 127 in seven spare bits. A replica checks that before it admits a payment, moves money or answers a read. If it is wrong, the replica panics, and is opened again from its disk.
A skipped op is counted, and shows as a warning in the status and as an alert. From version 18 the follower also tells its leader, which stops as diverged once most seats have refused the same entry. One follower stops nobody.

A second round closed three gaps. A balance is checked when a snapshot or a backup saves it. A hold's expiry is compared with its second copy, the key of the index, whenever it is used or saved. And from version 18 all books, the leader's too, refuse a refund that exceeds what the last one has left. They hold a first refund to its payment if that was made within the shard.

A third round covered the first refund of a payment from another shard. That shard's reply has a *voucher*, a checksum of the payment, its payee and its amount. The leader logs it, and all books compare it with the refund and what that leaves. This reads only the op, so all replicas agree. A leader treats a reply that does not fit its voucher as lost. An index of credits would instead have added an entry for every payment between shards, and missed all earlier ones.

**Cost.** A voucher takes up to 10 bytes in a reply and in a first refund's op. A few multiplications for each balance that is used or saved, and a search of a tree for each hold. Every replica looks up a payment's last refund as it applies the next, which may wait for its disk. We have measured none of these.

**What remains.** A flip elsewhere still lets a leader confirm wrong payments until its followers have applied the first. To prevent that, they would have to apply each entry before they acknowledge it.

A voucher needs version 18 on both shards, and does not show a flip that came before it was made.

Followers still take the leader's word that a capture came in time. We built that check: the books refused a capture once their clock had reached the expiry. In 12 of 200 simulated runs without any flip (`200 --count 200`) the run failed, as sound leaders stopped. A capture that is accepted just before the expiry may be proposed any time later, so a sound leader and a faulty one can write the same entry.

| Option not built | Why |
|---|---|
| Put the time of acceptance into the op | It comes from the very clock that is in doubt |
| Date the entry just before the expiry | A faulty leader would do so too |
| Allow some seconds | A leader can be paused for longer |

The expiry itself is checked, and so is any capture after the op that expires the hold. `a_follower_refuses_a_capture_that_came_after_the_expiry` is expected to fail.

**Tests.** `crates/ledger/tests/refunds.rs`, `nor_is_it_saved`, `an_expiry_with_a_flipped_bit_is_neither_used_nor_saved`, `a_balance_with_a_flipped_bit_is_neither_offered_nor_moved` and `a_leader_stops_if_most_replicas_refuse_its_op_but_not_if_one_does`.
