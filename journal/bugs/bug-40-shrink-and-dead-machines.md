# Bug 40: `shrink` could not take out dead machines, and waited for one that died meanwhile

**How it showed.** With two of a shard's five machines dead, `shrink` of those two failed at once in 7 of 14 layouts, and said to bring more replicas back.
If one of its machines died while it ran, it waited for that machine until its timeout of an hour (D45).

**The cause.** The command checked beforehand that every planned move could be spared, also those that become possible only after the dead seats have been refilled.
And it fixed the order of a shard's moves at the start, while a leader moves a live seat only when all the others have caught up.

**The fix.** Only each shard's first move is checked beforehand, and dead seats go first, also with `--at-once`. A move of a live seat watches the shard's seats that are to move after it.
If one of them goes down, the move gives way to it and is taken up again afterwards.

**The tests** are `shrink_takes_out_a_dead_machine_together_with_live_ones` and `shrink_goes_on_when_one_of_its_machines_dies_meanwhile`, in `machines::growth`.

**The cost** is one request a second for each seat that waits behind a move. A machine that only restarts during the command may have its seat moved without a copy.

**A second reading** ran both cases again, and tried a machine that answers but is of no use. That was [bug 83](bug-83-shrink-behind-a-hung-disk.md).
