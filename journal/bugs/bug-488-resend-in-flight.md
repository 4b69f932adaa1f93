# Bug 488: an instant resend took two round trips

**Found by** independent testers (models).

**How it showed.** The resend of an instant payment that was still under way took twice as long as the first request.

**Cause.** Every resend whose status could still change waited for a read index, since a replaced leader might give an old status. The first sender of an instant payment relies on the lease for the same thing.

**Fix.** A resend at the instant tier relies on the lease too, and waits for a read index only without one. Fast and safe resends keep the read index, which takes no longer than their commit. So do lookups and tickets.

**What it costs.** A replaced leader whose clocks have stopped [believes in its lease for 250 ms](bug-312-suspended-leader-keeps-its-lease.md). It could already answer `tentative` to a resend that it had never seen. Now it can also give an instant resend the `tentative` or `debited` that it last knew. No answer within one round trip can avoid that. We considered using the lease for `tentative` alone, but a resend that follows its first answer arrives just as the debit commits, so it would often still be late.

**Tests.** Three stories in `promptness.rs`: before the commit, after it, and after the lease.
