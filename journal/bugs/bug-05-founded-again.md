# Bug 05: `up --found` on lost disks began a shard afresh

**How it showed.** Two machines of three lost their disks and were started with `--found`, while the third was down. They served empty books, and the good disk
then stopped as diverged. With every disk of a shard lost, it served empty books beside shards that had been paid by it.

**Cause.** A founded disk counted as a sound one. A majority of them was trusted after the grace, and a full set began at once, without asking the other shards.

**Fix.** Each replica already records how often every seat has taken part. While all those counts are zero, its shard is new, and nothing is concluded from silence:
it needs a report from every peer, and an answer from a majority of every other shard. A survivor then shows the founded disks to be old, and another shard tells of a
commit that nobody has. The counts are on disk, so a second start changes nothing. The status is `first_start`, and only `trust-disk` overrides it.

**Tests.** `lost_disks_that_are_founded_again_do_not_begin_afresh_while_a_survivor_is_away` in `crates/consensus`, and the story
`a_shard_that_has_lost_every_disk_is_not_founded_again_beside_one_that_knows_it`.

**Cost.** A shard's first start, also after a restore, needs all its replicas and a majority of every other shard, even with `strict = false`. The status has a new code.
If every disk is lost and no other shard remembers the shard, founding it again still cannot be told from a first start.

**Second reading.** Both tests fail without the fix. A witness that was founded again itself, and a peer that had missed every other start, each broke the fix, which is
[bug 63](bug-63-founded-witnesses.md). Shards need not have exchanged a payment to remember each other, since the first frame of a link is logged.
