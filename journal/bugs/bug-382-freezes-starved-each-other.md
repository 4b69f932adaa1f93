# Bug 382: many freezes at once starved each other

**Found by** an independent tester of the core (a model).

**How it showed.** Of 2,000 freezes sent at once to a healthy shard, none succeeded in three rounds.

**Cause.** A freeze had to be asked for twice, and the leader remembered only the last 1,024 first askings. Each was forgotten just before its second.

**Fix.** From version 18, [a freeze names a count](bug-340-late-unfreeze.md) and is asked for once. Before that, and for the other changes that are asked for twice, a full list refuses the newcomer as overloaded, unless its oldest entry is 2 s old.

**Tests.** `a_burst_of_changes_that_are_asked_twice_makes_progress` in `crates/shard/src/leader/tests.rs`.
