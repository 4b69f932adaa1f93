# Bug 307: a shard that asked in a term below its lost one served money that it had paid away

**How it showed.** In an attack on the third fix of [bug 290](bug-290-money-that-was-passed-on-late.md), and then in a story. The wall clocks stand still, so no term jumps after a reboot.
Alice's shard holds five elections and pays Bob, out of Carol's reach. Every volume of hers goes back, and her shard hears Carol's. Bob then pays Carol 80, and his volumes go back too. Alice and Carol both redeemed the 80.

**Cause.** Carol's books recorded a commit in a term above the one in which Alice's shard asked. Her books looked only for a term that they had skipped, ended sooner or given to another leader, so they took this one for a term that was yet to come.
It is [bug 299](bug-299-shard-that-went-on-in-a-lower-term.md) with the other shard asking.

**Fix.** In a reconciliation, a record of a later term than the asker's counts as lost.

**Why it is safe.** It only adds a condition. A shard that has lost nothing meets such a record only at a leader that has been replaced, which cannot serve anyway.
A restored cluster starts above every term that its backup names.

**Test.** `nor_if_it_is_passed_on_late_and_the_first_shard_asks_in_a_lower_term` fails without the fix.

**Cost.** A shard that the override has left in a term below a recorded commit needs `vouch` after its own reboot too. No format changes.
