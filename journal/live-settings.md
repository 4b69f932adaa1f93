# Changing caps on a running cluster

**Problem.** The runbook's answer to too many reverts is to lower the caps. That took a new revision of the cluster
file and a restart of every machine. Worse, replicas pass revisions to each other, and status read the caps from the latest
one. So after the *first* machine had restarted, status showed the new caps while most leaders still enforced the old.
An operator in an incident was told that they were safe when they were not.

| option | for | against |
|---|---|---|
| Keep the cluster file, and let leaders adopt each revision as it arrives | No new state. One place holds every setting | A revision spreads by gossip, so the next leader may not have it yet, and a failover is just when the cap matters. The command could wait for every replica, but then one dead machine blocks it. It also shares revision numbers with moves |
| The same, and start a new term to rebuild the leader | Every setting of a leader's would work, with no code for each | The same gap after a failover. A handover downgrades instant transfers, and a shard of one replica cannot make one |
| **An op in each shard's log** | It binds the leader as it commits, and every later leader, because they have the log. It needs only a majority. Tokens already work this way | A setting now has two sources, and shards change one by one |

None of these differ in speed, so we measured nothing.

We chose the log. The books hold a map from names to numbers and never read it, so a new setting needs no new op.
An override beats the cluster file until it is reset, and `tollgate set` with no arguments says where each value came from.

**Status no longer infers anything.** Each replica reports the settings that it goes by, and the gateway shows the leader's. The one figure for the
whole cluster is the loosest among the shards, because that is the bound on what a revert can take.

Only limits that a leader alone enforces can change: the caps, `pending_timeout_ms`, `funds_wait_ms`, `window`, `wallets_max` and `checkpoint_interval_ms`. The timeouts of consensus cannot,
because a leader's lease is sound only if its followers go by the same timeout as it does.

Two details were easy to miss. Other shards hold allowances against `caps.incoming`, so lowering it must tell each of them at once. And a shard that is overloaded
turns administrative requests away, which is just when this one is needed, so it is let through.

The simulator lowers and resets caps as one of its faults. The planted bug `set-waits-for-next-leader` is caught at seed 11.

## What it taught

A status page must report what a component *does*, by asking that component. Ours reported what it had been *told*. The one test of changing a
setting restarted every machine before it looked, so it never saw the minutes in between, which is where an operator spends an incident.
