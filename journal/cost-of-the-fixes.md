# What the fixes of the numbered bugs cost together

Each bug's own entry says what its fix cost. This one compares `22038bf` with `8b3e903`. Only fixes to rejoining came after that. Nothing was done to win any of it back.

## Speed

The two commits ran in turns, three times each, on one quiet machine with 32 cores. Each run was `tollgate dev --rtt 1ms` and 15 s of `tollgate bench`, without TLS. The cells give the range of the three runs.

| | `22038bf` | `8b3e903` |
|---|---|---|
| **16 shards on 5 servers, the `wallet` mix at 20,000 a second** | | |
| instant, p99 | 2.0 to 2.3 ms | 2.1 ms |
| fast, p99 | 5.4 to 5.6 ms | 5.5 to 5.6 ms |
| safe, p99 | 10.2 to 10.5 ms | 10.4 to 10.6 ms |
| reads, p99 | 5.4 to 5.6 ms | 5.5 ms |
| declines, median | 8.1 to 8.2 ms | **11.4 ms** |
| declines, p99 | 10.8 to 11.1 ms | **14.4 to 14.5 ms** |
| the machine's CPU, with the load generator | 89 to 96 s | 90 to 94 s |
| **One shard of 3, the `brief` mix, offered 600,000 a second** | | |
| completed a second | 359,000 to 384,000 | **333,000 to 368,000** |

Declines are 3 ms slower, which fits the read index of [bug 58](bug-58-roll-call-trusted-the-lease.md). One overloaded shard does 5% less by the medians, though the ranges overlap. Nothing was measured on real machines.

## Availability

| what happens | before | now | bug |
|---|---|---|---|
| A leader's process is killed | Its shard stalls for about 40 ms | About 270 ms | [59](bug-59-refusal-ended-the-lease.md) |
| Some shard is away | Overdrafts on the others are declined | They get `funds_pending` | [4](bug-04-rejected-without-every-word.md) |
| A bare majority needs a rebooted machine | It serves after the grace | It waits for `tollgate vouch` | [1](bug-01-silent-rollback.md) |
| A whole shard returns from a power cut | It serves at once | It takes the grace and up to three more syncs | [1](bug-01-silent-rollback.md), [60](bug-60-clone-made-no-claim.md) |
| A cluster starts for the first time, or is restored | A majority of each shard is enough | It needs every replica of every shard | [63](bug-63-founded-witnesses.md) |
| Most of a shard's folders are copies | It serves | It waits for `trust-disk` | [3](bug-03-old-copies.md) |

The slower failover is probably why a cascade on shared servers, where other leaders die too, now takes unrelated traffic's p99 to 627 ms. It was 157 ms in an earlier run on another day. We have not measured the two side by side.

## Formats

The protocol is now version 13 and the data folder format 10. Neither works with what `22038bf` speaks or wrote, and each is refused with an error that says so. A backup that `22038bf` made does restore, which is the way to upgrade.
A restore revokes the backup's tokens unless it is told to keep them.
