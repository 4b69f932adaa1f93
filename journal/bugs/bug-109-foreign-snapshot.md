# Bug 109: a snapshot that came with its archive replaced a replica's books

**How it showed.** The `snapshot` and `archive` of another cluster were put into the folder of a stopped replica. Its identity, its log and its mark were intact, so it was trusted.
It gave up its log, and a shard of one replica served the other cluster's books. Every payment of its own was gone.
Under load, the same two from another *shard* left a replica stopped as diverged, with the advice that its shard had lost commits.

**Cause.** [Bug 52](bug-52-foreign-archive.md) tied the archive to the snapshot, and nothing tied the snapshot to the log. A log that does not lead to its snapshot was taken for what a crash leaves just after a fetch.
Another shard's snapshot was set aside without the archive that had come with it.

**Fix.** An intact log must know its snapshot. Its lineage must have the snapshot's leader, and it must not have committed another entry in the snapshot's place. Otherwise the snapshot and the archive are damage.
A fetched snapshot was already saved only after its lineage, and now a replica's own is too. A shard of one replica refuses to start and keeps its log, so the right files can be put back.

**Tests.** `disks::the_books_of_another_cluster_do_not_replace_a_shards_own` with real processes, and the two in `tests/lost_history.rs` of `storage` that name another leader and another shard. All fail without the fix.

**Cost.** No format changes. A log that alone goes back past an election, across a reboot, now costs the replica its snapshot and its archive too. They are moved to `aside/`.

**A second reading** looked for sound disks that this refuses, and found one: [bug 132](bug-132-gap-disowned-a-snapshot.md). It also found that two restored clusters still passed for each other ([bug 133](bug-133-restored-clusters-began-alike.md)).
The last release saved its own snapshot without waiting for the lineage. But a trial assertion in the tests and the simulator never saw a standing whose lineage was behind its complete index, which that release did wait for.
