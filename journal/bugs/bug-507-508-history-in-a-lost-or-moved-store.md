# Bugs 507 and 508: old history in a store that was damaged, or moved

**Found by** an independent tester of the store (a model), on real processes.

**507.** One lost node of the catalogue left `store status` behind for good, even with a new store, and `files.csv` was never written again. So DuckDB silently lacked all later days. The list walked every node, and its failure counted as that of shipping. Now the list names a node that cannot be read in place of its files, so a query fails on that row, and later files are still listed. The test is `a_list_of_files_goes_on_past_a_lost_node_and_names_it`.

**508.** After a restore from a copy of the store, every old read was a 503. The books name the URL that each volume was written to, and only that and the attached store were asked. A restore now puts its source in the setting `store_copy`, and all three are asked at once. It could not go into the books, since machines may spell one store's URL differently, and must all begin with the same books. A second restore sets its own source, so the first copy must then be merged into that. After the restore of a backup's folder, the operator must set it. `test_answers_stay_the_same_through_forgetting_a_doubling_and_a_restore` now restores from a copy.

The same tester found that `store fetch` did not check the history, that nothing named the object for which a stream stalled, and that a resend's 410 called the outcome unknown. The command now reads all of it, the server's log names the object, and the message points to a lookup.
