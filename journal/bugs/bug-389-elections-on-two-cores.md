# Bug 389: elections feed themselves on too few cores

**Found by** an independent tester of the core (a model).

**How it showed.** `taskset -c 0,1 tollgate dev --secure --shards 64` runs 320 processes. On two busy cores their elections had not ended after a minute, in four runs of four, and in three of three at `d3b4137`.

**Cause.** A storm of TLS handshakes. A leader that gets no answer from another shard tries that shard's next seat, and so does an inquiry. With a process for each replica, each try is a new connection.
On busy cores no handshake ended before the next try, so each leader came to dial all 315 processes. Its turns then outlasted the election timeout, and its successor began the same dials.
Handshakes that took over 5 s were thrown away and repeated. One run made 75,000 dials, of which 48,000 were for links and 20,000 for inquiries. It calmed only when nearly every two processes were connected.

**Fix.** A process that has been kept waiting for a core has at most eight dials to other shards under way (`server/src/net/dial_limit.rs`). It drops the messages that would need more, and they are repeated.
A dial counts for a second at most, so peers that hang cannot block the others. Dials within a shard are not limited, and nor are those of a shared server, which has few peers.

These are dev builds on a busy host. The least possible is 64 elections.

| on two cores | ready after | elections | handshakes thrown away |
|---|--:|--:|--:|
| before, two runs | 73 and 93 s | 261 and 321 | 7,663 and 11,220 |
| before, beside six busy loops | 76 s | 230 | 8,198 |
| after, three runs | 26 to 47 s | 64 to 69 | 0 to 140 |
| after, on the folders of a run that was killed | 42 s | 67 | 135 |
| after, beside six busy loops | 54 s | 64 | 0 |

Limits of two, four or eight dials at all times, or of one for each shard, each gave 64 elections too. They were not kept, since they would also slow a failover on a host that has CPU to spare.

**Cost.** An overloaded process finds other shards more slowly while many of them hang.

**What it does not do.** On one core, the same cluster was not ready after two minutes, and had held 204 elections. Four stricter variants held fewer, but none was ready after 150 s. The idle cluster alone takes about two thirds of a core.

**Test.** `an_overloaded_process_dials_few_other_shards_at_a_time_and_all_in_the_end`. The whole cluster is no test, because it depends on the machine's speed and would starve the tests beside it.
