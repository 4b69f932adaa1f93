# Following a doubling from outside

**The problem.** Everything outside the servers took the number of shards once: the client's routers, cursors, followers, backups, `bench` and the faults of `dev`. After a doubling, a loop over the old shards would still get answers, about half of the wallets. That is a wrong answer with no error.

## Families

The default is a function of the shards that no allowed doubling changes: 3,840 if they divide it, and otherwise the shards doubled as often as stays below it. So old folders and backups have one, and nothing is converted. `lcm(3840, shards)` is stable too, but gives 7 shards 26,880 families, each of which may need a house wallet.

A chosen number is a setting, and a lowered one an override, so both reach every leader by the way that caps do. A restore forgets the file's settings, so it turns that one into an override.

## The client

| design | why |
|---|---|
| `shard_count()` gives the latest | Rejected. A caller reads it, the shards double, and its requests to `0..n` succeed. Every caller would have to be found |
| The server refuses a stale greeting, and sends its file | Not needed. Finalizing version 19 already turns away `f6c168bc`, and a new client can tell from the welcome's epoch |
| **A `Client` keeps the map that it was made with** | Chosen. Code that knows nothing of doublings gets `Resharded` for a whole shard, and never half. `current()` and `across_doublings` opt in |

Requests about wallets are passed from each old router to the new ones with their tickets and doubts (`router/doubling.rs`). A connection belongs to one map, and from a server of another only the answers of single seats are heard.

## Old events

The design had the servers filter inherited events by owner. That gives each event once, but breaks a wallet's order: a payment between two wallets that were parted is one event, so one of them gets it from the other half's feed, at that feed's pace. Backups also need each half's history whole.

So servers filter nothing. A reader takes all old events from the lower half, and its follower of the upper half waits until it has taken them. It costs a lagging reader of an upper shard the wait for the lower one. A cursor lists the halves that it has begun behind its old form, so cursors of a cluster that never doubled keep their bytes.

A wallet's feed and history come from the half that has the wallet, and name each event by the shard that it happened on. That is why `event_id` survives.

## Running the command again

A run cannot tell whether an earlier one was interrupted, or has ended and the operator wants more. A note in a file would not follow the operator to another machine. So the goal is absolute, and its default is twice the founding number.

## Not built

`recover` refuses events from after a doubling for a backup from before it. Merging two halves' events into one shard needs an order between them, and a returned payment between the halves has no form within one shard. The command says to take a backup.
