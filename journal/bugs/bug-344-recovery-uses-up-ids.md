# Bugs 344 and 390: the recovery after a restore used up IDs

**Found by** independent testers of the operator's tools (models).

**How it showed.** A payment that had completed after the backup could never be paid again under its ID. Its ticket had been shown first and got `reverted`, or its resend was `rejected`: a capture's hold had expired during the outage (344), or the wallet had been opened or unfrozen after the backup (390). Payments that it had funded were then rejected too.

**Cause.** A restored cluster took its books for the whole truth, and made final decisions from them.

**Fix.** A ticket from an earlier epoch decides nothing. Unless the books tell its payment's end, it gets an error. And `restore` marks the books as recovering, with an override that `tollgate set --reset recovering` removes. Until then a leader refuses what it would reject, so the operator can remove the cause and try again. Holds expire as ever, and a capture that has lost its hold is sent as a plain payment of the released money.

| Option not taken | Why |
|---|---|
| Stop or extend the holds' clocks | New captures would be paid after `expires_at_ms`, and a payment that had spent released money would be rejected |
| Spare only some reasons | The next payment in the chain is then rejected for lack of funds |
| End the recovery after a fixed time | A slow recovery would lose IDs without notice |

**Cost.** A restore has one more step. A recovered capture may not name its hold, so its original request then gets `conflict`. The mark needs a cluster that is founded at version 18, since every replica must begin with the same books.

**Other shards and legs** took [a second fix](bug-390-resend-rejected-for-good.md).

**What a tester found in the first fix.** The guide had all wallets opened first, which paid a leg that had come back. And two clusters from one backup share an epoch, so the first one's ticket was reverted by the second. Now no ticket decides anything during a recovery. After it, such a ticket still says `reverted` if its payment was not recovered.

**Tests.** `cli/tests/cluster/http/recovery.rs`, and `tickets_outlive_two_restores_and_what_came_after_the_cut_is_left_undecided`.

**Cancels.** An independent tester of this fix (a model) found that a cancel still used up an ID. It now gets `recovering` too.
