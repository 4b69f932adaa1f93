# Bug 385: one unreadable sector kept a replica down for good (open)

**Found by** an independent tester of the core (a model).

**How it showed.** A sector of the history gave EIO. The replica failed on it every 5 s beside four sound peers.

**Cause.** Only wrong bytes counted as damage, and an error of the disk never did.

**An attempt, which was undone.** The log, the snapshot and the archive read through `files/reading.rs`. A read that gives EIO or EBADMSG three times yields garbage, which fails its checksum and is repaired in the usual way. Errors of writes and syncs still stop the server and discard nothing, as does damage to a shard's only replica.

**Why it was undone.** An independent tester of that fix (a model) gave most machines one second of EIO as they started. All of them set sound files aside, and the shard stayed down. With that fault on every disk, a second restart overwrote `aside/`, and a confirmed payment was gone. `288e0d4b` recovers from the same fault unaided. A fix must discard nothing until a majority of sound peers has been heard.

**Test.** `disks::a_file_that_the_disk_cannot_read_is_repaired` is expected to fail.
