# Relays around a dead path between two leaders

**Problem.** Two shards each had a healthy leader and a full majority, and the one network path between
those two leaders was dead. Their escrow stayed for ever: a story showed a payment still uncredited after
two minutes. Each leader knocked at the other shard's followers, and they pointed it back to the leader
that it could not reach. A timeout must never refund, since the credit may have committed.

| option | for | against |
|---|---|---|
| Move a leader whose link stays down | no new messages; the link is then as quick as ever | Which leaders can all reach each other is a constraint problem over the whole cluster, solved by shards that cannot talk. It may have no solution: if only seat 1 reaches one peer and only seat 2 another, the leader moves for ever. Each move downgrades instant payments, and fights the return to the preferred seat. A leader cannot tell a dead path from a dead peer, so one lost shard would unsettle all the others |
| A follower forwards to its leader | a few lines | Fails if the leader can reach none of the other shard, or if the answer needs another way than the question |
| **Source routes among the replicas of the two shards** | Finds a route whenever there is one, for each direction apart. Pairs of shards are independent, so there is nothing to converge | a new part, and a longer path while it is in use |
| The same through any shard | also survives the loss of all 25 paths between two shards | A third shard could then speak for two others, unless every frame were signed. A flood would reach the whole cluster |

## How it works

It is the route discovery of dynamic source routing (RFC 4728). A request, a reply and a confirmation are
each flooded among the ten replicas, and each carries the path that the one before it took. Three floods are
needed because a path may be dead in one direction only, so a route cannot be reversed. Links already bore loss,
repeats and reordering, so relays keep no queue and the link protocol did not change. A leader on a detour pings its
peer directly every two seconds, and drops the detour when that is answered.

While all links are live nothing is sent, and a leader looks at them four times a second. A link must be down for a second before a
flood, so an ordinary failover causes none. A flood makes followers open connections to the other shard, and when a
cluster starts every link is down at once. So a link with no escrow waits five seconds, and a leader starts at most
sixteen floods a second.

The simulator found one gap. The cluster file spread between shards only over live links, so a shard could not answer
if its one way back led to a seat that had moved. So a flood was made to carry the file, at most every three seconds.
That [did not scale](#a-digest-instead-of-the-cluster-file).

It also found that a leader which loses half its messages, and still keeps its followers, could take over ten seconds to
finish the three floods, since one lost flood meant starting again a second later. With the simulator bent towards such leaders,
12 of 3,000 seeds failed. Keeping the old detour and knocking along it left 4. Repeating the reply four times a second,
for as long as the other leader has lately been heard, left none, and 3 in the next 7,000. Both trials also repeated a link's unanswered probe.
Such a leader is now [replaced](lossy-leaders.md).

## On real sockets

Twenty shards of five ran with TLS as five machines on loopback, under 1,000 transfers a second. The kernel then
dropped all traffic between three of the ten pairs of machines, for about 17 s.

| | links down at the end | oldest escrow |
|---|--:|---|
| before | 96 of 380 | 16.5 s, and growing |
| with relays | 0, with 78 relayed | 2.4 s at the worst, then under 10 ms |

Two seconds after the paths returned, no link was relayed. The history checker found no violation in either run. The
floods left more connections open, all idle: 4,670 sockets against 1,832.

## A digest instead of the cluster file

A flood is up to 81 messages, and the file of 256 shards has about 9 KB. We ran 256 shards of five on five machines, in one thread on virtual time, under 10,000 transfers
a second, and cut the path between two machines. Some 5,300 links needed a detour. These are the totals for the next eight seconds.

| a flood carries | routing traffic | CPU time, all work included | memory | verdict |
|---|--:|--:|--:|---|
| The file, every three seconds for each shard | 3,911 MB | 99 s | 2,861 MiB | What we had |
| Only a digest | | | | The story `a_route_may_lead_to_a_seat_that_has_moved_unknown_to_the_other_shard` fails. The digest arrives by a one-way path, and nobody can ask for the file |
| Only the seats of the sender's shard | | | | Not built. A machine's version covers its ports on every shard, so merging a part of the file could hide the rest for good |
| **A digest, and the file once a request has gone unanswered** | 26 MB | 6.3 s | 870 MiB | Chosen |

Links came back at the same pace, second by second. A replica that sees another digest starts the usual exchange of files with the last hop. The file itself is sent
only in a request that follows an unanswered one by a second, at most every three seconds, and never if nothing in the cluster has moved. With a machine's version raised beforehand,
the same run sent 25 MB. The rare route that needs the file is found a second later than before. Once something has moved, a shard that has no leader is still sent the file by every
other leader every three seconds, because they cannot tell it from a shard that lacks the way back.

## Who may say what

TLS proves the seat of the last hop only. That is enough, because a link speaks for a shard and not for a seat:
any replica of a shard could already open a link by claiming a later term. So a relay in the sending shard gains nothing.
A relay in the receiving shard tells its own leader what the other shard said, and could lie. But followers believe
whoever claims to lead them, so it could already put any credit into that log. A replica refuses a route with a third
shard on it, or one that its sender is not on, and the type of a relayed message has no room for a vote or a log entry.

## What it taught

The simulator did cut single pairs of hosts apart, but every fault ended within three seconds, and progress was
checked only after all was healed. A system that waits for a fault to end passes such a test. Our own machines
were only ever partitioned whole. Progress has to be demanded while the faults that it should survive are still there.
