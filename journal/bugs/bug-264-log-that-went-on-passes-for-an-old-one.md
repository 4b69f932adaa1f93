# Bug 264: a log that has gone on from old disks can pass for one that has only gone back

**How it showed.** In the second reading of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md). Alice pays Bob 80. Every volume of both shards goes back, and all other shards reboot, so [that payment is lost](../no-fix.md#disks).
Alice redeems the 80 on her old disks. Bob's true disks then return while her shard has no leader. His shard serves, and he redeems the same 80. Hers never serves on those disks again.
This is the third case of [bug 182](bug-182-returning-disk-brings-a-credit-back.md), which had been closed.

**Cause.** The fix of bug 240. Bob's shard goes on if all of Alice's logs end before a commit that it has recorded, and trusts that a log which had gone on would have a later term. Only the wall clocks see to that. Stories have broken it in four ways:

- The lost history has had a reboot, and the clocks are then turned back.
- The clocks are right, but the lost history has held more elections since its last reboot than seconds have passed.
- The clocks start again at 1970. A time that is within 5 s of the remembered term is believed, so there is no jump at all.
- A clock was ahead at some earlier reboot. Each jump is then a random step, and the lost history's may be the longer.

Bob's books recorded a term and an index of Alice's shard, and nothing of the leaders before. Two logs that ended before that commit looked the same to him, whether or not they led to it.

**Fix.** Each link opens with the term, nonce and last index of its shard's last eight leaders, and the receiver logs that *lineage* with the first commit that it records from the link.
Logs count as having only gone back if each is empty, or ends with an entry of a leader in the lineage of the recorded commit.
A majority must also be sound, and end no later than that leader's last index. The others may hold entries that never committed.

**Why it is safe.** It only adds conditions, so a shard waits wherever it did before. A leader that is elected after the rollback has a new nonce or a new term.
Its first entry is on a majority before it serves, and no lineage of the lost history names it. A nonce has 28 bits, and the term must match too.
A leader that was replaced unawares can also outlive the rollback of its followers, and lead on. Whatever it then commits is beyond its last index, on a majority.
The first version of the fix had no last index, and missed that.

**What was tried before.** Taking the rule out closes this, and opens bug 240 again: the faults `witnesses` on shared servers then fail in some runs.

**Tests.** `no_credit_comes_back_although_the_clocks_have_gone_back_too` and `no_credit_comes_back_although_elections_have_outrun_the_clocks` were expected to fail, and now pass.
`no_credit_comes_back_although_a_replaced_leader_has_outlived_the_rollback` is the case of the last index.

**Cost.** One item on each new link and one op in the log for it, and one op at each election, within protocol 15. Up to eight leaders for each shard in the books, within folder format 12 and backup format 7.
A longer rollback holds up a rebooted witness again, which is [bug 278](bug-278-rollback-past-the-lineage.md).

**Second reading.** It found no fault.

- The story of the replaced leader was varied. One or both of its followers went back a second time, to copies from before they rejoined and from up to 400 ms after, and before or after Bob's shard had elected a leader. Bob always waited.
  He serves only if the leader's disk is lost as well. No disk then holds Alice's redemption, which is [the loss that has no fix](../no-fix.md#disks).
- A leader that was killed, stopped or cut off as it took over left no gap in the lineage, in 22 stories. Its first round trip carries the op that names its predecessor.
- The books take a lineage only from the log, so replicas cannot differ. `so_do_the_lineages_and_an_older_one_replaces_none` shows that it survives the pages.
- Two backups of format 6 were verified and restored, and the new clusters were audited and backed up again.
- The faults `witnesses` on shared servers passed twelve times out of twelve on a loaded machine, eight of them with the seed that CI uses.

The two tests that cut the first page now cut one byte more, which is the empty table of lineages. They are left with the same page as before, and so are as strict.
The story of the replaced leader first passed for another reason, since Bob's true disks lacked a commit of his old ones. It now demands `awaits_shards`, and so is stricter.
