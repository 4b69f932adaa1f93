# The client: finding leaders, and knowing what it does not know

## The problem

A dead or paused leader may stall its shard for 500 ms, and the election may use 400 of them. A
killed process resets its connections, but a paused one, or a machine without power, says nothing,
and a leader cut off from its followers goes on acknowledging instant transfers. The client has
about 100 ms to spare, and no event to start from. It is also the load generator, so it must cost
far less than a replica.

## Leaving a leader

| option | why or why not |
|---|---|
| a timeout for each request, then the next seat | A timeout short enough for the budget fires on healthy safe transfers on a far network, and every guess sends the whole backlog to a follower |
| a standing heartbeat to every seat | 320 connections and their packets for each client, all the time, on machines whose main cost is packets |
| **doubt early, move only on evidence** | chosen |

These were weighed, not built. After 100 ms in which the leader owes an answer and gives none that
needs a majority, the client pings all five seats, every 15 ms at first and every 100 ms once the
trouble is two seconds old. A tentative acknowledgment does not count as such an answer, which is
what catches the cut-off leader. A wrong doubt costs five pings and resends nothing.

Orders go only to a seat that has itself said that it leads. The ping rides with the greeting, so
that is one round trip for each new leader, and the backlog is sent once, in its first order.

Only a *named leader* in a higher term fences out the old one. A bare higher term does not: a
candidate that was cut off just after raising its term would lock the client out of a healthy shard.

On real processes (two shards of five, TLS, an election timeout of 250 ms, 4,000 payments a second, one busy
machine), the longest wait for an acknowledgment in each of five trials was:

| the leader is | ms | requests failed |
|---|---|---|
| killed | 19, 19, 20, 20, 198 | 0 |
| paused | 261 to 283 | 0 |
| cut off from its followers | 270 to 303 | 0 |
| stopped with SIGTERM | 14 to 60, and nothing reverted | 0 |

The last ticket of a failover was resolved within 2 ms of that.

## "Surely did not happen"

An error says so only if it is a refusal, and so was the answer to every earlier sending. With a
sending in doubt, "back off" is not passed on: the client keeps asking until the deadline, because
the truth is worth more than the early error. A transfer that never reached a leader is *unknown*,
even if no byte of it left the process, since the caller may be retrying an ID that did.

After a tentative acknowledgment the client only ever shows the ticket. Sending the transfer again
could succeed as a second attempt, and hide that the first one, and all it funded, was reverted.
After a committed debit it does send the transfer again, at the safe tier: that can only be a
question by then, and a lookup would need a scope that a payer's token may lack.

No deadline ends a follow-up. What bounds memory is a count for each shard, so that one dead shard
cannot use up the others' room. Follow-ups that a new leader turns away return 2,000 every 10 ms.

## A wrong guess

We took it that a former leader would always say so, by refusing. But any replica answers a ping and
gives its status. A client that asked only those stayed with the old leader for ever, and a
checkpoint numbered from a deposed leader's status could be one that was cut long ago. Such a reply
now counts as a refusal if it shows that its sender does not lead, and a checkpoint begins with a
linearizable read of every shard.

## Cost

A client has [one task](client-streams.md) and one timer, which is not set when it is idle. A request's number contains
its slot, so a response needs no search. Deadlines share one lower bound, and are all looked at only
when it passes: once in ten seconds when healthy.

Against a stub that answers at once over loopback, without TLS, one thread made keys, submitted and
took the answers of 1.80 to 1.84 million transfers a second (three runs of five million, 20,000
outstanding).
