# Bug 07: after a wrongly trusted disk, the stale history could win, or the new leader be ignored

**How it showed.** It was found by reading. Each of three gaps needs a rollback without a trace, a forgotten election, and clocks so wrong that the new term is below the forgotten one. Each now has a test that failed before its fix.

| gap | fix | test |
|---|---|---|
| Other shards and clients take the highest term for the newest, and ignored the new leader for good | A leader that is refused is told the higher term. If its lease shows that it has no successor, the shard elects again above that term. A client believes a lower term after 3 s in which the higher had no leader | `a_shard_that_has_forgotten_a_term_is_told_of_it_by_one_that_has_met_its_leader`, `a_leader_in_a_lower_term_is_used_once_the_higher_term_has_long_had_none` |
| The new leader confirmed inherited payments before its followers knew of any commit. If it died then, they elected the stale replica | The first leader after a disk was trusted applies nothing of its own term, and so answers nobody, until a second entry has committed, which carries the commit index to a majority of disks | `a_stale_replica_cannot_undo_the_first_commit_that_the_new_leader_acts_on` |
| A replica that saved a peer's snapshot and then crashed had no lineage, and could not see that its peers' commits were not its own | A fetched snapshot is saved only after the lineage that leads to it. If no leader has told it that, it asks its peers, whose reports now carry theirs | `nor_can_one_that_crashed_just_after_it_had_saved_a_peers_snapshot` |

Putting the lineage in the snapshot would have closed the last gap too, but this needs no new format.

**Cost.** A shard that returns with a bare majority answers one sync later. Saving a fetched snapshot may wait for one sync. Reports and links have new fields on the wire.

**Second reading.** Each of the four tests fails when its part of the fix is taken out. A joiner writes no log and so has no lineage, and the last gap was still open for it,
with or without a leader. That is [bug 65](bug-65-joiner-with-lost-history.md).
