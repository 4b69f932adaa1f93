# Bug 456: the only replica that reached a majority never stood

**Found by** an independent tester of the core (a model).

**How it showed.** In a shard of five, the leader and one more died. Two survivors could not reach each other, and the third, the hub, reached both.
Unless the hub had the lowest seat or the longest log, nobody was elected until the path was mended. That happened in six runs of seven, and in two of two at `288e0d4b`. Nothing was lost.

**Cause.** Of two replicas that grant each other's pre-votes, the one with the worse claim [always withdrew](../slow-elections.md).
Here the better claim could never win, and asked so often that the hub withdrew in every turn. The liveness check missed it, because all the members of its majority reach each other.

**Fix.** A replica withdraws only when its pre-votes are a majority, and only once for each competitor until it next votes or hears a leader (`try_withdraw` in `consensus/src/election.rs`).
Turns without a majority do not count. Otherwise two competitors that wait long for the same voter would use up their chance, and then split the term.
Standing still takes a majority of pre-votes, and the rules for votes and leases are unchanged. So is the limit on dials that ended [bug 389](bug-389-elections-on-two-cores.md)'s storm.

The other ways of giving way were read for the same mistake. Yielding and backing happen once for each seat. Penalties run from the last vote or leader, so asking does not renew them. The wait for a winner lasts only while votes are being synced.

**Cost.** If the better claim misses its chance and both then get a majority at once, they split one term.
The hub still loses a turn or two: the tester's cluster served again after 0.2 to 1.1 s, in eight failovers of eight.
Over 899 runs of the liveness check, the longest stall went from 1.61 to 1.52 s at the median, and from 6.42 to 5.78 s at p99.

**Test.** `the_only_replica_that_reaches_a_majority_is_elected_whatever_its_claim` has three or four survivors, equal or unequal logs, and syncs of up to a second. The hub must win in the next term.

**What remains.** An independent tester of this fix (a model) also restarted one of the other survivors. That one must hear a majority directly before it votes, so nobody is elected until the path is repaired. `288e0d4b` waits too. No fix has been tried. `even_if_one_of_the_others_has_restarted` is expected to fail.
