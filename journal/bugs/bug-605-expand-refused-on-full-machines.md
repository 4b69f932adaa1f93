# Bug 605: `expand` was refused when the old machines were nearly full

**Found by** an independent tester of the fix of [bug 553](bug-553-moves-fill-healthy-machines.md) (a model). That fix caused it, and no release had it.

**How it showed.** Three machines had less than twice their reserve free, and the operator added an empty fourth. `expand` moved nothing, and advised giving the seats to a new machine.

**Cause.** `expand` and `shrink` had one plan, toward the groups of a new cluster. It ignores room, and often moves a seat between two old machines. The check of room then refused the whole plan. Full memory had the same effect. `replace` makes no needless moves, and already chose by room.

**Fix.** That plan is still taken if it fits without the room that its own moves free, since those run at the same time. Otherwise seats move singly: first those that must, and then any that has room at a machine where its shard is safer or the seats are fewer. Dropping only the refused moves would not do, as a shard's later moves depend on its earlier ones. If nothing can move and the seats are uneven, `expand` still fails with what is lacking.

The same tester saw by reading that the check let a full server's successor be only a 32nd over its memory budget, though holds may add an eighth. It now allows for them, if all the shards concerned are full anyway.

**Tests.** Those in `placement/within_room.rs`, and `a_full_servers_successor_may_have_an_eighth_more_in_holds_only`.

**Cost.** `expand` and `shrink` ask the replicas for their status once or twice more. After the second kind of plan, shards share fewer groups of machines, and so fewer packets, until `expand` is run again with room.
