# Bug 367: one token could take a server's memory, or all streams

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A `transfer` token opened 35 million wallets on a server with a budget of 1 GiB, which then took 2.3 GiB. A token tied to 100 wallets opened 2,048 streams, and even the root token got none.

**Cause.** Opening wallets looked only at `wallets_max`, which is for one shard, and a server has up to 64. The gateway had one semaphore for all tokens, for streams and likewise for long lookups, large requests, large answers and HTTP/2's places.

**Fix.** A server adds up its replicas' books after each turn. Once they fill their pool, its leaders refuse new wallets, and from version 18 its followers tell their leaders to. Holds may always have an eighth of the pool, since wallets never go away. Nothing is checked at a start or when an entry is applied.

The gateway's five limits are now one type, in which a token may hold four times what it leaves free. Each is a quarter larger, so a token that is alone gets what it did before.

**Rejected.** An equal part of the budget for each shard needs no message, but would stop a shard at 690,000 wallets on an empty server with 64. Giving a token half of each limit would have broken programs that use the documented 2,048 streams.

**Cost.** A gateway can hold a quarter more. The smallest server of a shard limits its wallets.

**Still possible.** A token that is not tied can use up the room for wallets or holds, or fill a shard with payments. A checkpoint's copy of the wallets and the replay at a start are outside the budget.

**Holds.** An independent tester of this fix (a model) took a server of 1 GiB to 1,790 MiB, with holds that had the longest keys and references. A hold counted as four wallets, and now counts as eleven. So the default budget has room for about 4 million holds.

**Tests.** `a_shard_stops_growing_once_any_of_its_servers_is_full` in `crates/host/tests/servers.rs`, `a_token_that_has_all_its_streams_leaves_some_for_others` in `crates/cli/tests/cluster/http/access.rs`, and the test in `crates/gateway/src/budget.rs`.
