# Bug 424: a wallet was closed after its closing had been refused

**Found by** a search for requests of the kind of [bug 340](bug-340-late-unfreeze.md), which have no key.

**How it showed.** In a test of three replicas, one sending of a closing was held up. Its resend on another connection got `wallet_not_empty`. The wallet was emptied, and the first sending then closed it.

**Cause.** The leader acted on a single sending, however late.

**Fix.** A closing is asked twice on one connection, as a change of settings is. Answering one closing makes all others of that wallet start over.

An independent tester of the clients (a model) then paused a gateway, which does the asking. Python's resend through another got `wallet_not_empty`, and the paused gateway later closed the wallet.
So from version 18 a refusal is committed and counted before it is answered, and a closing must name the count. One that does not is told the number, which only a caller that is still waiting sends back. That needs no `read` scope. A 404 is counted too, or a late closing would undo an opening.

**Cost.** A closing takes one more round trip and read index, and up to two more after a refused one. A refusal takes a commit, and 24 bytes for its wallet. A bare `DELETE` or a released client gets a 409 after a refused closing. It always does on a shard that had wallets under version 17, or has had too many closings of unopened wallets to count.

**Rejected.** To name the wallet's last event would need no new format. But it would refuse every bare `DELETE` of a wallet that was ever used, and would miss refusals that leave no event, as for a 404 or a waiting payment.

**What remains** has [no fix](../no-fix.md#until-version-18-is-finalized): closings under version 17, and one that is never sent again.

**Tests.** `a_closing_that_was_held_up_does_not_land_after_its_resend_was_refused`, `nor_does_one_whose_resend_found_no_wallet`, `refused_closings_are_saved_and_take_bounded_room`, and the first test in `crates/cli/tests/cluster/http/transfers.rs`.
