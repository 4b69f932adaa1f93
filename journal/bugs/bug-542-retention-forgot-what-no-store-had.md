# Bug 542: a retention forgot history that no store had

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** A store was lost while the replicas had all history, and a new URL was attached. The retention then forgot the events that had gone to the lost store, and their lookups got a 503 for good. A cluster that was restored at version 18 with `--store` forgot without storing anything.

**Cause.** `Shelf::through` records that a volume was once written somewhere, and outlives that store. Below version 19 there is no shelf, and the retention took that for no store.

**Fix.** The leader holds the horizon before the first event that it has not lately read back from the attached store. What that store lacks is copied from an earlier one, or written again. With a store and no shelf, the horizon does not move. This needs no new op, so it works at version 19. See [the design](../believing-the-store.md).

**Tests.** `nothing_is_forgotten_that_the_attached_store_cannot_give_back`, which is seeded, `with_a_store_only_what_has_been_read_back_is_forgotten`, `nothing_is_forgotten_while_a_store_has_no_shelf` and `test_history_goes_to_a_new_store_before_it_is_forgotten`.

**Cost.** Each volume is read at least once more. A new URL gets a copy of all unforgotten volumes, and the retention waits for that. A leader of `fc1cbfc0` still forgets without proof during an upgrade.
