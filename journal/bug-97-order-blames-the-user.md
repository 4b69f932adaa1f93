# Bug 97: `trust-disk` and `vouch` blamed the user for a full disk

**How it showed.** Where an order could not be written for lack of room, the command exited with 1 and said "run this as its owner", even to the owner.

**Cause.** It gave that advice for every error.

**Fix.** It gives that advice only if permission was denied. An order still needs room for a small file, as the server does in order to start and to rejoin, so make room first.

**Test.** `an_order_that_finds_no_room_does_not_blame_the_user`, which was seen to fail without the fix. It uses a limit on the size of files in place of a full disk.

**Cost.** None.

**Second reading.** By reading, a failed write leaves no draft behind, and the orders already left with other servers are taken back unless they have been taken.
If the disk fills between the order and its answer, the server obeys but the command says that it is starting or stuck. Giving the order again is harmless.
