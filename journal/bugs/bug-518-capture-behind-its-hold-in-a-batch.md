# Bug 518: a capture was rejected although its hold was earlier in its batch

**How it showed.** A batch had a hold, and a capture of it without `after`. The hold was refused for now, and the capture was rejected for good as `hold_not_active`. So the same batch, sent again, held the money and paid nobody.

**Cause.** The gateway took only a row that *pays* a later row's payer for a funding. The capture relied on the leader's memory of refused holds. That is bounded, ends with the leader's term, and never hears of a refusal by the gateway or for a key that is dated too far ahead.

**Fix.** A hold that another row draws on is a funding of its own payer. The capture then goes on trial, which never rejects it for an unused hold, or gets `funds_pending`. Adding the hold to the capture's `after` was the other option, but that may be full.

**Outside a batch** the rejection is true, since no such hold exists and nothing has named it. The memory promises nothing there, and a false hit only turns a rejection into a refusal.

**Test.** `a_capture_keeps_its_key_while_its_hold_in_the_same_batch_is_undecided`.
