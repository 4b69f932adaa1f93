# One map of shards

Resharding is to double all shards at once, and to add families of wallets that stay together. Before that, everything that places a wallet must ask one thing that can change.

The remainder was already taken in one function, `WalletId::shard(shards)`. The trouble was its argument. Each caller took a count from whatever was at hand: the books' channels, the leader's peers, the client's connections, a list of cuts, a tally's scores.
Any `u16` would do, so the compiler could not find those places, and a count cannot carry families or a version. The load generator and the gateway's feed also went the other way, from a shard to a wallet, by arithmetic of their own.

| option | verdict |
|---|---|
| A table from family to shard, behind an `Arc` | Not built. Doubling keeps `wallet % shards` true, so a table would only add a load to each of a transfer's dozen look-ups |
| Store and send the map now | Not built. It would change the formats for a version that is always 0 |
| A `Copy` value that each owner derives from the count that it already stores | Chosen. `WalletId::shard` is gone, so a bare count places nothing |

The map's version is 0, and counts only in its equality, by which a fetched snapshot and a backup's base are now checked.

## What resharding must change

`ShardMap::first` names every place that assumes the founding map. Outside tests and examples these are the four owners (`Books`, `Cluster`, `Backup` and a history's `Header`), `Backing::of`, the load generator's `Grid` and `Tally`, and the simulator's `World`.
A leader's `Peers` and a `Client` each keep a copy, so both must be made anew. The simulator's workload, the dashboard's demonstration and the Python checks still pick wallets by arithmetic.

## It changed nothing

Seeds 0 to 299 gave 11,997,072 events and the digest `efa328435a595fba`, at `f6c168bc` and with only this change on top. The golden transcripts passed unchanged.

These are instructions for one transfer and one read in [the pump](patches/leader-pump.patch), by cachegrind: the difference between 60,000 and 20,000 transfers, one run each. Hash seeds differ between runs.

| | within a shard | 30% across shards |
|---|---|---|
| before, `5bf8e2d1` | 11,737 | 16,248 |
| with the map, `9a4df0f7` | 11,727 | 16,270 |
