# Bug 385: one unreadable sector kept a replica down for good

**Found by** an independent tester of the core (a model).

**How it showed.** A sector of the history gave EIO. The replica failed on it every 5 s beside four sound peers.

**Cause.** Only wrong bytes counted as damage, and an error of the disk never did.

**An attempt, which was undone.** The log, the snapshot and the archive read through `files/reading.rs`. A read that gives EIO or EBADMSG three times yields garbage, which fails its checksum and is repaired in the usual way. Errors of writes and syncs still stop the server and discard nothing, as does damage to a shard's only replica.

**Why it was undone.** An independent tester of that fix (a model) gave most machines one second of EIO as they started. All of them set sound files aside, and the shard stayed down. With that fault on every disk, a second restart overwrote `aside/`, and a confirmed payment was gone. `288e0d4b` recovers from the same fault unaided. A fix must discard nothing until a majority of sound peers has been heard.

**Fix.** A failed read is still an error, and discards nothing. It only leaves the note `unreadable`, which names the bytes. The next start reads them again, and if that works it deletes the note and uses its files. If not, it asks the shard's other replicas with `Request::Ready`. Only if a majority of all seats runs on intact disks without it, and the bytes then fail once more, does it mark itself as damaged. For the shared log, that must hold for every shard of the server.

A replica answers nobody from before it asks until it has discarded. So the last of several that discard has heard a majority which includes none of them.

At first only peers that served counted. A tester (a model) showed that after a power cut they wait for this very replica, so neither moved. A refusal of `Ready` now says whether the disk is intact.

**Cost.** While no majority answers, each start waits up to 2.5 s longer, and then runs as far as it can. The server now depends on the client, since it has no connections before it has read its log. An error that hides a folder's listing, or keeps a file from being opened, still needs another disk.

**Tests.** `disks::a_file_that_the_disk_cannot_read_is_repaired`, `disks::an_unreadable_file_holds_up_no_shard_after_a_power_cut` and `disks::but_nothing_is_discarded_while_most_disks_cannot_read`, on real processes.
