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

## What relays, hubs and gateways are trusted with

When two leaders cannot reach each other, replicas of their two shards [relay](routing.md) what they say about
receipts, over TLS like everything else. A relay could lie about what the other shard said, but a replica could always
forge its own shard's receipts or log. No third shard is accepted as such a relay, and votes are never relayed.
Only while a shard has no leader may [any replica pass on](bugs/bug-660-no-route-within-a-shard.md) its reports and copies of its log, which a liar could forge.
The hub of the [roll call](../docs/architecture.md#one-decline) does speak for other shards, and an echo only for the seats of its own machine. If either lied, it could have a funded payment rejected, but it could move no money.

The cluster file is taken only from replicas, from a valid `admin` token, and from the operator's own copy. A command that is given a gateway's URL asks it
only where the replicas are. So does `up`, which asks one other machine's gateway each second. A replica that it finds in this way is believed only as if it had called: by its certificate, and its shard's seal. An `admin` token is believed about seats and addresses as a replica is, so it can end the cluster. Every field is [bounded](../docs/operations.md#what-a-cluster-file-can-change), and a file beyond a bound is refused whole.

## The file check

- **A machine that has missed a removal, and has not rotated since, can be deceived by the removed one.** `up` asks all machines in its file before it starts a server, and leaves out one that another knows to be removed. So do the commands that move seats.
  A server that has heard no other machine for 2 s makes a *file check*: it asks up to four machines for each of its replicas, and holds what arrives until they have answered or a second has passed. With an election timeout above 2 s, those times are one timeout and half of one.
  That does not help if no machine that knows answers in time, if a server was cut off together with the removed one, if a hypervisor stopped its clock meanwhile, or if it is started without `up`.
  Nor does it if more machines lie than answer truly. If two machines each say that the other was removed, the server logs that and hears neither, until a third machine or a later cluster file settles it.
  The deceived machine would pass forged moves, removals or log entries on to the others, also after it has heard the truth. They never let the removed
  machine back in, and a forged move deletes no data, but it can stop a shard. So always start a machine with the latest file.
  Machines that have rotated refuse the deceived one too, until you [admit it again](../docs/certificates.md#a-machine-that-has-missed-a-rotation). A rotation does not undo a lie that had already spread.

## The bounds before a caller is known, in full

| at a server | the bound |
|---|---|
| a TLS handshake | Only the caller's own certificate is checked, against the cluster's authority. Intermediate certificates are ignored |
| a greeting | 1 KiB, within 5 s. Of 256 connections that are still greeting, or up to 1,024 with a process for each of many replicas, an old one gives way to the next, and first one that has not begun its handshake |
| time | All such callers together take turns as one token does. Each is read 4 KiB at a time, and every byte counts toward the turn, TLS's own too. Those who have cost much queue apart from newcomers |
| places | Only a valid token makes a connection known, whatever it has been answered |
| memory | A frame is at most 256 KiB, and all clients' buffers together are at most 64 MiB for each event loop, beside TLS's own for each connection. The kernel queues little for a caller that does not read |
| the log | 60 lines a minute, each with at most 320 bytes of the reason. [Logs are rotated](../docs/operations.md#what-is-in-a-machines-folder) while their processes run |

| at a gateway | the bound |
|---|---|
| time | A connection's task yields after reading 16 KiB. A false token costs one small question to one leader. The next shard is asked only if that one takes 100 ms |
| memory | A request has at most 100 headers and 4 KiB of body, and a refused stream of HTTP/2 gets no task. All who ask for the cluster file share one copy. A TLS handshake is at most 16 KiB. At most 1,024 connections that have shown no valid token are read at a time, and each of the others holds about 30 KiB at most. With HTTP/2, those that are open have together been read for at most about 64 MiB. Their streams have 6,024 places, and the trailers of each take at most about 80 KiB until they are dropped. The worst that we could reach with 9,000 connections was about 580 MB. Another 1,024 may finish an answer without being read, which can add about 150 MB |
| the log | Nothing. If you set `TOLLGATE_LOG`, add `h2=off`, since that library warns of each mistake that a caller makes |
| places | A place for an event stream or a long lookup needs a leader's word that the token has the scope. Unauthenticated connections are closed first, and their streams of HTTP/2 have places of their own ([api.md](../docs/api.md#limits)) |
