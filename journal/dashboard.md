# A dashboard for somebody who has been paged

## The problem

The page showed a replica's trouble only after a click on its shard. It knew nothing of machines, gateways or certificates, and nothing of the reverts that an alert had just reported.
The best advice, such as where to run `tollgate lost`, was computed inside the `status` command.

## Advice

It moved into the gateway's crate, and is a field of the status. The command and the page only lay it out. Looking at real clusters of 4 and 64 shards changed four things.

- With three machines of five dead, there were 64 paragraphs that differed only in their seats. Advice is now grouped by the kind of trouble, and a machine stands for all its replicas.
- Every gateway is "not ready" while any shard has no leader, which buried the cause. That advice is left out then.
- The checkpoint's card said "none yet" when it merely could not be read.
- One shard's detail repeated a remedy of five lines four times. It now has only the reasons.

A gateway asks the other gateways for the page, since a browser may not ask other origins. It sends them no token.

## Earlier reverts

None of these was measured, since they differ by orders of magnitude or not in speed at all.

| option | against it |
|---|---|
| Read the last ten minutes of every feed | That is over 30 million events at 50,000 transfers a second, just when the cluster is in trouble |
| Each gateway follows all feeds, and keeps the reverts | It would read every event all day, and forget them when its machine dies |
| A chain or an index of reverts in the books | It would last, but old logs would then replay to other books than their snapshots hold |
| **Every replica notes the numbers of its latest reverts in memory, and its status tells them** | They are forgotten once all of a shard's replicas have restarted |

Followers note them too, so the death of a leader loses none. The gateway reads those events with the caller's token, so a status still holds no transfer.
