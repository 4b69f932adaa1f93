# Bug 624: an amendment of an expiring run was told "no such transfer"

**Found by** `payroll::sequences`, with the seed 800 and a retention.

**How it showed.** A command failed with `NotFound` before it paid anybody.

**Cause.** This was inferred from the code. The retention took a revision between its reading and the question for its age, which unlike a read did not check the horizon.

**Fix.** That question is refused as expired too.

**Test.** Only the seeded test shows it, and rarely, since it depends on that moment.
