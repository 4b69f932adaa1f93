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
