# Bug 351: a leader with a flipped bit completed an overdraft

**Found by** the check from outside, whose record an independent tester of the core (a model) reread.

**How it showed.** A bit of a balance was flipped in a leader's memory. It showed that balance, and completed an overdraft. Its followers skipped the op with a line in their logs, and the payee's shard kept the credit.

**Cause.** Nothing checked a balance between checkpoints, and nobody heard of a skipped op.

**Fix.** Each wallet keeps its balance modulo 127 in seven spare bits. A replica checks that before it admits a payment, moves money or answers a read. If it is wrong, the replica panics, and is opened again from its disk.
A skipped op is counted, and shows as a warning in the status and as an alert. From version 18 the follower also tells its leader, which stops as diverged once most seats have refused the same entry. One follower stops nobody.

**Cost.** A few multiplications for each balance that is used, which we have not measured.

**What remains.** A flip elsewhere, or one that a snapshot saves before the wallet is next used, still lets a leader confirm wrong payments until its followers have applied the first. To prevent that, they would have to apply each entry before they acknowledge it.

Followers do not check a refund's limit or a hold's expiry, and no fix has been tried. The first needs the payment's amount, which another shard has. The second needs the time at which a capture was accepted, and an entry has only that of its proposal. `a_follower_refuses_a_refund_of_a_payment_that_has_nothing_left` is expected to fail.

**Tests.** `a_balance_with_a_flipped_bit_is_neither_offered_nor_moved` and `a_leader_stops_if_most_replicas_refuse_its_op_but_not_if_one_does`.
