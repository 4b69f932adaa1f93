# Bug 672: a doubling that was called off reordered a payer's payments

**Found by** an independent tester of the core (a model).

**How it showed.** A batch of 6,000 payments of 1, from a payer who had 3,000, waited through a pause. The first 2,000 were rejected, and later ones paid. No caller had seen a refusal.

**Cause.** A paused leader refuses payments, and the client resends them by itself, 2,000 at a time. Whichever came first after the pause was paid.

**Fix.** A payment that a pause puts off keeps its place in its wallet's line for a second, which each resend renews. Sorting the client's resends would not do, because those that are on their way when the pause ends would still pass the ones just refused.

At first trials and groups got no place, so every later payment passed them, as an independent tester of these fixes (a model) showed.

**Test.** `a_payment_that_a_pause_has_put_off_is_not_passed_once_the_doubling_is_called_off`.

**Cost.** The places share the 24 MiB of rows' places, and a payment that finds no room has none. If a caller gives up in a pause that is called off, its wallet's payments can wait a second.
