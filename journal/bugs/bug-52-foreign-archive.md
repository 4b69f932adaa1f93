# Bug 52: a replica believed any archive that was long enough

**How it showed.** By reading, while fixing [bug 2](bug-02-lost-events-kept.md), and then in a test. An `archive` folder that was copied in by hand, from another shard or from a history that
the shard had lost, was opened without complaint. The replica would then have forgotten its own keys, and as leader paid them again.

**Cause.** A start checked only that the archive was not behind the snapshot. The books compare the events after their snapshot, and nothing compared those before it.

**Fix.** A snapshot ends with a hash of its last event. An archive that has another event under that number is damaged, and the replica is rebuilt from its peers.

**Test.** `an_archive_that_was_copied_from_another_history_is_damage` in `storage`.

**Cost.** Eight more bytes in a snapshot, and one read of an event at each save and each start. A snapshot without the hash is still read.

**Second reading.** The first snapshot of a restore had no hash, so any archive was believed until the second. It has one now, as `the_first_snapshot_of_a_restore_knows_its_archive_too` shows.
The hash covers one event. That has its time in milliseconds and links to its wallets' earlier events, and no way was found for two histories to share it after they have parted.

**A third reading** put back single files and whole archives under load, from old copies, peers and other shards, with the mark intact. No key paid twice.
But a snapshot that came with its own archive was believed, which is [bug 109](bug-109-foreign-snapshot.md).
