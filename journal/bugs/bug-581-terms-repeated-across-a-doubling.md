# Bug 581: a wallet's stream repeated `term` events across a doubling

**Found by** an independent tester of the core (a model).

**How it showed.** A shard changed its leader twice in a doubling's pause. A stream of a wallet that went to the upper half gave terms 2 and 3, and then 2, 3 and 4. No other event was affected.

**Cause.** The books cannot know which of the pause's terms both halves have, so they put the fork before all of them. A wallet's follower went back to the fork when it changed halves.

**Fix.** It still goes back, and then passes the starts of terms up to the last one that its reader has heard. It stops at any other event. Moving the fork was not taken: each half works it out alone, and both must get the same one.

**Cost.** One more read for such a stream. A stream of all wallets still hears those terms once for each half, as that half's own events.

**Test.** `a_wallet_that_moves_to_the_upper_half_hears_no_term_again`.
