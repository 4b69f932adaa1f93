# Bug 24: a revoked token ended the cluster through one follower that was cut off

**How it showed.** A follower was isolated, and an admin token was revoked. The token then sent that follower a cluster file in which
every other seat had moved. The follower spread it once it was back, and no shard served again, even after restarts.

**Cause.** Any replica that was not rejoining took `Reconfigure`, and checked the token against its own books, which lacked the revocation.

**Fix.** On a cluster with tokens only a leader takes a cluster file, and only after a read barrier. The barrier shows that it still led
when the request came, so its books held every revocation that had succeeded. A lease would not do, since it rests on clocks.
[Bug 26](bug-26-stale-leader-serves-revoked-token.md) applies the same rule to every other request.

**Tests.** `a_revoked_token_cannot_end_the_cluster_through_one_follower_that_is_cut_off` with real processes, and
[`revocation.rs`](../../crates/replica/tests/revocation.rs) for every kind of request and state of a replica.

**Cost.** `expand`, `shrink` and `replace` need at least one shard with a leader to add or remove a machine. They can no longer hand a
newer file to a shard that has no leader: that shard hears of it from its peers, or from `tollgate up --cluster`.

**A second reading.** It looked for another way to a merge without a barrier, also with a file that has no seats, and found none. A valid `admin` token can still forge seats. Checking the seals would not stop it, since it can read each shard's secret in a backup and give any machine a false address, so docs/security.md now says that it is trusted with this.
