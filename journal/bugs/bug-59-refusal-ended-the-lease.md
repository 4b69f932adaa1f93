# Bug 59: a firewall could end a leader's lease behind its back

**How it showed.** It was documented as having no fix, but that is true only of wrong clocks. A firewall refused the followers' dials and dropped the leader's packets. The followers elected a successor while the leader
had 190 ms of its lease left, in which it could say `tentative` of a transfer that the successor had completed.

**Cause.** A follower took a refused dial as proof that its leader's process had ended, and at once backed another candidate.

**Fix.** A refusal now only brings the election forward to the end of the lease.

**Tests.** `a_firewall_that_refuses_only_the_followers_replaces_no_leader_within_its_tenure`, and the planted bug `refusal-ends-lease`. The oracle no longer excuses a false refusal.
Three tests demanded a successor well within the lease, which is the bug itself. They now demand one after the lease and before the election timeout.

**Cost.** A shard whose leader is killed stalls for about 270 ms, where it stalled for about 40. The aim is 500. A planned handover is as quick as before.

**Second reading.** It found no other way for a follower to vote within a lease. But two of the three changed tests passed even if a refusal was ignored, since their leader had been silent for a while before it died, and one limit was above the timeout.
It now speaks just before, and they bound the stall from both sides. The planted bug escaped 2,000 seeds, until the simulator's firewall also dropped the leader's packets.
