# Bug 522: a new mode before a doubling stopped every upper half

**Found by** an independent tester (a model).

**How it showed.** After a `chmod -R`, a `chown` or a relabel of running machines' folders, `reshard` left each new shard with `doubted_majority` for good.

**Cause.** A fork compared the times of the original's identity file by itself, and so missed what [excuses a change of owner](../storage.md#a-change-of-owner). It recorded the new half as a copy, while the original was found intact.

**Fix.** The fork takes the verdict that the original gets when it is opened. That needs the index of its snapshot, which is read only if the times differ. Leaving that out would have let an old folder beside the true log pass in the new half.

**Test.** `a_new_mode_is_held_against_neither_half_and_hides_no_copy`.
