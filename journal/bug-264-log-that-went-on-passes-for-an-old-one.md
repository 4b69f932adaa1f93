# Bug 264: a log that has gone on from old disks can pass for one that has only gone back (open)

**How it showed.** In the second reading of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md). Alice pays Bob 80. Every volume of both shards goes back, and all other shards reboot, so [that payment is lost](no-fix.md#disks).
Alice redeems the 80 on her old disks. Bob's true disks then return while her shard has no leader. His shard serves, and he redeems the same 80. Hers never serves on those disks again.
This is the third case of [bug 182](bug-182-returning-disk-brings-a-credit-back.md), which had been closed.

**Cause.** The fix of bug 240. Bob's shard goes on if all of Alice's logs end before a commit that it has recorded, and trusts that a log which had gone on would have a later term. Only the wall clocks see to that. Stories have broken it in four ways:

- The lost history has had a reboot, and the clocks are then turned back.
- The clocks are right, but the lost history has held more elections since its last reboot than seconds have passed.
- The clocks start again at 1970. A time that is within 5 s of the remembered term is believed, so there is no jump at all.
- A clock was ahead at some earlier reboot. Each jump is then a random step, and the lost history's may be the longer.

**Why it is open.** Bob's books record a term and an index of Alice's shard, and nothing of the leaders before. Two logs that end before that commit look the same to him, whether or not they lead to it.
A longer step does not help once both histories have taken one. Demanding the commit's own term would bring bug 240 back after any election, and would still fail if a term is given twice.

There are two fixes. Taking `lack_a_commit` out of `note_account` closes this, and opens bug 240 again, whose only way out without the true disks is `vouch`, which skips the comparison altogether.
That was tried: every story of this bug then passes, and the faults `witnesses` on shared servers fail in some runs.
Or the books could record the nonce of the other shard's last reconciliation, and demand the same of its logs. That changes their format, and leaves bug 240 open for a rollback past a reboot. It has not been tried.

**Tests.** `no_credit_comes_back_although_the_clocks_have_gone_back_too` and `no_credit_comes_back_although_elections_have_outrun_the_clocks` are expected to fail.
`a_log_that_went_on_ranks_above_a_lost_one_that_had_a_jump_too` is the second of them with a pause of 20 s, and passes.
