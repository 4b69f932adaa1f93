# Bug 308: a restart just after two of three seats have moved left a shard without a leader

**How it showed.** Seed 982020052 failed P10 at `c01793e`, in a run of 50,000 seeds. Shard 2 still had no leader 20 s after all faults had healed, and clients waited. No check of the money failed.

**Cause.** The new holder of seat 2 caught up at 3,992 ms, and from then on told its leader that it was willing to lead. But the write that takes the doubt `Forgot` off its disk had only been issued, and that disk was stalled.
The leader counted it as serving, and moved seat 1 at 4,435 ms. At 4,603 ms the server of seat 2 was killed with that write still under way. Both new holders then had the doubt, and one sound disk of three is no majority.

The first guess was that the new holder's log was behind. It was, but it had reached its floor, which is all that a voter needs.

**The kind.** Whoever is about to take away a second disk must go by what the first one's restart would find, and not by its memory. That is the leader before a move, and also `move`, `replace`, `status --check` and the readiness probe, which all had the same gap.

**Fix.** The writer remembers which write cleared the doubt. Until that is synced, the replica's acknowledgments say that it is not willing, and its status says that it has not settled in.

| option | verdict |
|---|---|
| Rejoin only once the cleared doubt is synced | One more sync before a wiped replica may vote, which a bare majority on slow disks would wait for. Not built |
| **Vote at once, and count toward a move after that sync** | Chosen. It only withholds a word, so no rule about votes changes |

**Tests.** `a_shard_survives_a_restart_just_after_two_of_its_seats_have_moved` is now a story, and `and_one_just_after_a_wiped_replica_has_settled_in_and_the_next_is_wiped` covers the status.
Both fail with the planted bug `sound-before-its-disk-says-so`, and so does the seed.

**The other pinned seeds.** Three more tests ran one seed each. With their fixes taken out, all three seeds still passed, so they had long stopped reaching their bugs.
`a_snapshot_piece_for_one_joiner_does_not_go_to_the_next` is now a test of the host, and `a_lot_goes_in_the_turn_that_shortens_its_timeout` one of the replica. Each fails without its fix.
The third seed's bug already had the story `no_ticket_is_given_out_that_a_held_up_sending_could_outlive`.

**Two other seeds of that run** missed the 10 s too, and lost nothing. In 982004891 and 982037870, a shard that was cut off from the others lost its leader, and the next waited in `awaits_shards`.
That is how [bug 279](bug-279-reconciled-but-not-told.md) shows, but neither was traced to its cause.

**The oracle.** A kill can keep the write that clears a disk, so `check_bad_disks` must know when one did. It first asked the product whether the disk was above suspicion, and so shared any mistake in that verdict. It now notes the standings that a replica has had since it caught up, without looking inside them, and counts the disk only if the next start reads one back. With the planted bug it fails the first story by the rule `seats`. 600 random seeds do not reach that bug.
