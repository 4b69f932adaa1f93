# Bug 235: an idle leader held up a roll call, and a story passed only by chance

**How it showed.** The story `and_a_shard_that_is_known_to_be_down_does_not_slow_that` failed after a change that only made a shard return a little later. Without that change it failed too, at 15 of 52 other lengths of its wait.
A rejection then came up to 28 ms late. No answer was wrong, but any change of timing could have failed the story.

**Cause.** A barrier that closely follows another waits up to 2 ms for a heartbeat. A server puts the timers of an idle leader off until its next tick, and a leader that only answers other shards counts as idle.

**Fix.** A leader's timer is punctual while anything waits for one of its barriers. That only makes it wake sooner, as a busy leader does.

**Test.** `an_idle_leader_answers_a_roll_call_without_waiting_for_its_servers_tick` tries ten moments within a tick, and fails without the fix. The first story is unchanged, and now passes with all 52 waits.

**Cost.** An idle leader may wake once more for a roll call.

**Second reading.** No fault was found in the fix. A leader still sleeps until its next timer, and a read that never passes expires, so it cannot spin.
But the test above had come to pass without the fix, at all of 60 moments, since its leader no longer had a second barrier to wait for.
`nor_does_it_wait_for_that_tick_to_answer_a_second_poll` stages the two barriers directly. Without the fix, seven of its ten moments fail.
