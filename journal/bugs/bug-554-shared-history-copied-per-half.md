# Bug 554: each half copied the history that it shares

**Found by** an independent tester (a model).

**How it showed.** Each doubling doubled the size of a backup, of a restored folder and of a replica's copy. After two doublings, a machine whose disk was 40% full could not refill an empty disk of the same size.

**Cause.** The halves share their old history only through hard links. A copy or a backup took each shard's events on their own.

**Fix.** A server lets one of the halves copy, and the others link its files. A restore does the same. From version 20, a backup has the shared events in the lower shard's file only, and so has the temporary backup that is made from a store. The check of room before a move leaves out what the machine has already. [The design](../shared-history.md) has the reasons.

**Tests.** `tests/test_shared_history.py`, those in `server/src/kin.rs` and `archive/tests/history/kin.rs`, and `history_that_a_machine_has_already_takes_no_room_there_and_frees_none`. The tester's machine now takes 179 MiB where its peers take 157.

**Cost.** The halves on one server copy in up to one more round for each doubling, and each starts once more. A machine that restores an upper half needs the files of events of the shards that it came from. Backups have a new field in format 12.

**What is left.** Each half has its own index of undated keys, as the halves of a running server come to have. A replica with a process of its own still copies all of its history.
An independent tester of this fix (a model) also found that a half whose copy takes about 2 s may not link at all. With 1.2 million payments, six refills of eight took up to three times a peer's room, and with 4 million none of four did. The likely cause is that the halves' first copies begin before their server has compared them. It has no test.
