# Bug 60: A clone of a whole volume counted beside its original

**How it showed.** A replica's volume was cloned and started at its original's address. Two peers of four reached the clone, and two the original.
When the two sides lost touch, each had a majority, and they committed different entries at one index.
In a second case the seat ran for a while on the clone, and its first disk then returned to the first machine. The mark there still fitted, the disk was trusted, and a commit was lost.
Both had been listed as having no fix.

**The cause.** Only a disk with evidence against it claimed its seat, and a clone leaves no evidence. Letting every start claim had been ruled out, because a bare majority cannot confirm a claim.

**The fix.** Under `strict`, a start without a mark claims its seat too. Such a start needs a leader or every peer in any case, and either can confirm a claim. A clone never has a mark:
another machine has none for it, and on the same machine the original holds the mark's lock. The claim's syncs run while other shards are asked, so the grace is not paid twice.

**The tests.** `under_strict_so_does_a_clone_that_shows_no_sign_of_being_one`, `a_stale_mark_does_not_vouch_for_a_disk_whose_seat_has_run_on_a_clone_elsewhere`, and the random
`under_strict_a_clone_of_a_whole_volume_never_counts_beside_its_original`, all in consensus. Without the fix, the oracle of each sees a commit lost or two histories.

**The cost.**

- A rebooted replica needs up to three more syncs to rejoin. In the consensus harness, with syncs of a second, the first commit after a power cut comes after 6.4 s. It took 3.2 s, or 4.2 s with other shards to ask.
  With quick disks the difference is a few milliseconds.
- A peer that is up with a hung disk now counts as away for a rebooted replica, since it cannot sync the claim. If the majority needs that replica, the shard waits for `tollgate vouch`.
  The story `also_if_a_peer_is_up_whose_disk_hangs_and_cannot_record_the_claim` shows it. Two stories about hung donors relied on the earlier behaviour, and now run with `strict = false`, under which they were written.
- If most of a shard's volumes are rolled back by mistake and started, they claim their seats even if another shard then refutes them. The right volumes need `trust-disk` when they are put back.

**What is left.** A clone that an operator vouches for makes no claim, and nor does one under `strict = false`. [No design avoids that](../no-fix.md#disks).

**Second reading.** Clones, stale marks and crashes in the middle of a claim were tried against each way to a floor. The grace could run out unheard, which is [bug 86](bug-86-grace-runs-out-while-cut-off.md),
and a first start made no claim, which is [bug 93](bug-93-clone-at-a-first-start.md).
