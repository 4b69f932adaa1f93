# Bug 385: one unreadable sector kept a replica down for good

**Found by** an independent tester of the core (a model).

**How it showed.** A sector of the history gave EIO. The replica failed on it every 5 s beside four sound peers.

**Cause.** Only wrong bytes counted as damage, and an error of the disk never did.

**Fix.** The log, the snapshot and the archive read through `files/reading.rs`. A read that gives EIO or EBADMSG three times yields garbage, which fails its checksum and is repaired in the usual way. Errors of writes and syncs still stop the server and discard nothing, as does damage to a shard's only replica.

**Cost.** A disk that fails its reads for over 0.1 s, and then recovers, now costs a copy from a peer. The old files are kept in `aside/`.

**Tests.** `disks::a_file_that_the_disk_cannot_read_is_repaired` on real processes, and `only_a_lasting_error_of_the_disk_is_damage` in `storage`.
