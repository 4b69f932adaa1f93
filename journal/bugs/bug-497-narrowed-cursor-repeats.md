# Bug 497: a cursor that was narrowed to a wallet repeated inherited events

**Found by** an independent tester of resharding (a model).

**How it showed.** After a doubling, a full stream from `start` was read halfway. Its cursor, with `?wallet=` of an upper half, gave that wallet's events from the beginning.

**Cause.** The full stream gives old events under the lower half, and its place on the upper half stays at the beginning until they are over. Narrowing kept only that place.

**Fix.** A wallet's reader also looks at the cursor's place on each shard that its own was part of, as far as they share events, and goes on from the furthest. To treat a place of 0 as unread would not do, because with a retention the beginning is not 0.

**Test.** `test_a_cursor_among_the_inherited_events_can_be_narrowed_to_a_wallet`.
