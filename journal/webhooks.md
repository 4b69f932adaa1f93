# Webhooks

A platform team wants events pushed to it, signed, and the event stream needs a reader that stays connected and keeps a cursor.

| option | verdict |
|---|---|
| Deliveries from the gateway or the leader, with subscriptions in the books | Not built. Gateways would gain state, the cluster would call URLs that users name, and a slow receiver would share threads with payments |
| A command that reads `/v1/events` | Not built. The stream merges all shards, so one event that a receiver refuses would hold up the others or need a queue. Each message also carries a cursor for all shards |
| **A command that follows each shard's feed with the gateway's own follower** | Chosen. It asks for a page only once the last is delivered, so it has no queue, and guesses, retention and lost commits are handled once |

**The cursor is synced every 250 ms**, and not for each request. Receivers must handle repeats anyway. It is synced before the first delivery, or a crash would move "now".

**A message's ID is not just its shard and number.** Receivers drop IDs that they have seen. A shard that has lost commits gives numbers again, and a batch may be cut differently after a restart,
so the ID also has a hash of the cluster and of each event's number, term and nonce. A hash of the body would change when an upgrade adds a field.

**It never gives up on an event.** The specification suggests a schedule of about three days. Skipping would break both the order and a mirror of balances.

**`any_credit` is a filter and no new name.** Calling a payment within a shard `credited` would break readers of `completed`, and sending it twice would break mirrors.

## Cost

Four shards of one replica, the webhook and a Node.js receiver that parses each body shared two cores of a busy machine. The webhook read a history of the `wallet` mix from its start, three times each in turns.

| | events a second | the webhook's CPU for an event |
|---|---|---|
| one event a request, 30,000 events | 14,700, 15,000, 17,300 | 46, 46, 43 µs |
| `--batch 500`, 250,000 events | 209,000, 243,000, 243,000 | 2.3, 2.2, 2.0 µs |

Order allows a shard one request at a time, so single events are bound by the receiver's round trip. The first target has about 1,200 events a second on each shard, which needs batches beyond 0.8 ms.
What a webhook that catches up on a long backlog does to the p99 of payments was not measured.
