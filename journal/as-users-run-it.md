# The rate as users run it

Most users call over HTTP, keep a store and send bursts, and each of those lost the rate that the native client holds. This entry has the full-size runs. The changes have entries of their own, which it links.

## The method

Five servers, five gateways and `bench` share one virtual machine of 32 AMD EPYC cores and one disk, which runs nothing else. They have TLS, tokens, real syncs, an imitated round trip of 2 ms and 4 million wallets. The load is the `wallet` mix with a merchant at 8,000 a second, and every answer is checked.
`compare/five_gateways.py` and `compare/climb.py` print each table's figures. A cell lists each run, or gives their range.

## Where the time went before

The build is `3a99680f`, which has no change for speed. It took turns three times with the release `fc1cbfc0`. The runs over HTTP had 5 shards and lasted 10 s. Those with a store had 15 shards, UUIDv7 keys and a retention of 18 s, and lasted 30 s.

A request's limit is its round trips at 2 ms, and its syncs at about 0.4 ms. Cells are the median and the p99, in ms.

| request | the limit, and how it is counted | HTTP/2 at 100,000/s | HTTP/1.1 at 50,000/s | native with a store, at 200,000/s |
|---|---|---|---|---|
| instant | 2.0: one round trip | 4.0-4.4, 24-36 | 3.5-3.8, 20-51 | 2.9, 3.8-4.2 |
| read | 4.0: two | 7.7-8.3, 30-40 | 7.1-7.5, 25-61 | 6.3, 8.0-8.2 |
| fast | 4.4: two, and a sync | 8.1-9.6, 30-40 | 7.4-8.0, 25-56 | 6.9-7.0, 11-16 |
| safe | 8.8: four, and two syncs | 19-24, 60-123 | 16-21, 36-283 | 13.9-14.1, 21-30 |
| decline | 6.4: three, and a sync | 14-15, 36-47 | 13-14, 32-56 | 12.1-12.3, 17-23 |
| *the worst class, % on time* | | 36, 54, 44 | 60, 76, 46 | 92.4, 98.4, 97.9 |
| *the same for `fc1cbfc0`* | | 64, 50, 19 | 54, 52, 53 | 97.6, 98.1, 98.9 |

These are cores of 32, with the busiest thread's share of one core in brackets.

| | HTTP/2 | HTTP/1.1 | with a store |
|---|---|---|---|
| the gateways, computing | 6.4-6.6 (0.91-0.93) | 4.1 (0.78-0.87) | |
| the gateways, sending and receiving | 2.3-2.4 | 3.0-3.3 | |
| `bench`, computing and sending | 9.3-9.5 (0.94-0.96) | 8.6-9.0 (0.6) | 2.7 (0.93-0.95) |
| the loops, computing | 3.2-3.4 (0.91-0.96) | 2.5-2.7 (0.82-0.87) | 9.4-9.6 (0.95) |
| the loops, sending and receiving | 1.3 | 1.4-1.6 | 4.7-4.8 |
| on disk: the log, the archives and snapshots | 1.6-1.9 | 1.3-1.4 | 2.0-2.2 |
| the store's bases | | | 1.1-1.2 |
| idle | 6.1-6.6 | 8.6-9.4 | 10.5-10.6 |
| taken by the host | 0-1.7 | 0.1-0.8 | 0-0.3 |

A loop that is nearly always at work spins between its turns, so its share overstates its work. The disk always had a request under way.

**Why the last were last.** Over HTTP they had more work. A quarter of each second has the payroll, all of which goes to one gateway, and that gateway's two threads were at work for 80% to 93% of the *whole* second. `bench` took more cores than the gateways. With a store, only the classes that wait for a sync were late.

This table was committed after the first changes had been begun. They were chosen from profiles on a few cores, which it confirmed.

## What changed, and what each part gained

| part | by itself |
|---|---|
| [The load generator over HTTP](load-generator-over-http.md) | Its cores fell from 9.4 to 2.0 at 100,000/s. With it, **the unchanged `fc1cbfc0`** went from 19-64% on time to 71-77% over HTTP/2, and from 52-54% to 97-98% over HTTP/1.1 at 50,000/s, in its two runs on a quiet host |
| [A profile-guided build](steady-cost.md) | A sixth to a quarter of all CPU time. It is most of the product's gain |
| [The gateway](gateway-under-load.md) | A third thread ended the payroll's saturation. Its own code gained only 6% to 8% |
| [Bursts](bursts.md) | A checker that delays nothing, and three throttles that honest bursts reached. In surges, a read's p99 fell from 40-71 ms to 8 |
| [A store](cost-of-a-store.md) | A third of its CPU time, and nine tenths of the loops' waits for its lock |

## The result

**No goal was held in three runs of three.** `deploy/build`'s program of `f231705e` took turns with `fc1cbfc0`'s release build, and the new `bench` loaded both. The new build's runs lasted 30 s, or 40 with a store, and the old one's 10 s.
Cells are the worst class's percentage on time. In brackets are the cores that the host took from the machine during that run. No run had a wrong answer.

