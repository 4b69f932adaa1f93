# Bug 436: two backlogs that held a returned payment never drained

**Found by** an independent tester of the core (a model). `288e0d4b` has it too.

**How it showed.** Two shards each held 30,000 receipts for the other, the first of them to an unopened wallet. At 20 Mbit/s, a third had been credited after 25 s, 407 MiB had crossed, and new payments got 503.

**Cause.** Each shard's reports waited for a return that was behind the other's backlog, as did the answers to probes. Only an honoured report counted as a sign of life, so the link was given up after a second. The next link began again from the last honoured report, which never moved.

**Fix.** Any report that says something new counts as a sign of life, and a new link goes on from the furthest. The peer has committed those receipts. They stay in escrow, and no client is told of them, until the report is honoured as before.

**Cost.** None. The frames are unchanged.

**Test.** `reports_that_wait_for_a_return_keep_a_link_up_and_the_next_goes_on_from_them`.
