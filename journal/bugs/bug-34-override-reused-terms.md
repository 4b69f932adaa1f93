# Bug 34: after `trust-disk` with every replica up, the term went back

**How it showed.** A shard of three held an election while one replica was down, and the other two then lost their disks. The operator ran
`trust-disk`. The shard led again in a term below its earlier ones, so running gateways and the other shards ignored its leader for good.

**Cause.** The term jumped to the Unix time only if a peer was silent. If every peer reported, the highest reported term was taken for the highest
there had been. That is false when every voter of a term has lost its disk.

**Fix.** A replica that gets its floor by the override, or while most disks are in doubt, moves its own term to the bound at once. It does not merely
send the bound with its pre-votes, as it does when a peer is silent, because that bound lives in memory. If the replica restarted before the election, its
disk would look sound, and nothing would make the bound again.

**Test.** `no_term_goes_back_when_the_operator_trusts_lost_disks_with_every_replica_up` in `crates/consensus`, with and without that restart.

**Cost.** The term also jumps when most of a shard's folders have been copied. An override on a replica that cannot reach a working leader causes one election when they meet.

**Second reading.** The test fails without the fix. A crash between the claim and the floor, peers that elect without the overridden replica, and two overrides within a second were read.
The last can still give a term below a forgotten one, and the fix of [bug 7](bug-07-two-histories.md) then puts that right.
