# What the archive costs the replicas' thread

## Reads of the disk

**The problem.** A page of history, a feed that was far behind, a lookup and a snapshot transfer all called `Archive::read` in the replica's turn.
A turn could make 64 such reads, and with a cold page cache each waits for the disk. All the other replicas of the server waited too.

| option | why not, or why |
|---|---|
| Charge a read of the disk more, so that a turn makes fewer | One slow read still stalls every replica |
| Warm the cache in the background, and then read in the turn | A page of history is a chain, so the turn would decode a block for each event a second time |
| The host carries requests and results, as it does writes | The server and the host would have to know what a read is |
| **The replica gives its archive a `Query`, and keeps a channel for the events** | Chosen. The archive already had threads and a way to wake its replica |

A leader first asks for the events from memory, which serves live feeds and recent history in the same turn as before. Otherwise the read joins a second fair queue,
of which one turn's worth is on the disk at a time. That bounds both the memory of the results and the turn that encodes them. A donor reads the rest of a piece ahead.
A lookup by ID is the one case that only warms the caches, since its answer depends on the books at the moment that it is given.

Readers used to hold a read lock on the list of tables while they read the disk. With a slow reader in the background, a compaction that waited for that lock would have
held up the replica's next lookup. So a reader now takes a reference to the list, and the job that replaces it waits for the last reader.

The simulator's archive keeps 16 events in memory, and its other reads take 200 µs, or as long as a slow disk's syncs. In `replica/tests/floods.rs` the disk answers only when the test says so, and a turn that reads it panics.
