# Bug 04: a funded spend was rejected for good

**How it showed.** A payment was `debited`, and its shard then lost its majority or its path to the payee's. The payee spent the money,
and was rejected as `insufficient_funds`. The key stayed rejected after the money arrived. It also happened just after the shard was back,
on a retry after a handover, under a new leader with one dead path, and when the one search for a route met a failover.

**Cause.** The roll call left out any shard that had been silent for a second, and all shards if `funds_wait_ms` was 0. A leader that had met no other never searched for a route, and any other searched once.

**Fix.** A rejection needs the word of every shard. Otherwise the answer is `funds_pending`, which names the shard, and the key stays unused.

- A shard that has long been silent is waited for only until one poll has ended, so overdrafts do not pile up.
- A hub now waits for shards that its caller cannot reach, and the caller tries the other leaders as hubs, one every 200 ms. A leader without a working link to the caller searches all its receipts for the polled wallets. So a dead path or a halted channel stops no declines.
- The search for a route is repeated while payments wait. The roll call has at least 250 ms.

**Tests.** The stories under `absent_funding::`, `a_new_leader_that_has_met_no_other_looks_for_a_route_before_it_rejects_anything`, `a_search_that_meets_a_failover_is_repeated_before_anything_is_rejected`,
and, with real processes, `a_payment_that_names_nothing_keeps_its_key_too_and_is_told_which_shard_is_away`. The old rule is the planted bug `absent-shard-rejects`.

**Cost.** While any shard is away, real overdrafts on all shards get a 429 in place of a decline. These figures are from four shards on one busy machine, over HTTP, in three outages of 300 overdrafts each.

| | before | after |
|---|---|---|
| The first overdraft after two shards have failed | rejected in 1.0 to 1.1 s | 429 in 1.0 to 1.1 s |
| Later ones, median | rejected in 3.5 to 3.7 ms | 429 in 3.5 to 3.6 ms |
| A batch of 1,999, each from another wallet | 22 to 28 ms | 20 to 30 ms |
| The first decline after the shards are healed | at once | within 10 ms |

A leader with overdrafts starts up to five extra polls and one search a second while a shard is away. That was not measured at 64 shards.
The protocol changed, in version 13: `FundsPending` carries a shard, and a call to a hub no longer lists absent shards.

**Second reading.** It tried halted channels, 64 shards, thousands of overdrawn wallets and a round trip of 30 ms, with whole replicas in memory (`roll/cluster_tests.rs`), and reran the first reproduction.
It found no way to a wrong rejection, but two in which declines stopped though a hub could reach every shard: bugs [75](bug-75-hub-timed-out-across-zones.md) and [76](bug-76-later-overdraft-ends-hub-call.md).

**A third reading** staged two silent shards that only different hubs reach, and found that declines stopped. That is [bug 112](bug-112-two-hubs.md).
The oracle had no rule for a funding that was only called tentative, and was never shown or had timed out. It now counts every such payment that later commits against each rejection. That caught a leader which forgets such offers in 5 of 600 seeds, where no other rule did, and found no fault in the real one.
