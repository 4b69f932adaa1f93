# Bug 417: one thread of a gateway kept a replaced leader

**Found by** the probe `the_client_follows_a_lost_payment`. Commit `cd44fa18` then made the probe use every thread first, which hid it. An independent reviewer of the tests (a model) pointed that out.

**How it showed.** After a handover, a gateway answered a read from the new leader. It then sent an instant payment to the former leader, which had been paused. With that sending in doubt it could not say `tentative`, and the payment got a 503 at its deadline. No answer was wrong.

**Cause.** Each thread had a client of its own. A quiet one learnt of a new leader only from its own ping, up to half a second later.

**Fix.** The threads' clients are siblings. They share one cluster file, and the latest leader that any of them has found. A sibling that hears of a later leader stops sending to the earlier one, and pings the later. The task that copied the cluster file between threads is gone, and `cd44fa18` is undone.

**Test.** `nothing_goes_to_a_leader_whose_successor_a_sibling_has_found` in `client/tests/sockets.rs`, and the probe.
