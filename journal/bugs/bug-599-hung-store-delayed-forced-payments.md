# Bug 599: a hung store delayed a rich wallet's forced payments

**Found by** an independent tester of the fix of [bug 533](bug-533-sweep-and-old-refund-were-overtaken.md) (a model). That fix brought it to light.

**How it showed.** A shop had 1,000,000, and a client kept resending an old refund of 5 while the store hung. A quarter of the shop's forced payments of 1 got `funds_pending`.

**Cause.** A forced payment waited behind any refund in its wallet's line, whatever the balance. A refund that waits for the store now has a place there. One that waits for its payment's shard always had.

**Fix.** Forced and plain payments share one rule, `Mode::starves_refund`. They pass a waiting refund if they leave enough final money for it.

**Test.** `speculation/tests/rules/turns.rs`.

**Cost.** None.
