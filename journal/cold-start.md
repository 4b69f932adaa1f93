# A start replays little, and answers meanwhile

**The problem.** After a power cut of forty machines, 61 of 64 shards had no leader within 10 s, and the worst took 18. Of 320 replicas,
283 had no snapshot. They replayed their whole logs in turns of a second, and 11,756 greetings timed out. One machine shows the same:
eight shards of five with 625,000 funded wallets each, killed after 20 s of load and restarted on 20 cores, took 11 s.

**The wrong guess.** We blamed the opening of the wallets. In a profile of the restart, the table of wallets took under a tenth of the time.
About three quarters went to the archive's index. Every replayed transfer checks that its ID is new, and after a restart the index on disk already
holds that ID, so no filter can rule it out. That costs about 4 µs, several times what the transfer cost when it was first applied. A funding is only
some 25 bytes of log, so 32 MiB between snapshots could be over a million of them.

## What a start must replay

| option | verdict |
|---|---|
| Skip the check for events that the archive already has | It would make a replay perhaps four times quicker, and bound nothing. The books skip an op that fails the check, so a replay without it could build other books. Not built |
| A smaller `snapshot_bytes` | A shard that runs flat out already saves a snapshot every 2 s, and would never stop. Not built |
| Count the work since the last snapshot | Chosen |

An op is one unit of work, and so are eight opened wallets. A snapshot is due after `snapshot_bytes / 128` units, which is about a second of replay.
Two exceptions keep that cheap. The limit is never below a quarter of the number of wallets, since large books cost more to save. And work alone
makes no snapshot due within 10 s of the last, so the busiest shards go by bytes as before, and a start does not write while it replays.

Each replica lowers the work and the pause by up to a half, and the bytes by up to a quarter. The share follows the shard's number in steps of the
golden ratio, so any run of shards is spread evenly.

## Answering meanwhile

A poll applied 1 MiB of log, and now applies 16 KiB, or one entry. An entry could hold 2,048 ops, each of which could open 10,000 wallets. So a leader
now proposes a large round as several entries of at most 512 units, which still travel and are synced together. We did not slice within an entry,
because snapshots, loans and digests all rely on books that stand between two entries.

A fixed slice has a trap. A follower syncs between polls, and its leader does not wait for it to apply. With syncs of 10 ms it would apply 1.6 MB a second,
and could fall behind without limit. So a replica that lags by over 1 MiB applies twice what has arrived since its last poll. Such a poll is as long as its caller's input makes it.

A probe logged the CPU time of each poll. During the restart the longest took 4.1 ms. While the wallets were opened and funded, the longest took 5.4 ms.

## Our own stall

Greetings and dials were timed by the clock, so a replica that came out of a long turn closed connections whose answers were waiting in its own sockets.
Now only 25 ms of each turn count toward those timeouts. Some of it must count, or a replica that is always busy would never give up on a dial.

## Figures

The builds took turns on a 32-core machine that other work kept at a load of 40 to 80, which is why the old one took longer than 11 s.

| | before | after |
|---|---|---|
| until every shard commits again | 19.5, 22.8, 21.9 s | 3.0, 2.2, 2.4 s |
| longest turn, by the clock | 2,236, 2,051, 2,122 ms | 64, 48, 74 ms |
| greetings that timed out | 172, 260, 213 | 0, 0, 0 |
| most transfers a second, one shard of three | 370,000, 330,000, 249,000 | 263,000, 363,000, 340,000 |

The target's load is 6,250 transfers a second on those eight shards, and each run took 120 s. In turns, the new build was less punctual all three times.
But the machine's other work changed from minute to minute, so we also ran both builds at the same time, twice, and they were then level.

| | before | after |
|---|---|---|
| in turns: instant transfers on time | 89, 92, 93% | 82, 59, 60% |
| in turns: the replicas' CPU | 223, 161, 225 s | 219, 203, 193 s |
| side by side: instant transfers on time | 17.5, 76.0% | 17.6, 76.4% |
| side by side: the replicas' CPU | 138.5, 199.7 s | 138.2, 199.5 s |

So the change costs no CPU that we can measure. Its effect on punctuality is **not settled**: side by side, both builds feel each other's writes to the disk,
and no run was on a quiet machine. Snapshots of 9 MB should now come about two or three times as often at that load.

## On real machines

We cut the power of forty machines under the target's load. The last shard had a leader 3.3 s after the processes were started, where it had taken 18 s, and after 1.9 s with shared servers.
Both audits balanced. The bound is for each replica, though, so [a server with 64 of them](shared-server.md#a-replay-on-a-shared-thread) can still miss the 10 s. A replay has since [moved to the thread that loads the replica](many-books.md#the-start).
