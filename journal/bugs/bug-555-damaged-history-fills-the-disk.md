# Bug 555: one flipped bit filled a disk that was 75% full

**Found by** an independent tester of the limits (a model).

**How it showed.** A bit flipped in the newest table of a replica's events. The replica never returned, and its sound neighbour stopped too.

**Cause.** Damage sets the whole history aside, and the new copy was made beside it.

**Fix.** The history in `aside/` gives way while the disk has less than twice its reserve free. Its index goes first, since the events can make that again. Then its oldest tables go, but only those that the new history has got past, so no event is deleted before a peer has supplied it. The copy waits meanwhile, and is never dropped. Deleting the old history at once would have been simpler, but it may turn out to be the last one.

**Test.** `test_a_damaged_history_is_copied_again_in_the_room_that_it_had`.

**Cost.** On a tight disk, a post-mortem has only the newest of the old tables. Tables that the other half of a doubled shard still links free nothing, so that repair needs room for them, and says so with `no_room`.
