# Bug 560: fixed times failed at size

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| With 3.5 million holds, every audit and backup timed out | Adding up the holds took longer than the client's deadline, and a leader kept the cut's books for only 10 s | A client waits for the sums while the leader answers and has made the cut. A backup asks for the books from the start. A cut that a client waits for is not displaced by later ones |
| With 900,000 large holds, a snapshot made the cluster `degraded`, and the status blamed the disk | The snapshot rested so as to write 5 MiB a second, and the alarm came after 30 s | The alarm comes after 30 s and 4 µs for each wallet's worth of books. Rests end after half of that |
| Under a retention, `export --until` without `--since` failed, as in bug 374 | A horizon waits for all its readers together by a quarter of the retention. Once earlier exports had used that up, any shard's step made the export begin again with shard 0 | Each shard lists its wallets once, then finds its oldest event, and reads its events once into a temporary file |

**What was rejected.** A retry could join the cut that is being summed. But a checkpoint must hold all that was committed before its call, and a gateway cannot tell a retry from a new call.

**Other fixed times.** The Python and TypeScript clients gave up an audit after 15 s of silence and cut another checkpoint, and now wait until the caller's deadline. `reshard` gave the new shards 300 s in all, and now gives that for each further one. The other limits in the servers and commands bound silence, or lead only to a slower way, as the 45 s for a doubling's snapshot and the 2 s for closing a folder do. `trust-disk` and `upgrade` stop waiting after 60 s and 30 s, and can be run again.

**Tests.** `client/tests/slow_sums.rs`, a test of a slow audit for each of those clients, `a_clients_cut_is_summed_however_many_others_follow_it`, `a_snapshot_stops_resting_long_before_it_would_count_as_slow` and `the_horizon_may_move_during_every_listing`.

**Cost.** A hung snapshot of 40 million wallets is reported after 190 s. An export without `--since` needs room for one shard's events beside its files. An audit of a shard that dies in its middle fails a second later.
