# Bug 47: the oracle took a leader's word that a shard was absent

**How it showed.** No seed found [bug 4](bug-04-rejected-without-every-word.md), because the oracle excused a rejection whenever the leader itself had given up on the funding's shard.
The excuse also raised a false alarm, in seed 700017605, when a leader gave up on a shard, rejected, and lost office in a single turn.

**Cause.** The check asked the code under test what it should be excused from, and could ask only between turns.

**Fix.** A rejection now needs every shard's word, so the excuse is gone, and `Replica::passes_over` with it. The benchmark's tally no longer excuses a rejected spend by an outage either.
The oracle's last excuse, for a leader that was misled about its lease, went with [bug 58](bug-58-roll-call-trusted-the-lease.md).

**Tests.** The planted bug `absent-shard-rejects`, and `a_rejected_spend_of_pending_money_is_a_violation_even_in_an_outage`.

**Cost.** None.

**Second reading.** It found no excuse left in the oracle's rules on rejections, or in the check from outside. Seed 5 catches the planted bug.
