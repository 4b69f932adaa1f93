# The figures of the builds from `22038bf` to `68d5c1f`

This was the page on performance at `68d5c1f`. [Performance](../docs/performance.md) has the current figures.

The measure is the **on-time share**: of all transfers offered, timed from when each was due, those acknowledged at the tier asked for within 5, 10 or 20 ms.
Reads have 10 ms, and declines 20. A rate is **held** if 99% are on time in each. The `brief` mix has funded payments alone, and the `wallet` mix adds a read for
every transfer, declines, payrolls and random keys. [bench.md](../docs/bench.md) has the details, and [the journal](earlier-figures.md) has the figures of earlier builds.

**Unless its section names a later one, every figure on this page is of commit `22038bf` or an earlier one.** The bugs that were fixed since [have cost some speed](cost-of-the-fixes.md).

| aim, at 50,000 transfers a second unless it says otherwise | result | |
|---|---|---|
| 320 processes on forty machines hold the `brief` mix | 96% on time in the worst tier, where the echo had 95% to 96% | **not shown** |
| Ten machines hold the `brief` mix | 99.3% to 99.6% on quiet hosts, with an earlier build. 91% to 95% on busy hosts, with this one | held on quiet hosts only |
| Five machines hold it | 94% on quiet hosts | **missed** |
| Ten machines take a third of the CPU that `a3ffacb` needed on forty | 391 to 434 µs for a transfer, against 1,299 to 1,342 on other hosts | on the line |
| Ten machines hold the `wallet` mix | 59% to 74% in the worst tier on busy hosts, and half of the declines. An earlier build had 96% in every class on quiet ones | **missed** |
| Three regions 30 ms apart hold the `wallet` mix | [62% to 66% in the worst class](#five-servers-on-five-machines) on five crowded machines, and 50% to 56% with loss | **missed** |
| A lost region stalls no shard for more than a second | [741 ms at most](#five-servers-on-five-machines) | met |
| Five machines hold 100,000 a second of the `national` mix | [They carry it, late](#five-servers-on-five-machines), on a network that was late when idle | **not shown** |
| Forty machines hold the `wallet` mix, in both layouts, and through a burst, a large payroll and all traffic across shards | Only crowded hosts were to be had. Salaries were far later than those explain | **not shown**; salaries **missed** |
| Forty machines hold 1,000,000 a second of `brief`, and 250,000 of `wallet` | They carry the first, with 10% to 53% on time. The second saturated the load machines' network | **not shown** |
| HTTP adds 2 ms at most | [0.4 to 1.0 ms at p99](#the-gateway), at one gateway's share of that rate | met on one machine |
| Growing from ten machines to twenty keeps 99% on time | 98.2% over the first half of the moves, and 99.3% over the second | **missed** narrowly |
| Twenty machines then hold 1.6 times the rate | Neither size held more than 50,000. Twenty were as punctual at 120,000 as ten at 60,000 | **not shown** |
| A failure stalls no shard for more than 500 ms, and the aim is 250 | 449 ms at most with shared servers. With 320 processes, a lost zone took 590 ms | met for shared servers; 250 **missed** |
| Shards serve within 10 s of a power cut, and a restarted machine within 10 s | [7.4 s](#five-servers-on-five-machines) with 62 million wallets on each server; a restarted machine of ten led again after 5.3 s | met |
| A cascade of full size unwinds within a second, with other traffic on time | 257 and 488 ms. Other traffic was late | unwinding met; the rest **missed** |
| Memory and p99 stay flat for an hour | On five machines at 15,000 a second, both did. That rate was not held | met at a lower rate |
| One shard with 100 million random keys keeps half its rate, in 256 MiB | [54% to 72%](random-keys.md), in 228 MiB. With 64 MiB for its archive, 20% to 27% | met |
| 256 idle shards take under 10% of five machines; 200 bytes of disk a transfer; 4 GiB for 64 shards | 9.0% and 74 to 122 bytes, on an earlier build; 3.4 GiB | met |
| One shard sustains 900,000 safe transfers a second, or 600,000 instant ones | [It completes about 630,000, or 500,000](#one-shard) | **missed** |
| One payer makes 300,000 transfers a second | [none refused, and a p99 of 3 to 6 ms](#one-shard) | met |
| Twice TigerBeetle's throughput, and a fifth of its p99 | [0.8 to 1.4 times its throughput, and a worse p99](../docs/comparisons.md#results) | **missed** |

## Five servers on one machine

These are 64 shards of 5 on five servers with three event loops each, on one virtual machine of 32 cores and one disk. It ran nothing else, but its host had other tenants.
The runs had TLS, an imitated round trip of 2 ms, 4 million wallets, and the merchant at 8,000 a second. Each commit had its own `bench` and its own defaults.
[`compare/climb.py`](../docs/bench.md) makes such runs.

**50,000 and 100,000 a second are held in a few runs, and missed by up to four points in most. 200,000 is missed by far.** Each row has three runs of 8 s.
Those of `68d5c1f` had another host than the others, and its 100,000 followed its 50,000 on the same cluster.
A cell has the lowest and highest percentage on time. The servers' CPU time and the TCP segments are for one transfer.

| mix | commit | runs held | instant | fast | safe | reads | declines | dependent | CPU, µs | segments |
|---|---|---|---|---|---|---|---|---|---|---|
| `wallet`, 50,000/s | `d3b4137` | 0 | 55-84 | 1-26 | 17-24 | 9-42 | 0-1 | 75-97 | 171-184 | 1.7-2.2 |
| | `68d5c1f` | **0** | 97.7-99.1 | 97.5-98.8 | 97.8-99.9 | 97.6-99.1 | 97.6-99.7 | 96.7-99.9 | 273-283 | 5.2-5.3 |
| `wallet`, 100,000/s | `68d5c1f` | **1** | 98.3-100 | 98.2-100 | 97.9-100 | 99.0-100 | 95.6-100 | 99.1-100 | 162-166 | 3.6-3.8 |
| `wallet`, 200,000/s | `af15268` | **0** | 92-96 | 61-70 | 27-31 | 93-96 | 93-96 | 96-98.9 | 87-90 | 2.0-2.1 |
| `national`, 50,000/s | `d3b4137` | 0 | 0-1 | 0 | 0 | 0 | 0 | 0 | 187-200 | 3.4-3.9 |
| | `68d5c1f` | **1** | 98.5-100 | 98.3-100 | 97.6-100 | 98.7-100 | 96.1-100 | 97.7-100 | 316-322 | 8.2-8.6 |
| `national`, 100,000/s | `af15268` | **0** | 93-98.7 | 62-92 | 19-70 | 94-98.9 | 95-99.3 | 88-99.5 | 173-176 | 4.4-4.9 |
| `market`, 50,000/s | `68d5c1f` | **1** | 98.3-99.7 | 98.1-99.6 | 98.3-99.2 | 98.2-99.7 | 98.1-99.9 | 98.6-99.8 | 300-304 | 5.3 |

So punctuality has cost more than twice the packets, and 60% more CPU. Most misses of `68d5c1f` strike all classes alike, and their cause is not known.
`af15268` held the `wallet` mix at 50,000 a second in two runs of three, so **this may be a regression**. [The journal](waiting-for-a-core.md#the-roofline) has the profile, and names the suspect.

### Uneven traffic, and more shards or wallets

Unless a row says otherwise, these are of `0348515`, and ran three times for 5 to 7 s. All but the replay are the `wallet` mix at 50,000 a second. No earlier commit ran beside them.

| | runs held | instant | fast | safe | reads | declines | dependent |
|---|---|---|---|---|---|---|---|
| 40 million wallets, in one run of 120 s | 1 of 1 | 99.7 | 99.2 | 99.2 | 99.8 | 99.9 | 99.9 |
| one payer at 10,000/s | 2 | 99.2-100 | 98.9-99.8 | 99.5-99.9 | 99.5-100 | 99.7-100 | 99.8-100 |
| the merchant at 25,000/s, at `68d5c1f` for 8 s | 3 | 99.4-99.8 | 99.2-99.8 | 99.6-99.9 | 99.4-99.8 | 99.5-99.8 | 99.7-100 |
| a threefold burst of 5 s | **0** | 95-99.4 | 54-97.5 | 44-91 | 96-99.5 | 92-99.4 | 97-99.8 |
| 256 shards, shortly before `68d5c1f`, for 8 s | **0** | 97.0-99.3 | 95-96 | 82-92 | 96.8-99.3 | 95-98.2 | 96-99.0 |
| the replay of `compare/bursts.py`, at 25,000/s | **0** | 98.8-99.8 | 97.1-99.8 | 98.8-99.8 | 99.6-99.8 | 99.8-100 | 98.2-100 |

The burst's lowest figures are from a run in which the host took 26 s of CPU time. Its other two runs had 86% and 91% of safe payments on time.

**A process for each replica** saturates this machine at 25,000 a second, with a million wallets. In three runs of 4 s, a fast payment's median was 56 to 61 ms at `af15268`, and 63 to 71 at `d3b4137`.
But the 320 processes took 889 to 923 µs and 12.2 to 12.6 segments for a transfer, against 825 to 856 µs and 11.6 to 12.2. **The aim of no more packets is missed.**

### Overload

Each figure is from three runs of 2 s, after 1 s of warm-up, with a million wallets and the merchant at 8,000 a second. The two builds took turns.

| mix | offered | commit | completed a second | refused | a refusal's median wait | the worst tier's p99 |
|---|---|---|---|---|---|---|
| `brief` | 1,000,000/s | `47f5c87` | 996,000 to 1,007,000 | none | | 104 to 145 ms |
| | | `41a7352` | 949,000 to 982,000 | 0.7% to 2.3% | 15 to 23 ms | 322 to 455 ms |
| `wallet` | 1,800,000/s | `47f5c87` | 873,000 to 958,000 | 43% to 48% | 22 to 23 ms | 516 to 553 ms |
| | | `41a7352` | 339,000 to 404,000 | 85% to 87% | 131 to 285 ms | 1.9 to 3.7 s |

```sh
tollgate bench --mix brief --wallets 1000000 --merchant-rate 8000 --rate 1000000 --warmup 1s --duration 2s
```

In runs this short, the `brief` mix meets its aim of no refusal and a p99 under 250 ms. Part of the gain is that `bench` leaves the servers more of the cores.

At three times the best rate, the aims are to keep 80% of it, and to be on time within a second of the end. The first has not been measured at these rates, and **the second is missed**.
One burst of 3 s at 1,800,000 a second of the `wallet` mix completed 669,000 a second, and one at 2,500,000 of the `brief` mix completed 1,564,000. Neither was on time again within 1.5 s.
[The journal](overload.md#the-figures) has these runs, and a later change that has not been measured.

None of these runs found a wrong answer. One earlier overloaded run did, and [its cause is not certain](bugs/bug-328-overtaken-during-a-roll-call.md).

### A server fails

`compare/failures.py` struck one of the five servers three times in each way, at 50,000 a second of the `wallet` mix and with a million wallets. `d3b4137` stalled for 390 to 470 ms in earlier runs.

| fault | longest stall, ms | the other shards' worst tier, % on time | seconds under 99% |
|---|---|---|---|
| killed, at `c327f6f` | 283-298 | **95.4-99.4** | |
| paused | 333-338 | 99.3-99.9 | 1-2 |
| either, with `election_timeout_ms` at 150 | 159-184 | 94.0-99.7 | 1-2 |
| syncs are 50 ms slower | 82-90 | 99.4-99.8 | 1-2 |
| stopped for 10 ms of every 20 | 32-50 | 95.0-99.4 | **4-7** |

At `c327f6f`, a starved server's median leader leaves after 1.2 to 1.4 s, and 4 to 6 seconds still fall under 99%. A first start of 256 shards takes 2.4 to 2.5 s.
A cascade of full size unwound in 86 to 226 ms in four runs, without TLS and with no server killed. Other funded payments were 99.4% to 99.8% on time, over all tiers together. [The journal](failover.md#at-the-peak) has each run.

### Very many wallets

`compare/size.py` ran each cluster three times, with the `national` mix, without TLS, and with four cores for each server. Every wallet was funded, by writing the books directly, and no setting was changed but `--memory`.
[The journal](increments.md#figures) has the method and each run.

| | 62 million, on 8 shards of five | 500 million, on 64 shards of one |
|---|---|---|
| the machine | idle | crowded by other work |
| a server's memory | 3.3 GiB | 25.6 GiB |
| a restart from a warm cache | 1.0-1.2 s | 9-14 s |
| a power cut | 5.9-6.5 s, on imitated disks of 125 MiB a second | 13-17 s, on a fast disk |
| the worst tier on time | 99.9% or more, at 12,500 a second | **76-95%**, at 20,000 a second |
| the p99 of the median second, and of the worst | 4 ms, and 5-6 ms | 16-25 ms, and 35-70 ms |

## Five servers on five machines

These figures are of `47f5c879`, on five virtual servers and three load machines of 8 cores each. The runs had 64 shards of 5, TLS and 4 million wallets, and lasted 8 to 10 s.
None found a wrong answer. A cell has the lowest and highest percentage on time, and [the journal](real-machines.md) has each run.

| | runs | instant | fast | safe | reads | declines | echo |
|---|---|---|---|---|---|---|---|
| `wallet`, 50,000/s, three regions 30 ms apart | 3 | 77-85 | 67-81 | 62-66 | 72-83 | 96-98.8 | 82-89 |
| the same, with 0.1% of packets lost each way | 3 | 81-82 | 70-72 | 50-56 | 77-78 | 86-89 | 83-84 |
| `wallet`, 50,000/s, about 2 ms apart | 1 | 39 | 23 | 19 | 25 | 21 | 48 |
| the same, with one event loop in place of four | 1 | 56 | 42 | 24 | 59 | 69 | 82 |
| `national`, 100,000/s, about 2 ms apart | 1 | 1 | 0 | 0 | 0 | 0 | 3 |

**Every rate was carried, and none was held.** The hosts were crowded. At 2 ms the idle echo was only 88% on time, so the last three rows do not count for punctuality. At 30 ms it was 100%.
The machines' network is a tunnel in user space, which a server's 45,000 to 164,000 packets a second make late. If packets are dear on your network too, try [fewer loops](../docs/settings.md#a-servers-event-loops).
Between regions, loss also shrinks TCP's window until writes wait for it.

Cutting off each region's servers in turn, at 50,000 a second and with that loss, stalled a shard for at most 536, 635 and 741 ms.
After every server lost power under load, with 62 million wallets on 8 shards and disks of 125 MiB a second, all shards committed within 7.4 s of the servers' start. That is one run, and every balance was right.

## One shard

Five replicas and the load generator shared an otherwise idle machine with 32 cores and one disk. They had TLS, real syncs, a million wallets and the `brief` mix.
The two builds took turns three times, and each run scored only 3 s.

| | `41a7352` | `68d5c1f` |
|---|---|---|
| thousands of safe transfers completed a second, of 650 offered | 478, 451, 412 | 612, 644, 636 |
| thousands refused in those runs | 446, 541, 660 | 14, 0, 30 |
| thousands of instant ones completed a second, of 600 offered | | 501, 508, 450 |
| p99 of one payer at 300,000 instant transfers a second, with none refused, ms | | 3, 3, 6 |
| the median wait of a safe transfer at 1,000/s, ms | 1.01, 0.94, 1.00 | 1.05, 1.10, 1.11 |

With random keys, in one run, an overloaded shard completed about 600,000 a second up to 60 million transfers, and about 500,000 from there to 100 million.
It was then offered 459,000/s for 5 s, refused none, and had a p99 of 189 ms. [The leader's thread is the limit](busy-leader.md).

```sh
tollgate dev --shards 1 --replicas 5 --secure
tollgate bench --wallets 1000000 --mix brief --onward 0 --merchant 0.16 --tiers 0,0,1 --rate 650000 --warmup 2 --duration 3
```

## The machines

Every run had 40 million wallets on 64 shards of 5, syncs, TLS, and fresh, skewed data. Each ended by checking every balance that it had touched, and none found a violation.
The machines were virtual, with four cores, a round trip of 2.0 to 2.6 ms, and 0.1% of packets lost each way. [The runs are listed](figures/runs.csv).

**Their hosts are shared, and differ more than our builds do.** A plain UDP echo ran beside every load, and its share within 5 ms is shown. We call the hosts:

| | the echo, with no load | CPU that the hosts took away: mean, worst machine | do the runs count? |
|---|---|---|---|
| quiet | 99.6% | up to 2%, 15% | yes |
| busy | 99.4% to 99.5% | 1% to 6%, 32% | yes |
| crowded | 98.6% | 4% to 8%, 43% | not for punctuality |

We picked the steadiest machines for the runs on five and ten. Below, a cell has the share on time, and then p50 and p99 in ms. CPU is that of the whole machines for one transfer in µs, and then that of our processes.

## The `brief` mix

These runs lasted 60 s.

| | instant | fast | safe | echo | CPU |
|---|---|---|---|---|---|
| 320 processes on forty crowded machines, `81ac2b6` | 95.9%, 1.9, 7.3 | 97.3%, 5.1, 12.0 | 99.5%, 6.0, 18.0 | 95.6% | 1,261, 426 |
| | 95.5%, 2.1, 7.3 | 97.5%, 5.2, 11.8 | 99.6%, 6.1, 17.3 | 94.6% | 1,259, 424 |
| | 96.1%, 1.9, 7.1 | 98.1%, 4.9, 11.2 | 99.6%, 5.8, 17.4 | 96.1% | 1,252, 423 |
| ten quiet machines, `6415790` | 99.5%, 2.3, 4.4 | 99.7%, 5.6, 8.8 | 99.9%, 6.1, 14.7 | 99.5% | 396, 120 |
| | 99.6%, 2.3, 4.3 | 99.8%, 5.5, 8.5 | 99.9%, 6.0, 14.3 | 99.6% | 394, 121 |
| | 99.3%, 2.4, 4.7 | 99.6%, 5.6, 9.0 | 99.8%, 6.1, 14.8 | 99.3% | 391, 116 |
| ten busy machines, `f36725c` | 92.5%, 3.0, 7.6 | 90.9%, 7.2, 13.6 | 98.5%, 8.3, 21.0 | 96.3% | 434, 142 |
| | 94.9%, 2.8, 7.1 | 95.0%, 6.8, 12.5 | 99.4%, 7.7, 19.1 | 97.1% | 429, 138 |
| | 93.2%, 2.9, 7.4 | 93.7%, 6.9, 13.2 | 99.0%, 7.8, 20.1 | 96.2% | 420, 135 |

Ten other busy machines, with slower disks, had 58% to 85% in the worst tier. Five quiet machines had 96.4%, 93.6% and 99.1% in a run of 8 s, and five busy ones had 65%, 54% and 89%.

**Why it misses.** The machines' network is a tunnel in user space. At 14,000 packets a second it takes one and a half of the four cores, where Tollgate takes 0.6. Our main thread waits for a core for a fifth
of the time, and the echo itself gets later under our load. The replicas' own work [is not the limit](workers.md#the-blame-was-wrong) below about 150,000 a second.

## The `wallet` mix

| | instant | fast | safe | reads | declines | echo |
|---|---|---|---|---|---|---|
| ten busy machines, `f36725c`, 60 s | 79.0%, 3.6, 10.2 | 69.4%, 8.8, 17.3 | 76.1%, 17.5, 28.2 | 77.0% | 52.2% | 89.8% |
| | 83.8%, 3.5, 9.0 | 74.5%, 8.7, 15.6 | 81.9%, 17.0, 26.6 | 81.5% | 51.9% | 93.6% |
| | 82.8%, 3.6, 9.2 | 70.4%, 9.0, 16.1 | 58.8%, 19.1, 30.6 | 79.1% | 47.6% | 94.1% |
| ten quiet machines, `6415790`, 8 s | 97.3%, 3.1, 6.0 | 97.3%, 7.1, 11.1 | 96.7%, 15.2, 23.6 | 98.1% | 96.4% | 99.1% |
| ten, 30 ms between three zones, 10 s | 97.9%, 30.6, 36.4 | 94.6%, 64.3, 74.2 | 93.5%, 108, 157 | 97.2% | 79.0% | 99.5% |
| | 98.2%, 30.7, 36.1 | 94.9%, 64.3, 74.2 | 94.1%, 108, 159 | 97.3% | 81.4% | 99.3% |
| 320 processes on forty crowded machines, 30 s | 91.7%, 2.5, 9.2 | 92.6%, 6.0, 16.3 | 29.9%, 28.0, 45.3 | 93.5% | 22.3% | 92.9% |
| forty crowded shared servers, 15 s | 91.2%, 2.4, 11.3 | 91.8%, 6.3, 17.4 | 31.3%, 25.0, 44.3 | 93.3% | 60.9% | 92.3% |
| the same, with a threefold burst | 54.4% | 48.7% | 23.3% | 53.8% | 16.7% | 75.4% |
| with 20,000 salaries a second | 86.2% | 84.1% | 5.6% | 86.6% | 42.1% | 88.2% |
| with all traffic across shards | 74.9% | 71.0% | 21.2% | 77.7% | 11.3% | 82.7% |
| through HTTP/2 | 58.3% | 55.5% | 23.5% | 64.1% | 11.9% | 79.5% |

Across zones the budgets are 35, 70 and 140 ms. On one quiet machine of 32 cores, ten servers with a round trip of 2 ms had 96.7% to 99.7% on time in every class in two runs, and 23% to 64% in a third whose host was busy.

**Why it misses.**

- The mix sends a quarter more packets than `brief`, on machines that have none to spare.
- A salary and a decline each need four round trips, so they have the least slack. On forty machines a salary's median was 25 to 30 ms, where a model gives 14. Pacing the payer [changed nothing](reads-and-payrolls.md#payrolls), and we have not found the cause.
- Across zones, a lost packet holds up a connection between two servers for over 30 ms, and with it all their shards. By our reckoning that is 5% of the time. Clients avoid this with a [second connection](spare-connection.md), and servers have none.

## Against the build before workers, the hub and shared reads

`6415790` and `f36725c` ran in turns on the same ten busy machines, three times each for 8 s. Neither comes near 99% there.

| | `6415790` | `f36725c` |
|---|---|---|
| `brief`: fast payments on time | 83%, 79%, 66% | 83%, 85%, 78% |
| their p99, ms | 24, 17, 26 | 16, 15, 16 |
| CPU of our processes for a transfer, µs | 167, 163, 170 | 155, 153, 152 |
| `wallet`: fast payments on time | 40%, 33%, 38% | 59%, 48%, 37% |
| reads on time | 47%, 39%, 44% | 66%, 58%, 46% |
| declines on time | 36%, 21%, 28% | **29%, 19%, 11%** |
| CPU of our processes, µs | 188, 190, 179 | 172, 173, 174 |

Declines lose on ten machines, since the [hub](roll-call-hub.md) adds a round trip. On forty, where they used to wait 20 ms before they began, they gain.

The same old build also ran in turns with `b18dc15` on one machine of 32 cores, with a million wallets.

| | `6415790` | `b18dc15` |
|---|---|---|
| Five servers at 200,000/s of `brief`: the fast tier's p99, ms | 42, 32, 676 | 24, 29, 25 |
| its share on time | 25%, 26%, 0% | **2%, 0%, 2%** |
| seconds of CPU | 45, 43, 42 | **64, 65, 64** |
| One shard offered 550,000 safe transfers a second: thousands done | 355, 333, 364 | 419, 271, 398 |

So an overloaded server now has a shorter tail, for half as much CPU again and a later median. The third run of the old build and the second of the new had a busy host.

## Higher rates, and growth

![The on-time share and p99 against the rate, on ten machines and on twenty](figures/growth.png)

These are runs of 8 to 10 s on quiet hosts, with the merchant at 8,000 a second. The twenty machines were reached from the ten by `tollgate expand` under load, which reverted and refused nothing. Its two halves ran apart, and the second had a round trip 0.2 ms shorter.
Forty crowded machines carried 500,000 a second with 63% on time in the worst tier, and 1,000,000 with 10%, both with `--split-by-shard`.

## Failures

![The longest stall of each shard in four kinds of failure](figures/stalls.png)

These are single runs of the `wallet` mix on forty crowded machines. The table has the longest stall of any shard in ms.

| | killed | paused | powered off | a zone of 13 machines cut off |
|---|---|---|---|---|
| shared servers | 216 | 359 | 362 | 449 |
| 320 processes | 159 | 395 | record lost | **590** |

Two of those with 320 processes come from three of the eight load machines. A silent leader is replaced only after the election timeout of 300 ms, so 250 ms cannot be met with that default.
One run of 60 s with no fault had a stall of 503 ms, which we did not trace.

| [scene](../docs/drills.md), beside the `wallet` mix | shared servers | 320 processes |
|---|---|---|
| Cascade: debits, dependents and shards | 3,361, 26,815, 63 | 3,277, 26,216, 62 |
| unwound after the new leader's first commit | 257 ms | 488 ms |
| other instant payments on time, under the cascade's own 126,000 a second | 46% | 31% |
| Hot merchant: its stall when its leader was killed, and paused | 187 and 335 ms | 101 and 340 ms |
| escrow resolved after 30 s without a majority | 2.1 s | 2.3 s |
| Runaway exposure: value reverted, against a cap of 1,000,000 | the cut reverted nothing, twice | 969,778 |

No cap was exceeded. The slow syncs that the drill adds to runaway exposure were left out.

One shard on five machines, at 62,500 a second for 60 s, stalled for 41 ms at most. So the stalls of 300 to 500 ms that busy shards once had did not come back, and they remain unexplained.

## An hour

Five busy machines ran the `wallet` mix at 15,000 a second for an hour, at `e17c94d`. None of its 54 million transfers was reverted or refused, and the longest stall was 134 ms.
Every server stayed between 3,080 and 3,300 MiB, and none grew by more than 25 MiB. The disks took about 90 bytes for each transfer and funding.

In successive ten minutes, a typical second's p99 was 26, 22, 18, 20, 23 and 22 ms. The tiers were 91%, 86% and 84% on time, and the echo 96%. The round trip was raised by 0.35 ms after 35 minutes.

## Repeat it

```sh
tollgate init --shards 64 db1@a db2@b db3@c ...       # see operations.md
tollgate up --machine NAME --found                    # on each; add --process-per-replica for 320 processes
tollgate echo serve 0.0.0.0:7399 &                    # on each

# On load machine I of 4, with TOLLGATE_CLUSTER, TOLLGATE_CA and TOLLGATE_TOKEN set, and one T for all:
tollgate bench --wallets 40000000 --part $I/4 --setup-only
tollgate echo ping db1:7399 db2:7399 ... --start-at $((T + 5)) --duration 60s --json > echo-$I &
tollgate bench --wallets 40000000 --part $I/4 --skip-setup --rate 50000 --warmup 5s --duration 60s \
    --start-at $T --out part-$I
tollgate bench --merge part-*
```

That is the `wallet` mix. The other runs add `--mix brief`, `--network far`, `--burst 5s`, `--salaries 0.4`, `--cross-shard 1`, `--via http --http2`, or `--merchant-rate 8000` with a higher rate.
Forty servers had 8 to 12 load machines. Before you start Tollgate, [run the echo alone](../docs/bench.md#the-network-alone) to learn whether the machines can be punctual at all.

## The gateway

These figures are of commit `308b2c4c`, beside the release `d3b4137`. The two took turns for three runs of 2 s on a virtual machine of 32 AMD EPYC cores that ran nothing else.
Its host had other tenants, and the third run was slow for both builds. The gateway had its cores to itself, and spoke TLS on loopback to four shards of one replica with data in memory.
The payments were 80% instant, 15% fast and 5% safe. Every answer and balance was checked. A cell has the median and the range, in thousands of transfers a second.

| | `d3b4137` | `308b2c4c` | `hyper` with a fixed answer |
|---|---|---|---|
| one core, HTTP/1.1, 256 connections | 28 (21-38) | 34 (21-42) | 71 (66-72) |
| one core, HTTP/2, 512 streams on 8 connections | 34 (31-43) | 68 (62-73) | 81 (68-83) |
| one core, batches of 10 | 108 (90-114) | 190 (115-197) | |
| one core, batches of 1,000 | 185 (137-212) | 370 (309-438) | |
| one core, batches of 10,000, two at a time | 180 (180-205) | 370 (320-370) | |
| four cores, HTTP/1.1 | 76 (69-84) | 110 (88-123) | 189 (172-221) |
| four cores, HTTP/2 | 83 (65-89) | 223 (196-224) | 263 (255-290) |
| four cores, batches of 1,000 | 416 (377-419) | 755 (717-813) | |

Four cores had four times the load. The aims for one core are 35,000 a second over HTTP/1.1, which one run of three reached, 60,000 over HTTP/2, which all did, and 500,000 in batches, which none did.
Four cores serve about 3.2 times as many single requests as one, and `hyper` alone gains no more on that machine.

This is the p99 of an instant payment in ms, as `tollgate bench --mix brief` timed it in the same runs. The rates are one gateway's share of 50,000 a second, on forty machines and on five.

| | native | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| 1,250 a second, one thread | 0.56-0.62 | 1.00-1.19 | 1.14-1.25 |
| 10,000 a second, two threads | 0.56-0.76 | 1.24-1.35 | 1.37-1.59 |
| the same with `d3b4137` | 0.54-0.61 | 1.22-1.27 | 1.24-1.29 |

```sh
compare/gateway.py --seconds 2 --beside OLD_BINARY --threads 1 4 --cases http1 http2 batch10 batch batch10000 hyper1 hyper2
compare/gateway.py --seconds 2 --beside OLD_BINARY --threads 2 --cases wait-native wait-http1 wait-http2
compare/gateway.py --seconds 2 --rate 1250 --cases wait-native wait-http1 wait-http2
```

## The Python client

These figures are of the present client. They are payments a second from one process, in three runs of 4 s that took turns with the client of `d3b4137`.
The aim is 10,000 single calls a second. A thousand tasks reach it without TLS and come near it with TLS. Sixteen threads miss it.

| payments | made by | `d3b4137` | now |
|---|---|---|---|
| instant, TLS | 1 thread | 394; 568; 401 | 1,388; 1,555; 2,154 |
| instant, TLS | 16 threads | 348; 503; 416 | 5,773; 3,417; 6,503 |
| instant, TLS | 16 threads, and one that computes | 51; 34; 36 | 1,073; 878; 1,101 |
| instant, TLS | 1 task |  | 1,907; 1,107; 2,118 |
| instant, TLS | 1,000 tasks |  | 8,697; 8,808; 12,720 |
| instant, TLS | batches of 5,000 | 18,110; 19,582; 20,825 | 21,991; 20,401; 23,570 |
| safe, TLS | 1 thread | 198; 125; 255 | 316; 184; 610 |
| safe, TLS | 16 threads | 376; 378; 425 | 3,166; 2,004; 3,724 |
| safe, TLS | 1,000 tasks |  | 8,131; 8,159; 9,181 |
| instant, no TLS | 1 thread | 360; 433; 520 | 894; 2,649; 2,885 |
| instant, no TLS | 16 threads | 335; 416; 422 | 4,022; 7,278; 10,404 |
| instant, no TLS | 1,000 tasks |  | 12,332; 13,446; 11,847 |

The client, on CPython 3.11, shared three cores with a cluster of `d3b4137`. The AMD EPYC virtual machine and its disk were busy with other work, so the runs vary widely. Each includes opening its connections.
[The journal](python-client.md) has the limits and the other designs. To repeat a run:

```sh
python clients/python/bench.py target/release/tollgate --shards=2 --replicas=1 --seconds 4 --tier instant --secure
```
