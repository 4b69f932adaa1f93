# Bug 82: `shrink` said "Done" if the machine of an unfilled seat came up at the last moment

**How it showed.** It was found by reading the fix of [bug 16](bug-16-shrink-says-done.md). A command waited for the moved seats on machines that were up, and later named those on machines that were down.
A machine that came up in between was in neither list, though its replica had copied nothing yet.

**The cause.** The two steps each looked for themselves which machines were up.

**The fix.** The last step looks once, and either waits for each moved seat or names it.

**The test** is `a_command_is_not_done_if_the_machine_of_an_unfilled_seat_comes_up_at_the_last_moment`, which failed without the fix. It calls the last step itself, since the moment is too short to hit from outside.

**The cost** is one more request for each moved seat.

**A second reading.** It read the change for a seat that is neither waited for nor named, and found none. It ran no new case.
