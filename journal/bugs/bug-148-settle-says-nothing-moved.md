# Bug 148: Python's `settle` said that nothing had moved, of a payment that was debited

**How it showed.** It was found by reading. If no gateway could be reached, `settle` and `lookup` raised an error whose `may_have_happened` was false, although the payment went on to complete.
A caller with one handler around `settle(transfer(...))` would take that as leave to pay under a new key.

**Cause.** The flag spoke only of the tries of that one call, and none of those had been sent. For the same reason it was false if the resend of a debited payment was refused, for example for its token.
The gateway, `cancel` and the command line already avoided this.

**Fix.** Every error of `settle` and `lookup` has `may_have_happened` set.

**Test.** `test_a_failure_to_follow_a_payment_does_not_say_that_it_was_not_made`, which was seen to fail without the fix.

**Cost.** None.

**A second reading** followed every error of `transfer`, `batch`, `cancel`, `lookup` and `settle` in Python, and of a handle and the command line in Rust, and found no other that denies a payment which may have been made.
A refused `cancel` has the effect `none` at the gateway and in Rust. That speaks only of the cancel, as [the API](../../docs/api.md#errors) says, and Python and the command line report it as unknown.