| load | goal | `fc1cbfc0` | `f231705e` |
|---|---|---|---|
| HTTP/2, 100,000/s, 5 shards | | 7 (5.5), 71 (0), 77 (0.4) | 99.4 (0), 95.3 (1.0), 99.6 (0.2) |
| HTTP/2, 125,000/s | | | 99.6 (0), 91.1 (1.5), 98.4 (0.4) |
| HTTP/2, 150,000/s | held | | 99.4 (0), 89.5 (1.2), 94.9 (0.2) |
| HTTP/1.1, 50,000/s | | 5 (6.3), 98.4 (0), 97.4 (0.5) | 99.9 (0), 98.7 (0.4), 99.8 (0.2) |
| HTTP/1.1, 75,000/s | held | | just under 99 (0), 97.5 (0.6), 98.3 (0.2) |
| native, 300,000/s, 10 shards | | 72 (1.2), 95.4 (0), 98.5 (0) | 99.3 (0), 98.9 (0.1), 99.4 (0) |
| the same with a store and a retention of 36 s | as without | | 99.5 (0), 96.3 (0.3), 95.9 (0) |
| surges at 100,000/s, 15 shards, new seeds | held | 69 (2.8), 94.1 (0.2), 88.3 (0.5) | 98.7 (0.3), 98.8 (0.3), 96.2 (0.5) |
| native, 400,000/s, 10 shards | held | | 93.3 (0), 83.7 (0.1), 93.2 (0) |

Runs of 7 or 8 s with an earlier profile-guided build had looked better: 98.3% at 400,000/s, 99.7% at 350,000/s on 15 shards, and 99.2% in surges. Short runs miss the rare stalls.

An idle `dev` takes what it did: 84 to 85 ms of CPU a second against 82 to 85, and on two cores 66 to 71 against 65 to 72. Killing one of five servers at 20,000/s stalled a shard for 283, 277 and 274 ms, against 280, 289 and 284. Those are release builds on a busy machine.

## Where the time goes now

These are the same three runs. Cells are the median and the p99 in ms, and then cores of 32, with the busiest thread's share in brackets.

| request | the limit | HTTP/2 at 150,000/s | HTTP/1.1 at 75,000/s | with a store at 300,000/s | native at 400,000/s |
|---|---|---|---|---|---|
| instant | 2.0 | 2.9-3.3, 3.9-6.8 | 2.8-2.9, 4.4-6.0 | 2.8-2.9, 3.6-4.1 | 2.9-3.0, 3.7-183 |
| read | 4.0 | 6.4-7.1, 8.0-11 | 6.1-6.4, 8.4-11 | 6.1-6.2, 7.5-8.4 | 6.2-6.7, 8.0-74 |
| fast | 4.4 | 6.8-7.9, 9.0-14 | 6.3-6.8, 9.3-12 | 6.6-6.9, 8.9-12 | 7.0-7.7, 15-301 |
| safe | 8.8 | 14-15, 17-24 | 12-13, 20-31 | 13-14, 18-27 | 14-16, 46-537 |
| decline | 6.4 | 12-13, 15-21 | 11-12, 17-19 | 12, 15-18 | 12-13, 20-307 |
| the gateways, computing | | 4.9-5.4 (0.59-0.68) | 3.8-4.0 (0.62-0.64) | | |
| the gateways, sending and receiving | | 2.4-3.0 | 4.3-4.4 | | |
| `bench` | | 2.9-3.0 | 5.2-5.4 | 3.1-3.2 | 3.9-4.1 |
| the loops, computing | | 2.8-3.0 (0.96-0.99) | 2.4 (0.91-0.92) | 5.6-5.9 (0.96) | 6.0-6.3 (0.97) |
| the loops, sending, receiving and spinning | | 1.5-2.0 | 2.2 | 3.7-3.9 | 3.3-3.7 |
| on disk | | 1.7-2.3 | 1.6 | 2.0-2.3 | 2.3-3.1 |
| idle | | 13-15 | 11 | 15 | 14-15 |

Every median is within about twice its limit. The machine mostly waits, for round trips and for the rounds that gather packets.

## What stands in the way

| miss | the measurement that shows why |
|---|---|
| HTTP/2 at 150,000/s | It held when the host took nothing, and had 94.9% and 89.5% when that took 0.2 and 1.2 cores. A fast payment's median is 6.8 ms of its 10, of which the gateway adds about 0.3, so 3 ms absorb every pause of any thread on its way. No gateway's thread is saturated now |
| HTTP/1.1 at 75,000/s | Each request is a packet each way. The kernel takes 8 cores for those, in the gateways and in `bench`, and the gateways' own work 4. A fourth thread made it later. The host's share ordered the three runs here too |
| A store at 300,000/s | Instant payments and reads were 99.7% on time or more in all runs, and only the classes that wait for a sync missed. So it is the one disk that five servers share, and no longer the CPU. We suspect a retention's discards, which [we estimate](cost-of-a-store.md) at over 200 MB/s, but have not traced them |
| Surges | Likewise: fast payments missed by 0.2 to 2.8 points while instant ones and reads had 99.6% or more. The host also took 0.3 to 0.5 cores in each run |
| 400,000/s | In two runs only the classes that wait for a sync missed, with a safe payment's p99 at 46 and 57 ms. Five servers then write about 500 MB/s to one disk, by arithmetic. In the third every class stalled for over 70 ms, which was not traced |
| A gateway's 3 µs | It takes 23 to 26 µs for a request at 150,000/s, and [`h2` is over half of its instructions](gateway-under-load.md#the-roofline-on-these-libraries) |

The next step is a disk for each server, which only separate machines have, and a trace of the slow syncs under a retention.

## Leads that were not followed

- Under a flood of 300,000 reads a second, 2% to 20% of the flooder's own payments were refused in four runs of four, and with `fc1cbfc0` in one of three. Other callers fared alike on both.
- An amendment accepts the keys `a` and `a.try2` in one run, which a recovery might take for a retry.
- In eight random disasters, one refund stood although its payment was not completed. And three payments of 6 to 7 s were lost and not named, probably by bug 501.
- `bench` and the drills now look a debited payment up, and so no longer exercise the client's resend of one.
