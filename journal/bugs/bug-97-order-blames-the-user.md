# Bug 97: `trust-disk` and `vouch` blamed the user for a full disk

**How it showed.** Where an order could not be written for lack of room, the command exited with 1 and said "run this as its owner", even to the owner.

**Cause.** It gave that advice for every error.

**Fix.** It gives that advice only if permission was denied.

**Test.** `an_order_that_finds_no_room_does_not_blame_the_user`, which was seen to fail without the fix. It uses a limit on the size of files in place of a full disk.

**Cost.** None.

**Second reading.** By reading, a failed write leaves no draft behind, and the orders already left with other servers are taken back unless they have been taken.
If the disk fills between the order and its answer, the server obeys but the command says that it is starting or stuck. Giving the order again is harmless.

## An order needed room

**How it showed.** A server's log is written ahead of time, so a server can wait and rejoin on a disk that is full. But `vouch` and `trust-disk` could not reach it, since the order and its answer were new files.

**Fix.** A server makes both files when it starts, and they are written in place. A checksum tells a reader that one is half written. The command follows no link, since it may run as root.

**Test.** `an_order_and_its_answer_take_no_room`, which was seen to fail without the fix. It checks that no file is made and that none grows, since only root can fill a file system of its own.
`an_order_is_not_written_through_a_link` guards what the fix could have broken.

**Cost.** Each server's folder has two more files, of 8 KiB. On a file system that copies on write, an order needs room all the same, as every write to the log does.

**By hand,** a server was started without its mark on a RAM disk with no free block or inode. `vouch` reached it, and its shards committed again. Three orders that were given at once all arrived.

**A reading for security** looked for a way to give or repeat an order without access to the folder, and found none. The files have mode 0600, a start clears them, and a torn or withdrawn order does not parse.
Root follows no symbolic link. Against a hard link that the folder's owner has made, it relies on the kernel's `fs.protected_hardlinks`.
