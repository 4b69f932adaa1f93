# Copying shared history once

**The problem.** After two doublings, a machine that was 40% full could not refill its own disk ([bug 554](bugs/bug-554-shared-history-copied-per-half.md)). Only the last design was built.

| design | why not, or why |
|---|---|
| Link equal tables afterwards | Each archive has its own checksums, so none are equal. The disk would also be full first |
| Fork the copy as it passes the doubling | Only the books tell where that is, and they come last. It does nothing for a seat that moves to a machine with the other half |
| Link the other half's whole archive, and cut it back | Its index has later keys, which could hide earlier ones and would keep this half's own from ever being settled. It also needs that archive's locks |
| **Link the sealed tables, and index the rest again** | Chosen. It reads only files that never change, so a restore uses the same code |

**Nothing is taken on trust.** Every event is read back as it is indexed, so a damaged table is never passed on. A settled table of keys is linked only if all its entries lead to shared events, and a sum of hashes shows that they are those events' keys. The donor then checks the last event's leader, as for any copy that goes on after a restart.

**Who waits.** A replica without books waits while a closer relative is copying, unless its own shard needs it. A relative that has had no donor or no room for 10 s holds nobody up. A waiting replica runs, so it answers for its status and keeps its log.

**A retention.** The halves' horizons differ by up to a step, and stay apart if the retention is then raised. An archive that lacks events which its shard remembers could not lead. So a replica links only from a half that has dropped no more than its own shard has forgotten. It learns that number from the first piece of a copy, since a server has no token with which to ask for a status. If the other half is ahead, it begins again every 10 s, and copies alone after two steps. A restore cannot wait, so there such a half gets its own copy.

**A wrong guess.** The first version read the footer of a settled table that it then rejected, and the cache gave that footer for the new table of the same name. A test of damaged tables found it.

**Backups** leave a gap in the upper half's file. Under a retention the lower half may have forgotten more, so the gap need not be at the start. An incremental backup has none, since its base has the shared events.

**The check of room** takes the shared part of a history to be in proportion to its events. The receiver guards its reserve in any case.
