# Bug 321: two moves called each other off

The probe `two_operators_move_one_seat_at_a_time` failed once, with a process for each replica: a move was not made within 60 s.

A shard has one joiner, and a move that begins takes that place from any other. The loser is told so, and the probe runs it again at once.
The logs show the two taking turns every 250 ms, with a handover each time. A joiner that is called off ends, and its supervisor waits longer
before each restart, up to 2 s. So after a few turns neither joiner ran for long enough to copy the shard. `d3b4137` has the same rule, though we have not seen it fail there.

A move now waits up to 5 s while another seat of its shard has a joiner. That outlasts the longest pause before a restart. It does not wait for good,
because an interrupted command leaves its joiner behind, and the next move must be able to replace that. The probe is unchanged.

Two operators who both retry at once can still stop each other if a copy takes longer than 5 s. Each is told that somebody else has called the move off.
