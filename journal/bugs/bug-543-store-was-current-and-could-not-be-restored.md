# Bug 543: a store was called current, and could not be restored

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** A busy cluster's bucket was emptied. It shipped new books before it looked for the old ones, never sent the events again, and was `current` for good. In another case the status advised running `attach` again, which marked a bare mount point, so one machine shipped to its own disk.

**Cause.** The status told whether puts had succeeded. The marker was the same in every folder.

**Fix.** Each leader looks for all that a restore would read, with the restore's own functions, reads those objects in turn, and watches the next shard's log grow. A loss brings new books, and any other error makes the status `unverified`. From version 20 the marker has an ID that the cluster records. At any version, `attach` refuses the attached URL where it does not find that store, unless it is given `--new`. See [the design](../believing-the-store.md).

**Tests.** `a_store_is_current_only_if_it_can_be_restored_and_always_gets_there`, which is seeded, `a_folder_with_another_stores_marker_is_not_written` and `attaching_again_makes_no_store_of_a_bare_mount_point_unless_told_to`.

**Cost.** About one listing and up to four reads for each shard and second. A debug build with 32 idle shards and a folder took 5.6% of a core in two runs, where `fc1cbfc0` took 2.7% and 3.0%. A new leader takes up to 2 s longer to be `current`. A shard that cannot ship makes the one before it `unverified` too. A loss is noticed within 10 s, and damage only when its object's turn comes.
