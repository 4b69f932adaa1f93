# Bug 321: two moves called each other off

The probe `two_operators_move_one_seat_at_a_time` failed once, with a process for each replica: a move was not made within 60 s.

A shard has one joiner, and a move that begins takes that place from any other. The loser is told so, and the probe runs it again at once.
The logs show the two taking turns every 250 ms, with a handover each time. A joiner that is called off ends, and its supervisor waits longer
before each restart, up to 2 s. So after a few turns neither joiner ran for long enough to copy the shard. `d3b4137` has the same rule, though we have not seen it fail there.

A move now waits up to 5 s while another seat of its shard has a joiner. That outlasts the longest pause before a restart. It does not wait for good,
because an interrupted command leaves its joiner behind, and the next move must be able to replace that. The probe is unchanged.

Two operators who both retry at once can still stop each other if a copy takes longer than 5 s. Each is told that somebody else has called the move off.

## The second reading, and the whole fix

The time limit answered the wrong question. An interrupted move finishes by itself, so it need not be replaced. Only a move that *cannot* end must be, and that has two causes: its joiner is down, or it waits for the very seat that wants to move.

A move therefore now waits for as long as the leader hears the other joiner and its own seat has no trouble, and says every 10 s what it waits for. The 5 s count only from when that ends.
The leader's status used to show a joiner's last report for good, even one of an earlier joiner. It now leaves out a report that is 2 s old.

Two commands that begin in the same moment can both find no joiner. The first is then called off once, and waits when it is run again.
Two operators who send the *same* seat to different machines still call each other off, and are told so. That is also how one operator changes a destination.

`a_move_waits_for_a_long_copy_of_its_shard_but_not_for_a_dead_joiner` runs real processes with a copy of about 9 s, and fails with the first fix alone.
