# Bug 325: a brief hold could stay active for good

**How it showed.** A reader of the source found it, less than an hour after holds were merged. No release had it.

**Cause.** The leader walks the holds in the order of their expiry, and goes on from where it stopped for as long as any expiry is uncommitted.
A hold whose lifetime is shorter than its own commit is overdue when it enters the books, and may stand behind that place. Under a steady stream of expiries the walk never started over.
A capture of it was still rejected, but its money stayed held, so other payments of its wallet were declined.

**Fix.** A hold that commits moves the walk back to its own place, if that is earlier.

**Test.** The story `a_hold_that_is_briefer_than_its_commit_expires_amid_others` finds the hold active without the fix. The seeds had missed it: their holds are too few to keep an expiry always uncommitted.
