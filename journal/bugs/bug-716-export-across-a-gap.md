# Bug 716: the manual promised an export that a detached store cannot give

**Found by** an independent tester of the fix of [bug 549](bug-549-earlier-store-is-not-read.md) (a model).

**How it showed.** `export --until` of a period on a detached store failed with "it no longer has the period's events", if the retention had forgotten anything before that store was attached.

**Cause.** A period without a start begins with every wallet's balance at its oldest event. Those are found by undoing events from today, which would cross the gap.

**No fix.** Take a wallet that has no entry on that store, and has 10 after the gap. It may have had 10 all along, or have been paid them in the gap, and the same records remain. So its opening balance is not known. A period with a start needs none, so the error and the manual now say to give `--since`. That advice has no test.
