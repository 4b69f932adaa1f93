# A key belongs to its wallet

**The problem.** Sending a transfer twice must never pay twice, through any retry, failover or
restart. Somebody has to remember each ID, and be asked before every debit.

| option | cost |
|---|---|
| One namespace for the cluster, each key hashed to an owning shard | A round trip and a commit on a third shard before each debit. The instant tier could not exist |
| Client sessions with sequence numbers | Cheap to remember, but a resend from another process, or after a crash, is a new transfer. Payment backends retry from queues |
| **`<payer>:<key>`** | The payer's shard decides alone. The same key under two payers is two transfers, which users must be told |

An issue has no payer, so its key belongs to the wallet that it funds. The destination of a transfer
remembers no IDs at all: receipts are numbered, so it keeps one number for each source.

**Every outcome is remembered, rejections too.** Otherwise a duplicate that was delayed in the network
could succeed after the client had heard no and given up.

**What that costs, and how it was kept down.** The obvious layout writes three random keys for each
transfer: the outcome by ID, and a history row for each wallet. A cross-shard transfer rewrites its
outcome when it completes. Measured beforehand, one random insert costs 12-16 µs in the store that we
use, on each of five replicas. Instead:

- Outcomes, history and the feed are one append-only sequence of events.
- Each event points back to its wallets' previous ones, and the wallet holds the newest. History
  needs no index.
- The one index, from ID to event number, is written once. `completed` is derived: the event holds the
  receipt's sequence number, and the channel knows how far it has settled.
- Events are the same on every replica, so one that is behind fetches only those that it lacks and
  builds its own index. No snapshot ever contains history.

The price is that history can be read only newest first, at one read for each event.

**Keys are text, and UUIDs are bytes.** A UUID in its usual spelling is kept as 16 bytes instead of 36.
That opens a trap: a client could send the same UUID once as bytes and once as text, and be paid
twice under what prints as one ID. The decoder refuses the second form, and a test pins that.
