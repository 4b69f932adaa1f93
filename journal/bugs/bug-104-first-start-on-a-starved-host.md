# Bug 104: the first start of 320 processes on two cores takes more than a minute

**How it showed.** The case of [bug 44](bug-44-election-storm.md) was run again on `68f6263`: an idle `tollgate dev --secure --shards 64` on two cores. After 60 s no shard had a leader, both on a busy machine and on a quiet one.
In a longer run, every shard had a leader after 81 s. There was no storm of elections in that time. `c0f8459` had every leader after 50 s, and the fix of bug 44 alone was calm after 20 s.

**Cause.** Since bugs [5](bug-05-founded-again.md) and [63](bug-63-founded-witnesses.md), each founding replica asked every replica of every other shard, four times a second until they answered.
A count confirms it: with 32 shards of five, all 12,400 pairs of replicas in different shards talked to each other. With 64 shards there are 50,400 such pairs, and each talked both ways.

**Fix.** The replicas of a shard share out the other shards, and tell each other which have answered. Each asks one replica of each shard in its share, which collects the answers of its own peers.
Two shards choose the same pair of replicas. A question is repeated only after a pause without news, and each repeat tries just one other path. A replica that is not waiting itself helps the peers that are.
The wait after a reboot ([bug 102](bug-102-long-election-timeout-eats-the-grace.md)) works the same way.

**Tests.** `a_first_start_takes_one_connection_for_each_pair_of_shards` counts 496 pairs, and `and_few_more_if_the_answers_are_slow` allows three times that. Both count 12,400 without the fix.
The case that showed the bug passes again.

**Cost.** The messages have changed (protocol 14). A question that is lost is repeated after 100 ms and 10 ms more for each shard, where it was 250 ms.
A replica that hears a majority but not every peer, or any that is in its grace with `strict = false`, still asks every other shard by itself, one seat at a time.

With TLS and 320 processes on four cores of a heavily loaded machine, every shard had a leader 11 s after a first start, and 22 s after a start without marks. Those lone questions may explain the difference, but they were not counted.

**A second reading** cut some replicas of each shard off from the other shards. One other path for each repeat was then far too slow, which is [bug 135](bug-135-slow-inquiry-round-cuts.md).
