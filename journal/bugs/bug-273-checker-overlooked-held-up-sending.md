# Bug 273: two more rules did not know of the client's own resends

**How it showed.** At commit `2c9959f`, seed 960028216 failed with "1:1287 (16 to 9) went through, though a transfer whose pending value it spent did not". The oracle saw no violation.

| ms | What the trace shows |
|---|---|
| 4255 | Seat 0 of shard 1, the leader of term 1, is stalled for 930 ms. |
| 4302 | A client orders 1:1287, and sends it to that seat. |
| 4848 | It has found the leader of term 2, and sends it again there. |
| 4861 | That answers `tentative`, on 9:1366 and 15:1409. The outcome says `resent`. |
| 4948 | That leader is struck, with the debit uncommitted. |
| 5125 | 15:1409 is reverted. |
| 5186 | Seat 0, which now leads term 3, gets the first sending. It answers `tentative`, on 5:1334 alone. |
| 5188 | The ticket of term 2 arrives, behind that sending on the same connection. |

The feed has term 3 as event 684, the completion of 5:1334 as 686, and that of 1:1287 as 688.
So the attempt that spent 15:1409 never committed, and the one that committed had sound funds. P6 held, and P3 allows a second attempt until the ticket is shown.
But a caller of the gateway cannot know of that second sending, which is [bug 274](bug-274-held-up-sending-completes.md).

**Cause.** The rules for cascades and for new terms took one call for one sending, as two others did in [bug 50](bug-50-checks-blind-to-resends.md).

**Fix.** Both now count the client library's resends. A transfer that was sent once is judged as before.
The rule for cascades used to excuse every transfer with two calls. It now excuses no resend if the feed shows, with no gap, that the debit committed in the term of the answer that named the funder, since a leader makes only one attempt.
A history that is taken over HTTP records no resends by a gateway, so both rules would report bug 274 there.

**Tests.** `a_sending_that_was_held_up_may_find_other_funds_under_a_later_leader`, `no_resend_excuses_the_leader_that_spent_the_lost_value`, and the seed, as `a_sending_that_was_held_up_is_a_new_attempt`.

**Cost.** A call that the library resent is excused if no reader saw in which term it was debited. In the simulator the oracle still checks every attempt.

**Second reading.** Somebody who did not write the change checked it. The old rules were wrong to blame the shard: P3 allows a second attempt, and they blamed it for a resend that the history records.
For a transfer that was sent once, both rules are unchanged, and for a caller's resends the rule for cascades is stricter. For the library's resends both are less strict, and what they now excuse includes bug 274, which has its own test.
`resent` is also set after a refusal that leaves doubt, such as `Deposed`, when no sending is still on its way. So the excuse is somewhat wider than its reason.

No planted bug is on record as first caught by either rule. So the old and the new rules were counted side by side, on 250 seeds for each of two bugs.

| bug | result |
|---|---|
| `no-cascade` | The oracle and the checker both catch it at seed 21, by other rules. Neither the old nor the new rule for cascades reports it. |
| The router sends a payment again in place of showing its ticket. This was planted for the occasion. | The checker catches it at seed 6, and the oracle misses it. Both rules for cascades report the same 14 transfers. The new rule for terms reports 122 of the old one's 123. |

**Since the fix of bug 274,** the library gives no ticket after a sending that is in doubt. So its resends excuse nothing any more, neither in these two rules nor in those of bug 50. Only a second call does.
The first test is now `only_a_callers_resend_may_find_other_funds_under_a_later_leader`, and the story `no_ticket_is_given_out_that_a_held_up_sending_could_outlive` has replaced the seed.
