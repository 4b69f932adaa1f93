# Bug 191: `up` deleted the record of lost events with a moved seat's folder

**How it showed.** By reading, and then in a test of the sweep. After the override, a replica saves the events that its shard has lost in a file `lost-events-*.txt`, for the operator to reconcile and delete.
If its seat was then moved, as `replace`, `shrink` and `expand` do, `up` removed the folder with that file, and did not ask.

**Cause.** The sweep took a folder to be needless once the seat's new holder serves. But that holder has copied only the history that the shard went on with.

**Fix.** The sweep leaves a folder alone for as long as it holds such a file.

**Test.** `a_folder_stays_for_as_long_as_it_holds_events_that_its_shard_has_lost`.

**Cost.** Such a folder takes its room until the operator deletes the file.

**A second reading**, with no new run, found no way to lose that file. The sweep did still remove a moved seat's `aside/` with its folder, until bug 205 was fixed.

**A third reading** found that a folder with lost commits need not have such a file, which is [bug 205](bug-205-move-deleted-lost-commits.md).
