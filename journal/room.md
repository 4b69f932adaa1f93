# Room for a copy

**The problem.** On ten real servers, one `replace` filled five healthy disks and stopped half the shards ([bug 553](bugs/bug-553-moves-fill-healthy-machines.md)). Nothing that copies a shard asked for room.

**Two guards.** The command's check is the cheap one, since it refuses before anything has changed. It cannot be the only one. A machine without replicas has no port to ask, two commands can plan at once, an older server reports nothing, and repairs have no command. So the receiver guards itself as well. The command demands twice the receiver's reserve, so that a plan which it passes is not dropped for what the shards write meanwhile.

**The reserve follows the data, and not the volume.** A fixed part of the volume would refuse a small cluster on a large disk that is nearly full of other things. The volume only caps it.

**A copy is deleted, and not only paused.** Paused, it would leave its neighbours just the reserve, which the run above would have used up in about ten minutes. Only a replica without books deletes anything, and only events that it got from a peer. Its log stays, because that may count toward commits. Each waits a random 0.5 to 3 s first, so that one of several copies can leave room for the others. It starts again only with an eighth more room than it had, so copies cannot take turns for ever.

**The books are judged by the first sixteenth of the pages.** Wallets, holds and receipts are spread evenly over the pages, so those tell the size of the books. A donor could have said it exactly, but that needs a new message, and the fix had to work beside version 19. The price is that the receiver learns of it only after the history has been copied. It allows a 32nd over the budget, because a full server is slightly over its own, and its like must be able to replace it. For the same reason holds that take less than an eighth of the budget count for nothing, since a full server has as many.

**What failed.** The command first asked a joiner for its status through a cluster file in which the joiner had the seat. A client refuses such a file, since that placement has no seal, and the command waited until its timeout. It now uses a scratch file with only the joiner's address.

**Not covered.** Only the server's own volume is watched, and not a history that was put on another. A replica with no books knows only the root token, so a command with another token does not learn why such a copy waits. The replica's log tells.
