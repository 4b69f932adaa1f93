# Bug 381: a loop that had drained left its siblings without a carrier

**Found by** an independent tester of the core (a model).

**How it showed.** SIGTERM to a healthy server with two loops stalled its handover for 2 to 5 s, and at 5 s acknowledged payments were reverted.

**Cause.** Loops carry each other's link messages. Each ended once its own replicas had drained, and what its siblings then handed it was dropped. So a draining leader's receipts never left.

**Fix.** A drained loop serves until all have drained, and takes one more turn to send their last messages. The other silent drop, of parcels for a loop that is 4,096 turns behind, is gone too: those take the sender's own connection.

**Tests.** `a_loop_that_has_drained_serves_until_its_sibling_has` in `server/src/event_loop.rs`, and `no_message_is_lost_while_the_sibling_is_held_up` in `server/src/net/tests/loops.rs`.
