# Placing shards on fixed groups of machines

## The problem

A server that runs many replicas saves packets and wake-ups only when its shards talk to the same few other servers.
`init` used to deal one seat at a time to whichever machine was least loaded. That was even and safe, but it gave
nearly every shard its own set of machines. On forty machines in three zones, the 256 streams from leaders to followers
ran between 220 different pairs of machines, so hardly any two could have shared a packet.

## Options

1. **Cut the machines into separate groups of five.** This is the obvious plan, but it has no answer for the machines
   that are left over, or for zones of unequal size. It was not built.
2. **Let the old dealer make a few groups, and reuse them.** It needs a rule for how many, and it scatters them again
   when the machines are no multiple of five. It was not built either.
3. **Deal whole shards around a ring.** The machines stand in a ring in which the zones alternate. Each shard takes
   the five that protect it best, then the least loaded, then the first in the ring. Once every machine has the same
   load, the state is the same as at the start, so the same groups come round again. Fixed groups then need no code of
   their own, and the rule for safety is the old one.

The third was chosen. For 64 shards of five:

| machines by zone | pairs of machines that carry a stream, before and after | most partners of one machine | seats on a machine, in both |
|---|---|---|---|
| 2, 2, 1 | 10, 10 | 4, 4 | 64 |
| 4, 3, 3 | 43, 20 | 9, 4 | 32 |
| 4, 4, 4 | 43, 48 | 9, 8 | 26 or 27 |
| 7, 7, 6 | 139, 40 | 19, 4 | 16 |
| 14, 13, 13 | 220, 80 | 25, 4 | 8 |
| 14, 14, 13 | 218, 131 | 26, 8 | 7 or 8 |

Twelve machines gain nothing, and forty-one gain less than forty. With such numbers the groups must overlap if the load is to be even.

Old and new were compared on 2,632 shapes, with up to five zones of up to seven machines. In none did a shard get more seats in one zone or on one
machine, and in none did the busiest machine get more seats or more leaders. In 59 it got fewer seats.

## Leaders and their successors

The old dealer gave out every seat 0 first, which spread the leaders for free. Now the groups come first, and where they overlap, a
greedy choice can leave a machine with no shard to lead. So leaders are chosen by an optimal semi-matching, which takes one breadth-first search for each shard.

When a leader dies, seat 1 stands first. If all shards of a group had their seats in the same order, one machine would inherit all the leaderships
of its dead neighbour. So each shard that a machine leads has its followers rotated by one more place.

## What it costs

Fewer groups make it less likely that three failures at once take some shard's majority, and make more shards stop when they do. This is
the known trade of copysets. A dead machine's work also falls on four others, and not on the whole cluster: each then leads a quarter more shards.

A first test expected an even load from ten machines up, and was wrong. With zones of 3, 3, 3 and 2 machines, every shard has a seat in the
small zone, whose machines therefore hold more. The old dealer did the same, since safety comes before evenness.

## Choosing a machine's layout

Whether a machine runs one server or a process for each replica could have gone into the cluster file. It did not, because nobody else needs to know: every seat has its
own port in both layouts. It would also have been one more fact to merge. So the machine's folder decides, by whether it holds `server/` or `replicas/`.
A folder is never converted, since `tollgate replace` already moves data safely, and a wrong guess would start empty replicas beside good data.

`up --found` used to recognise a lost disk by its neighbours: an empty replica beside used ones was never founded. A shared server has no neighbours.
So an empty one is refused if its machine's folder shows that servers have run there.

## Faults on shared servers

A dev cluster's faults name a shard, but a process and a disk belong to a server. `wipe-follower` could have deleted just one replica's subfolder, which harms no other shard.
It deletes the server's whole folder, because that is what a lost disk does. The old guard was that the shard has a leader, which holds every commit. That no longer
suffices, since the wiped server leads other shards. Now each shard on it must have a majority that serves from other disks.

The random drill ran one series of faults for each shard, all at once. On shared servers one shard's healing would restart a process while another's fault was editing its files,
and three wipes could take a majority. So it now runs one series for each set of shards that share servers. With a process for each replica those sets are single shards, and a seed draws what it always did.
