# Bug 44: an overloaded host never calmed down

**How it showed.** An idle cluster of 64 shards of five, with TLS and a process for each replica, ran on two cores. Its cores stayed
busy, and elections went on for as long as we watched.

**Cause.** We had suspected handshakes that are redialled without a pause, but dialling ended within seconds while the load went on. There were three loops:

- The first handshakes made the host so slow that links between leaders timed out. Leaders then flooded requests for routes. A flood is up to
  81 packets between ten processes and up to 25 handshakes, so more links timed out.
- The floods left 93,000 connections, and the kernel probed both ends of each every 2 s.
- Over 256 honest processes greeted one at once, displaced each other, and dialled again.

**Fix.** A process of one replica that has been kept waiting for 50 ms sends no flood for eight times as long, and at most a second.
A connection between processes that share no shard is probed only after five idle minutes. There is room for a greeting from every peer,
up to 1,024 in all. The rarer probes alone did not end the storm. With all three, the same cluster was down to 0.3 cores within 20 s, with
30,000 connections, and a pause of all its leaders caused no lasting load. On a single core it was calm after 40 s.

**Test.** `a_starved_process_passes_on_no_flood_until_it_has_recovered`, `only_processes_that_share_a_shard_probe_their_idle_connection_often`
and `all_the_processes_of_a_large_cluster_can_greet_one_at_once`.

**Cost.** While a process is starved, a route that must pass through it is not found. A dead connection to a process of another shard is noticed
when it is next used, and not before. Shared servers are not affected.

**Second reading.** The reproduction passes, and each test fails without its fix. The larger room for greetings had no descriptors: [bug 78](bug-78-descriptors-for-greetings.md).
[The drills](../limits-and-honest-traffic.md) ran at 64 shards with TLS.

**Since then** the first start of this case has become so slow that it fails again, though with no storm. That is [bug 104](bug-104-first-start-on-a-starved-host.md).
