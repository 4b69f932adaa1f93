# Bug 323: 320 processes on four cores took more than 10 s to return from a power cut

**How it showed.** The drills `blackout` and `hot-merchant` resolved escrow after 19 and 33 s at `f588271`, with a process for each replica of 64 shards on four cores. That was put down to the lack of CPU.

**Cause.** The CPU went into connections that nobody needed. A return from a power cut made about 60,000, where the replicas need some 5,000 and the gateways 3,200.

1. While any peer was late, each replica asked every other shard during its grace, at another seat each time. That connects every two processes.
2. A new leader said hello to the next seat of a shard whenever 40 ms had passed without an answer, and so to all 315 other replicas. Its turns then took up to 430 ms. It was replaced, and its successor did the same.

**Fix.** In a cluster of more than eight shards, a replica asks only its share during the grace, on the paths that the inquiry will use, and tells its peers what it has heard.
It still asks everybody where only the witnesses can expose an old disk: with `strict = false`, and after `vouch` or the override, which begin the grace again. Since [bug 329](bug-329-vouched-disk-asked-only-its-share.md), so it does with a mark.
A leader that seeks more than 16 others waits up to 1.5 s between its hellos. A shard that begins to serve says hello by itself, so little is lost.

These are seconds until every shard had completed a safe payment. Ten `up` ran 320 processes without TLS under a light load, on four cores of a busy machine, with the default timeouts and their data in memory. The builds took turns.

| | a power cut | its connections | `lost`, with one machine dead |
|---|---|---|---|
| before | 14.1, 30.5, 15.7 | 59,000 to 78,000 | 6.8, 13.9, 7.1 |
| the first change alone, in one earlier run | 16.7 | 44,000 | 12.0 |
| **both** | 9.0, 8.8, 7.7 | 16,000 to 17,000 | 7.2, 5.3, 4.4 |
| both, and starved processes wait longer before an election | 13.1, 10.0, 9.7 | 18,000 to 23,000 | 10.4, 6.5, 5.6 |

**What failed.** The last row is [a patch](../patches/starved-followers-wait.patch) after Lifeguard: a process that has been kept waiting gives its leader up to a second more. But the scheduler starves the busy leader, and its idle followers run on time.
Greeting half as often during a long wait was tried too, in one pair of runs that the machine's noise made useless.

**What remains.** `lost` misses its 5 s on four cores in two runs of three. Idle, these processes take nearly two of the cores, and the recovery takes 18 to 30 CPU seconds.
In that noisy pair, the hypervisor took about a quarter of the CPU, and a power cut took 20 and 37 s. So four cores are at the edge for this layout with the default timeouts, which is why `tollgate dev` lengthens them there.

**Tests.** `a_return_from_a_power_cut_takes_no_more_although_some_replicas_are_late` counts the connections, and `but_a_disk_is_trusted_on_an_operators_word_only_after_every_replica_has_been_asked` guards the exception.
`a_leader_that_no_other_answers_at_once_does_not_try_all_their_seats` covers the hellos.
