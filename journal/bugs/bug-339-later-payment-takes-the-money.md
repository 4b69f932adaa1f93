# Bug 339: a later payment took the money that an earlier one was waiting for

**Found by** an independent tester of the core (a model).

**How it showed.** A wallet with 500 was paid 100 from another shard, and then sent 600 and 5 in one batch. In 33 of 600 tries under load the 5 were paid, and the resend of the 600 was rejected. A final capture likewise ended a hold ahead of 952 captures that waited for a window.

**Cause.** A waiter reserved its amount only once its funding had been heard of, so that overdrafts would hold up nobody. Captures reserved nothing, and did not look at the line.
The simulator's oracle saw overtaking only if the earlier payment was rejected at once. The fix of bug 328 had turned that into a refusal, and so blinded it.

**Fix.** Every waiter reserves its whole amount, from the balance or from its hold. That makes bug 328's count of what had overtaken a waiter needless, and it is gone.
A refused payment keeps its place for `funds_wait_ms`. If a shard is away, or none of the money has been seen, that runs from its first sending. Our first version renewed it with each resend, which could block a wallet for a whole outage.

**Cost.** An overdraft delays its wallet's later payments for one roll call. While a shard is down it delays them by `funds_wait_ms`, and by up to 1.5 s until the shard counts as absent. Kept places have a budget of 8 MiB.

**A second tester** (a model) then found two more cases. A payment was rejected ahead of a waiting final capture that would have freed its money, which the fix had made possible. And a void still passed waiting captures.
Both now wait, as `a_payment_waits_for_what_an_earlier_final_capture_releases` and `a_void_waits_for_earlier_captures` show. A void had no place in the line, so captures that never stopped waiting could put it off until it got a 503.
A void that is put off now keeps new captures of its hold out for a second, which its resends renew. Those get `funds_reserved`, as `but_not_for_later_ones` shows. They first got `funds_pending`, after which a batch's row is given a place, and so put the void off again. That was found by an independent tester of these fixes (a model). A second tester found that captures in groups still passed it. `a_void_keeps_out_later_captures_in_groups_and_on_trial` shows both.

It also found that funded rows which had no room to wait got `overloaded`, and a later row took their money. To keep a place for each would take the very room that is missing.
So once that happens, the same token's later debits of that wallet get `overloaded` too, until its line has emptied. The test is `no_payment_passes_those_of_its_wallet_that_found_no_room_to_wait`.

**A third tester** (a model) found that this rule left out refunds and payments with `after`, and remembered only one token. It now covers them all, as `no_payment_passes_the_refunds_that_found_no_room_to_wait` shows.

That tester also saw two cases in the code, which stories then showed. `Retry-After` asked for a second, but a place was kept for only 250 ms. It now lasts that second longer, as does the hope of those who name it in `after`. So a refused payment that is never sent again holds its money for 1.25 s. The test is `so_does_one_that_obeys_retry_after`.
And a capture was rejected for good if its authorisation had only been told to try again. For 2 s after such a refusal, captures and takeovers of that hold now get `funds_pending`. The test is `and_is_not_rejected_if_that_is_told_to_try_again`.

**Not fixed.** Places are in the leader's memory. After a change of leader, or a slow resend, payments are taken in the order in which they arrive again.

**Tests.** The oracle now judges each debit when it commits. Random seeds catch the planted `no-claims` at seed 0, and with a new kind of life `newcomer-turned-away` at seed 62.
The stories are `and_so_does_one_that_it_has_not_named`, `a_prompt_resend_finds_its_place_and_its_money`, `a_final_capture_waits_for_the_earlier_ones` and `a_capture_waits_for_its_authorisation`. Five older ones demanded the overtaking, and now demand the wait.
