# Bug 38: the claim of a dead process stopped the real disk for good

**How it showed.** A replica was started on an empty folder, as before its volume is mounted, and only one peer heard its claim to the seat. It was then
restarted on its real disk while that peer was away, and joined. When the peer came back, the real disk stopped as `superseded` until an operator restarted it.

**Cause.** A replica that hears of a later claim must stop, since the claimant may be alive. But nobody can tell whether it is, and nothing started the replica again.
The simulator did not see this, because its operator restarted every superseded replica.

**Fix.** The host drops a replica that has been superseded for a second, and the server loads it again, in either layout. It then starts as an old disk, and
claims the seat back by the usual rules. The simulated operator no longer helps.

**Tests.** `a_replica_whose_seat_was_claimed_by_a_dead_process_is_stopped_so_that_it_can_claim_again` in `crates/host` fails without the fix.
`a_disk_that_is_superseded_by_a_dead_one_takes_its_seat_back_at_its_next_start` in `crates/consensus` tells the story above.

**Cost.** Two live disks with one address now take the seat in turns, at most every second or two, where the later one used to keep it. At most one counts at a time, as before.

**A second reading.** It checked that the restart within the process cannot use the mark to escape the claim: a claim that took effect is known to every majority, and hearing of it makes the disk old whatever vouches for it.
The random faults now include clones, which also claim ([bug 60](bug-60-clone-made-no-claim.md)).
