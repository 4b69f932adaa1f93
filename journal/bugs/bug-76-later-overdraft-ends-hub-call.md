# Bug 76: a later overdraft ended the wait of earlier ones for their hub

**How it showed.** In a test of the fix of [bug 4](bug-04-rejected-without-every-word.md). Behind a halted channel, 3,072 overdrafts were sent at once, again and again.
All got `funds_pending` every time, though a hub could reach the other shard.

**Cause.** An overdraft that cannot use a hub, because too many wallets wait or the last call's pause has not ended, goes to direct calls. That gave up on an absent shard for all earlier calls too,
even those whose hub was about to bring its word.

**Fix.** An absent shard is given up for a call only once no hub is still working on it.

**Test.** `more_overdrafts_than_a_call_can_name_are_declined_in_turn_behind_a_halted_channel`, which failed without the fix.

**Cost.** While a shard is away, a refusal in a flood may wait for one poll.

**Second reading.** The code was read for a flood in which some call is always at a hub. Each such call ends by its deadline and gives up the calls before it, so no refusal waits for ever. Nothing was found.
