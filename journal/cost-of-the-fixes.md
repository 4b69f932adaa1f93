# What the fixes of the numbered bugs cost together

Each bug's own entry says what its fix cost. This one compares `22038bf` with `06a5e93`. The fixes after that are to rejoining, catching up, batches and commands. Nothing was done to win any of it back.

## Speed

The two commits ran in turns, three times each, on one quiet machine with 32 cores. Each run was `tollgate dev --rtt 1ms` and 15 s of `tollgate bench`, without TLS. The cells give the range of the three runs.

| | `22038bf` | `06a5e93` |
|---|---|---|
| **16 shards on 5 servers, the `wallet` mix at 20,000 a second** | | |
| instant, p99 | 2.1 to 2.2 ms | 2.1 to 2.2 ms |
| fast, p99 | 5.6 to 5.7 ms | 5.8 to 5.9 ms |
| safe, p99 | 10.5 to 10.7 ms | **11.0 to 11.3 ms** |
| reads, p99 | 5.5 to 5.6 ms | 5.7 to 5.8 ms |
| declines, median | 8.2 to 8.3 ms | **11.8 to 12.0 ms** |
| declines, p99 | 11.1 ms | **15.0 to 15.2 ms** |
| the machine's CPU, with the load generator | 97 to 105 s | 103 to 108 s |
| **One shard of 3, the `brief` mix, offered 600,000 a second** | | |
| completed a second | 304,000 to 347,000 | **269,000 to 300,000** |

Declines are 3.6 ms slower, which fits the read index of [bug 58](bug-58-roll-call-trusted-the-lease.md). The p99 of fast and safe payments is 3 to 4% higher, and one overloaded shard does 11% less by the medians. We have not traced those two to any one fix.
An earlier comparison with `8b3e903`, which had most fixes up to bug 104, found the same p99s as `22038bf` and 5% less for the overloaded shard. Nothing was measured on real machines.

## Availability

| what happens | before | now | bug |
|---|---|---|---|
| A leader's process is killed | Its shard stalls for about 40 ms | About 270 ms | [59](bug-59-refusal-ended-the-lease.md) |
| Some shard is away | Overdrafts on the others are declined | They get `funds_pending` | [4](bug-04-rejected-without-every-word.md) |
| A bare majority needs a rebooted machine | It serves after the grace | It waits for `tollgate vouch` | [1](bug-01-silent-rollback.md) |
| A whole shard returns from a power cut | It serves at once | It takes up to three more syncs | [1](bug-01-silent-rollback.md), [60](bug-60-clone-made-no-claim.md) |
| A whole cluster returns from a power cut | It serves at once | Each hears from every other, and mostly has to ask twice. By calculation the second time takes 0.74 s at 64 shards | [102](bug-102-long-election-timeout-eats-the-grace.md), [182](bug-182-returning-disk-brings-a-credit-back.md) |
| A cluster starts for the first time, or is restored | A majority of each shard is enough | It needs every replica of every shard | [63](bug-63-founded-witnesses.md) |
| Most of a shard's folders are copies | It serves | It waits for `trust-disk` | [3](bug-03-old-copies.md) |
| Most of a shard's machines have rebooted, and another shard is away or has mostly doubted disks | It serves | It waits for that shard, or for `tollgate vouch` | [102](bug-102-long-election-timeout-eats-the-grace.md), [181](bug-181-witness-without-its-disks.md) |
| After a power cut of the whole cluster, two replicas of a shard cannot reach each other | It serves | Every shard waits for the path, or for `tollgate vouch` | [165](bug-165-witness-had-not-met-its-leader.md), [182](bug-182-returning-disk-brings-a-credit-back.md), [182](bug-182-returning-disk-brings-a-credit-back.md), [184](bug-184-one-broken-path-held-up-all-shards.md) |
| A seat is moved while another shard is away | It moves | Each shard keeps a majority of the seats that the absent one knows, or one if the others are down | [43](bug-43-shards-lose-each-other.md) |
| More than 1,024 connections to a gateway have shown no token | All are read | Some wait, or are closed | [122](bug-122-gateway-memory-without-a-token.md), [163](bug-163-header-table-keeps-buffers.md) |

The slower failover is probably why a cascade on shared servers, where other leaders die too, now takes unrelated traffic's p99 to 627 ms. It was 157 ms in an earlier run on another day. We have not measured the two side by side.

## Formats

The protocol is now version 14 and the data folder format 11. Neither works with what `22038bf` or `3f15d7c` speaks or wrote, and each is refused with an error that says so. A backup that either made does restore, which is the way to upgrade.
A restore revokes the backup's tokens unless it is told to keep them.
