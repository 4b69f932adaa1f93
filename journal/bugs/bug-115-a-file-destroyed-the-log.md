# Bug 115: a forged cluster file destroyed a shard's payments

**How it showed.** We ran what is open of [bug 31](bug-31-cluster-file-believed-and-unbounded.md) with real processes, to see how much harm it does. A removed machine told a wiped one that all of a shard had moved,
and that one told the others. We then deleted every copy of the forged file. With a process for each replica the shard came back whole. With shared servers every replica came back with a lost disk,
and each payment since its last snapshot was gone.

**Cause.** A shared server wrote a tombstone for a replica's records as soon as any cluster file moved its seat. It kept the folder, and told the operator to keep it until the new replica served,
but the folder holds only the snapshot and the archive. So that advice was hollow after an honest move too.

**Fix.** The records stay for as long as the folder does. A shared server looks once a second for the folders of seats that have left it, on another thread, and lets go of the records of those that are gone.

A file could also get the folder itself deleted, by naming a joiner and then moving the seat to it, if that machine then said that it served. The deceived machine would say so, with the removed one posing as its shard.
A replica now marks its folder for deletion only if it has read that joiner in its own log.

**Tests.** `forged_moves_destroy_no_payment` runs the attack and the repair in both layouts, and fails with shared servers without the fix.
`a_seat_that_has_moved_away_keeps_its_records_for_as_long_as_its_folder` checks the store. `a_forged_joiner_gets_no_folder_deleted` fails without the second part.

**Cost.** A folder that `up` does not delete, such as one on a machine that was down during the move, keeps its replica's log since the last snapshot. The cleaner copies that along, and each start reads it, until the folder is deleted.
The folder also stays if its replica got past the joiner's entry by a snapshot.

**A second reading** looked for an old generation's vote, entry or place in the mark that passes for the new one's, and found none: each is kept by seat and generation, and a joiner writes nothing to the log.
The crash tests still dropped a seat's records when it left, so none had two generations in one log. `a_crash_after_any_step_keeps_the_generations_of_one_seat_apart` and
`the_folders_of_earlier_generations_keep_their_records_and_do_not_pin_the_log` now do, with folders that are deleted at any moment. Both passed at once. The simulator still drops the records of a seat that leaves a running server. With that taken out, 1,600 seeds with shared servers passed.
