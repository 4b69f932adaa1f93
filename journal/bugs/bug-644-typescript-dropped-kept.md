# Bug 644: TypeScript's events dropped `kept`

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** Events that were saved from the TypeScript client's `events()` still had the gap of [bug 629](bug-629-kept-ids-made-a-gap.md).

**Cause.** Its schema of a `cursor` message has no `kept`, and strips unknown fields.

**Fix.** The schema has `kept`.

**Test.** "a cursor names the event that only a recovery needs", in `recovery.test.ts`.

**Cost.** None.
