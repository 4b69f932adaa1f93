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
