# Bug 296: the checker could raise a false alarm about a load that had turned to a second gateway

**How it showed.** By reading, after [bug 274](bug-274-held-up-sending-completes.md). No run is known to have failed by it.

**Cause.** With several gateways, the load generator sends a payment to a second if the first is silent for 200 ms or hangs up. That is a caller's resend, and the second gateway knows nothing of the first, so it may give a ticket.
But the history had one call. If that attempt was lost with its leader and the other sending was then decided, the checker reported a broken promise where F5 allows it.
It took `--via http`, two gateways and a lost leader. The drills send natively. One test checks such a history, `every_gateway_names_the_one_beside_the_leader_and_bench_outlives_one_that_hangs`, where only an election by chance could have brought it about.

**Fix.** The second sending is recorded as a call of its own before it leaves, if the first may have had an effect. The answer stays with the first call, which began earlier.
The checker is unchanged, and a payment that was sent once is judged as before.

**Test.** `a_resend_to_a_second_gateway_is_a_call_of_its_own`.

**Cost.** One more record for each such resend.

**Second reading.** Somebody who did not write the fix ran its test, and read each rule of the checker that looks at a transfer's calls. None demands that a call be answered, so the new record raises no alarm.
The rules that it relaxes are those that F5 relaxes for a caller's resend. An answer that is filed under the earlier call is only taken to be older than it may be, which accuses nobody.
