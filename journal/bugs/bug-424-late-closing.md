# Bug 424: a wallet was closed after its closing had been refused

**Found by** a search for requests of the kind of [bug 340](bug-340-late-unfreeze.md), which have no key.

**How it showed.** In a test of three replicas, one sending of a closing was held up. Its resend on another connection got `wallet_not_empty`. The wallet was emptied, and the first sending then closed it.

**Cause.** The leader acted on a single sending, however late.

**Fix.** A closing is asked twice on one connection, as a change of settings is. Answering one closing makes all others of that wallet start over.

**Cost.** A closing takes one more round trip and read index.

**Not changed.** A closing that got a 503, or no answer from its gateway, can still take effect. Its effect is reported as unknown, and it closes only an empty wallet that its caller asked to close. Ruling that out would need a version in each request, and would refuse every bare `DELETE` that follows a refused one.

**Test.** `a_closing_that_was_held_up_does_not_land_after_its_resend_was_refused`.
