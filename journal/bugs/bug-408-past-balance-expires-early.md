# Bug 408: a past balance expired up to 5 s early

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With a retention of 18 s, a balance from 16 s ago got a 410 in 51 of 160 reads.

**Cause.** An event's time may be 5 s ahead of the leader's clock, so `Fall::search` distrusts the 5 s after the horizon. The horizon leaves no such margin.

**Fix.** From version 18 a milestone is dated by the books' clock, as its events are, so no margin is needed. The upgrade adds 5 s to the older milestones, and the books remember how far the events that were already forgotten may reach. Before version 18 the leader keeps the horizon 5 s further back.

A lag in every version would have been shorter, but the simulator's retentions of 0.1 to 2 s would then hardly forget anything.

**Tests.** `a_time_just_within_the_retention_has_a_balance` and `but_no_time_before_a_forgotten_event_has_whenever_version_18_begins`, in `shard`.
