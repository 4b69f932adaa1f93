# Security: an authority for each cluster, and tokens in the books

## The problem

Anyone who can reach an open port can issue money, or pose as a leader and send receipts. Closing
that must not need a second system to run, nor a round trip for each request.

## Decisions

These were weighed, not built both ways.

**Which machine, not just "a replica".** One certificate for all replicas is the simplest, but a
machine that has been replaced, perhaps because it was stolen, would stay a member for ever. One for
each seat would need the authority's key for every move. One for each machine needs it only when a
machine is added, and the cluster file already says which seats a machine has. So taking a machine
out of the file is the revocation, and there are no revocation lists.

**The role is in the names and key usages**, where rustls checks it, and not in a verifier of our own.
A gateway's certificate lacks the client usage and the replica's names. The one way round that, a
host that is itself named like a replica, is refused when the certificate is made.

**No expiry.** Without rotation, an expiry date is only a day on which the ledger stops. Rotation is
the larger piece of missing work, and [docs/security.md](../docs/security.md) says so.

**Tokens are checked by replicas, against the books.** Checking at the gateway would leave the native
protocol open, and give the gateway an authority of its own. Signed tokens need no lookup, but
revoking one needs a replicated list anyway. With grants in the books, a revocation is as durable as
a payment. The price is that it takes one commit on each shard, and can be partly done.

**One port for peers and clients**, with the client certificate optional. The hello says which the
caller claims to be, and that claim is checked against what the handshake proved.

## What TLS and tokens cost

2 shards of 5 on one machine, 2,000 transfers a second, data in memory so that the disk does not
hide the difference. Three alternating runs of 6 s, on a machine that was busy with other work.

| | instant p50 | safe p50 | cores, all ten replicas |
|---|---|---|---|
| open | 0.09-0.12 ms | 0.39-0.46 ms | 0.15-0.24 |
| TLS and tokens | 0.14-0.16 ms | 0.57-0.64 ms | 0.22-0.27 |

So some 0.04 ms of an instant transfer's 5. The difference in CPU is within the noise of these runs.

## What was wrong at first

Each has a test in `crates/cli/tests/cluster/security`.

- **A revoked token kept hearing events for up to a second.** A request for the feed is checked when it
  arrives and then waits, so the test's payment, made after the revocation, was delivered to it.
  Now a change of rights answers every waiting reader with nothing, and each must ask again.
- **A revoked root token came back to life on an empty disk.** The root token is valid until the books
  say otherwise, and a wiped replica's books say nothing. It took a new cluster file from that token,
  which it would have spread to all. A rejoining replica now takes none from a client.
- **A dev cluster with tokens took faults over HTTP from anyone**, because that route goes to the
  supervisor and not to a replica. It now takes the root token.
- **An admin token could not audit**, since an audit also reads. `admin` includes `read` now; it could
  always have granted itself that.
- **The hello named only the seat**, so a replaced replica that came back could have taken over its
  heir's connections wherever certificates do not tell them apart. It names the generation too, and
  one that is turned away is shown the newer cluster file, and stops.
