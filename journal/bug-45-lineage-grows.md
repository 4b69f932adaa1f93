# Bug 45, in part: the lineage grows while a seat is away (open)

**How it showed.** One seat of three stayed down through 600 elections, and the others' lineage grew to 9,950 bytes (P11). The expected failure `the_lineage_stays_short_while_a_seat_is_away` shows that.
It is cut back once the seat has returned or been replaced.

**The cause.** The [lineage](forgotten-terms.md#telling-histories-apart-without-a-clock) must reach back to the last commit that every seat is known to have. It is how a returning replica learns whether its commits are in the shard's history.

**What was tried.**

| bound | result |
|---|---|
| Keep the last 128 leaders | Built, and taken out. The lineage stayed short, but consensus then took a replica with another history for a sound one. `a_stale_replica_is_known_however_many_elections_it_has_missed` now guards against that |
| Keep the first and the last few | By argument, it has the same defect. A rollback can hide that the seat had returned, so its history may part from ours at any leader in between |
| Stop a replica whose last commit is in the forgotten part | By argument, it is safe. But it stops honest replicas until an operator wipes them, and their peers could no longer tell that they hold those replicas' commits |

Each trades a few bytes for a wrong answer or an outage, which is worse. A real fix would have such a replica drop its books and its archive by itself, and copy the shard anew.
A shard that elected a leader every second for a day, with a seat away throughout, would have a lineage of 1.4 MB.
