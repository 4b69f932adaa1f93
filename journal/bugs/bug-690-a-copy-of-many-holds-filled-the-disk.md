# Bug 690: a copy of many holds filled its machine's disk

**Found by** an independent tester of the operator's tools (a model), who tried to break the fix of [bug 553](bug-553-moves-fill-healthy-machines.md).

**How it showed.** Shards with 400,000 holds moved to small disks. Saving their snapshots filled those again and again, the copies were never dropped, and a healthy shard beside them lost its majority. The command also advised too little room just after a burst of holds.

**Cause.** The receiver counted 8 bytes for each wallet, and nothing for the rest of the books. It could not drop a copy whose books were whole. The command went by the snapshot on the disk, which can be a minute old.

**Fix.** The receiver goes by the bytes of the first pages, whatever they hold. It keeps room for them, for what its server's other copies are about to write, and for its own next snapshot. It remembers that need across a dropped copy. A new copy whose snapshot meets a full disk is dropped, and any snapshot that fails deletes its draft at once. A status counts the snapshot at the size that the books have now.

**Tests.** `test_a_copy_needs_room_for_its_holds_and_not_only_for_its_history`, `their_size_is_known_from_the_books_and_from_the_first_pages_whatever_they_hold`, and two in `copy_room.rs`.

**Cost.** A status encodes up to 64 holds and 64 receipts, and has one more field. A replica that only catches up now waits for room for its snapshot too. The reserve itself still goes by the snapshots on the disk.
