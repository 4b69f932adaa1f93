# Bug 351: a leader with a flipped bit completed an overdraft

**Found by** the check from outside, whose record an independent tester of the core (a model) reread.

**How it showed.** A bit of a balance was flipped in a leader's memory. It showed that balance, and completed an overdraft. Its followers skipped the op with a line in their logs, and the payee's shard kept the credit.

**Cause.** Nothing checked a balance between checkpoints, and nobody heard of a skipped op.

**Fix.** Each wallet keeps its balance modulo 127 in seven spare bits. A replica checks that before it admits a payment, moves money or answers a read. If it is wrong, the replica panics, and is opened again from its disk.
A skipped op is counted, and shows as a warning in the status and as an alert. From version 18 the follower also tells its leader, which stops as diverged once most seats have refused the same entry. One follower stops nobody.

A second round closed three gaps. A balance is checked when a snapshot or a backup saves it. A hold's expiry is compared with its second copy, the key of the index, whenever it is used or saved. And from version 18 all books, the leader's too, refuse a refund that exceeds what the last one has left. They hold a first refund to its payment if that was made within the shard.

**Cost.** A few multiplications for each balance that is used or saved, and a search of a tree for each hold. Every replica looks up a payment's last refund as it applies the next, which may wait for its disk. We have measured none of these.

**What remains.** A flip elsewhere still lets a leader confirm wrong payments until its followers have applied the first. To prevent that, they would have to apply each entry before they acknowledge it.

Followers still take two things on the leader's word.

- **The limit of the first refund of a payment from another shard.** The books have its credit, but no index leads there. One would add an entry for every payment between shards, and would miss all earlier ones, so we have not built it. To put the amount into the op only repeats the leader's word, and the payer's shard could object only after the refund had been confirmed. The amount is asked for anew for each refund, so it is exposed for about as long as the refund's own amount is, which no follower can check either. `a_follower_refuses_a_first_refund_above_its_payment` is expected to fail.
- **That a capture came in time.** One that was accepted just before its hold expired may be proposed any time later, as by a leader that was paused. So to compare the expiry with the entry's time would refuse right captures, some of them acknowledged. A time of acceptance in the op would come from the very clock that is in doubt. The expiry itself is checked.

**Tests.** `crates/ledger/tests/refunds.rs`, `nor_is_it_saved`, `an_expiry_with_a_flipped_bit_is_neither_used_nor_saved`, `a_balance_with_a_flipped_bit_is_neither_offered_nor_moved` and `a_leader_stops_if_most_replicas_refuse_its_op_but_not_if_one_does`.
