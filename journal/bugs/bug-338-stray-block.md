# Bug 338: a misplaced block of the key index paid resends twice

**Found by** an independent tester of the core (a model).

**How it showed.** One block of shard 0's index, on one disk, held what was meant for shard 1's file of the same name. The replica led, missed 100 keys, and paid their resends again.

**Cause.** The checksum of an index's page was seeded with its file's name and its place, which other shards have too. So were those of the undated index's records, and of the log's sectors, which other servers on the same disk have too.

**Fix.**

| File | What ties a block to it |
|---|---|
| A table of dated keys | Each page has the table's random ID, and the footer has the index's. That also shows a lost write. |
| A run of undated keys | Each record's filter has a watermark made from the index's secret, and the record has the checksum of its entries. |
| The log | From version 18, the checksums are seeded with the cluster and the server. |
| Events, snapshots, heads, markers | Unchanged. Events have a random seed, snapshots and heads are summed whole, and a marker checks itself against its event. |

The ID and the watermark lie where `288e0d4b` does not look, so they need not wait for version 18. An index that an earlier release has written to may hold a stray block already, so it is never consulted. It is made again from the events at the start.

**Cost.** The first start reads the whole history, and needs room for a second index meanwhile. A page holds 9 bytes less, and a filter errs once in 230 lookups, not 300.

**The swap.** At first the new index took its place in four renames and a new head. An independent tester (a model) stopped a first start between those, and `288e0d4b` took the folder for damaged. Now the new index is built beside the archive, gets hard links to the events, and changes places with the archive in one `renameat2`. A file system without links or that call, such as NFS, gets the old steps. `the_earlier_release_can_take_over_whenever_the_new_indexing_is_cut_short` stops it at every sync.

The same tester showed that a draft which did not fit filled the disk, and so stopped `288e0d4b` too. A start now first checks for as much room as the old index takes, and removes a draft that fails. That was checked by hand, on a small file system.

**Tests.** `stray_writes` in `storage` puts each block of another archive in the same place of ours, cuts the new indexing short at every sync, and swaps a sector between two logs. The second failed at first, because the crash model knew folders by their paths and did not follow a rename. By hand, a real cluster went from `288e0d4b` to this build, back, and on to version 18, and resent all keys at each step. None paid twice, and nothing was taken for damage.
