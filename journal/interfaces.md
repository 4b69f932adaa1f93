# Every feature through every interface

**The problem.** Only payments had been timed, and only through some interfaces. Nobody knew what a hold, a statement or a stream cost a user of Python or of the command line.

**The design.** `compare/interfaces.py` makes up the calls, keeps the books, and checks every answer. Each interface has a small player that only makes calls and times them.
A benchmark in each language would have had the checks four times. `tests/run` ends with a small run of it.

## The gaps, and what closed them

The first table was made on four cores of an overloaded machine, so these figures are single runs, and only large ratios count.

| gap | change | gain |
|---|---|---|
| Python read a history in pages of 100, and built each event slowly | Later pages have 1,000, and an event is built without its `__init__` | 55-109 µs for an event became 19-42 |
| A Python batch kept books on fundings that no row had | It keeps them only if a row names one | 30-32 µs of CPU for a row became 22 |
| The same rows sent their defaults, and were compared and built slowly | They leave the defaults out, and an outcome gets its fields in one step | 22 µs became 17 |
| `wallet freeze` of a range waited for each wallet in turn | It changes 256 at a time | 8,500 to 8,900 a second in the table below. One at a time, 13 ms each would allow 80 |
| Lists were printed with a system call for each line | They are printed in blocks | Not timed by itself |
| Python had no status, audit or filters of events, and `watch` had no filters | They have them | |
| A wallet's stream from its start scanned the whole shard, and a page of history ended after 256 events | Both were changed in the leader | 30 ms for 20 events became 1, on a quieter machine |

**A false alarm.** The first run's audit found 40,000 more than had been issued. That is what a dev cluster gives its own four wallets.

## The table

These are three runs in turns of `9a77dfa6`, with `--calls 30 --accounts 20000`. Each interface had a new cluster of four shards of three replicas, with TLS and real syncs, and shared 11 cores with it.
A gateway was being timed on 20 other cores. The HTTP player parses no answer while it is timed, except to find the next page. The command line's figures include the parsing of its output in Python.

| median (range) | Rust | HTTP | command line | Python | asyncio | TypeScript |
|---|---|---|---|---|---|---|
| open 20,000 wallets, 1,000/s | 1,720 (1,341-1,873) | 1,301 (1,128-1,386) | 760 (753-791) | 993 (930-1,054) | 1,025 (950-1,127) | 365 (326-372) |
| open one in EUR, ms | 0.82 (0.75-0.84) | 1.09 (0.95-1.13) | 11.3 (11.2-14.7) | 1.13 (1.09-1.19) | 1.15 (1.14-1.20) | 1.19 (1.14-1.54) |
| issue EUR, ms | 0.85 (0.78-0.90) | 1.08 (1.04-1.19) | 14.1 (12.8-15.6) | 1.16 (1.09-1.23) | 1.21 (1.13-1.24) | 1.28 (1.22-1.70) |
| redeem EUR, ms | 0.82 (0.81-0.83) | 1.10 (1.07-1.15) | 13.7 (12.1-15.0) | 1.15 (1.07-1.17) | 1.16 (1.11-1.27) | 1.51 (1.32-1.62) |
| close, ms | 0.97 (0.97-1.02) | 1.17 (1.08-1.19) | 13.0 (12.3-16.2) | 1.15 (1.10-1.17) | 1.25 (1.17-1.30) | 1.53 (1.30-1.56) |
| pay, instant, ms | 0.18 (0.16-0.19) | 0.41 (0.39-0.42) | 11.8 (10.2-12.3) | 0.43 (0.42-0.48) | 0.47 (0.41-0.51) | 0.62 (0.58-0.66) |
| pay, fast, ms | 0.88 (0.75-0.90) | 1.04 (0.96-1.12) | 13.1 (11.5-14.4) | 1.06 (1.04-1.09) | 1.15 (1.10-1.16) | 1.34 (1.18-1.56) |
| pay, safe, ms | 1.54 (1.42-1.59) | 1.68 (1.63-1.85) | 12.1 (11.6-14.3) | 1.74 (1.59-1.76) | 1.76 (1.75-1.77) | 1.96 (1.65-2.26) |
| pay, safe, 16 at once, 1,000/s | 5.18 (5.17-5.43) | 5.12 (4.89-5.53) | 0.37 (0.34-0.39) | 3.54 (3.48-3.61) | 4.75 (4.74-4.87) | 2.91 (2.73-2.97) |
| look up, ms | 0.35 (0.35-0.36) | 0.55 (0.48-0.65) | 12.2 (12.0-13.4) | 0.57 (0.57-0.65) | 0.67 (0.62-0.69) | 0.77 (0.64-0.86) |
| pay 2 legs, ms | 1.69 (1.61-1.72) | 1.81 (1.68-2.12) | 14.8 (14.6-15.5) | 1.90 (1.77-1.99) | 1.85 (1.74-1.86) | 2.08 (1.86-2.74) |
| pay 16 legs, ms | 2.07 (2.06-2.15) | 2.16 (1.83-2.46) | 15.0 (13.3-15.4) | 2.20 (2.07-2.54) | 2.18 (2.17-2.30) | 2.85 (2.46-3.47) |
| refund, ms | 1.88 (1.78-1.95) | 1.94 (1.93-2.29) | 13.9 (12.6-14.2) | 2.09 (1.99-2.20) | 2.20 (1.95-2.22) | 2.27 (2.05-2.43) |
| batch of 10, ms | 2.73 (2.61-2.81) | 2.82 (2.57-3.37) | 34.5 (33.9-34.6) | 2.81 (2.65-3.06) | 3.12 (3.12-3.58) | 3.63 (3.37-4.09) |
| batch of 20,000, 1,000/s | 167 (156-180) | 196 (152-207) | 58.8 (54.8-61.7) | 49.1 (45.0-51.0) | 53.2 (51.7-56.5) | 46.3 (41.2-55.3) |
| hold, ms | 0.82 (0.80-0.84) | 1.15 (0.97-1.20) | 12.9 (11.0-14.3) | 1.15 (0.99-1.15) | 1.28 (1.12-1.29) | 1.27 (1.09-1.39) |
| read a hold, ms | 0.44 (0.41-0.46) | 0.69 (0.63-0.76) | 10.9 (10.9-12.7) | 0.68 (0.63-0.75) | 0.77 (0.76-0.84) | 0.84 (0.74-0.91) |
| capture, ms | 1.52 (1.52-1.52) | 1.69 (1.54-2.01) | 14.3 (13.6-14.7) | 1.77 (1.67-1.92) | 1.77 (1.64-1.80) | 1.78 (1.69-2.00) |
| void, ms | 0.95 (0.94-0.96) | 1.15 (1.00-1.31) | 13.1 (13.1-13.7) | 1.22 (1.17-1.22) | 1.30 (1.16-1.39) | 1.32 (1.16-1.33) |
| freeze, ms | 12.8 (12.7-12.9) | 13.1 (12.7-13.2) | 26.7 (25.6-27.1) | 13.1 (12.8-13.1) | 13.2 (12.9-13.2) | 13.5 (12.7-13.6) |
| unfreeze 480, 16 at once or as one range, 1,000/s | 1.16 (1.14-1.17) | 1.12 (1.11-1.17) | 8.66 (8.51-8.91) | 1.13 (1.11-1.14) | 1.13 (1.13-1.15) | 1.14 (1.12-1.15) |
| payroll of 20,000, 1,000/s | 167 (148-189) | 107 (84.0-115) | 54.3 (47.9-54.9) | 39.2 (30.3-39.6) | 41.0 (37.5-41.2) | 36.7 (35.2-41.3) |
| balance, ms | 0.31 (0.28-0.31) | 0.50 (0.43-0.53) | 12.6 (12.5-14.2) | 0.52 (0.50-0.58) | 0.50 (0.46-0.56) | 0.61 (0.55-0.61) |
| balance, 16 at once, 1,000/s | 6.54 (6.53-8.10) | 6.38 (5.99-8.10) | 0.41 (0.38-0.41) | 4.49 (4.29-4.68) | 6.06 (5.75-6.16) | 4.54 (4.25-4.79) |
| 10 balances, ms | 2.71 (2.66-2.80) | 2.83 (2.78-2.92) | 13.6 (13.4-14.7) | 2.90 (2.86-2.92) | 2.97 (2.34-2.99) | 2.34 (2.22-2.92) |
| 20,000 balances, 1,000/s | 3,128 (3,000-3,354) | 386 (365-433) | 263 (220-301) | 139 (109-145) | 102 (101-108) | 198 (193-219) |
| history of 20, ms | 0.27 (0.26-0.31) | 0.59 (0.53-0.65) | 14.0 (13.6-14.0) | 0.73 (0.66-0.82) | 0.83 (0.66-0.84) | 1.04 (0.88-1.18) |
| statement of 10, ms | 0.39 (0.38-0.41) | 0.60 (0.57-0.71) | 14.7 (13.2-15.5) | 0.81 (0.65-0.88) | 0.76 (0.71-0.91) | 0.95 (0.88-1.05) |
| past balance among 20 events, ms | 0.39 (0.35-0.41) | 0.53 (0.49-0.66) | 14.1 (13.4-15.6) | 0.60 (0.55-0.67) | 0.56 (0.52-0.78) | 0.65 (0.61-0.86) |
| new stream of 20 events, ms | 1.02 (1.02-1.04) | 3.21 (2.93-3.83) | 15.4 (14.0-16.1) | 6.11 (5.53-7.17) | 6.40 (6.27-7.16) | 6.30 (5.80-7.56) |
| history of 20,000, 1,000/s | 833 (818-848) | 312 (249-362) | 108 (106-124) | 82.3 (76.1-102) | 113 (88.4-130) | 89.1 (78.9-121) |
| statement of 10,000, 1,000/s | 752 (722-799) | 346 (258-355) | 142 (139-163) | 92.0 (84.3-95.4) | 97.5 (97.3-120) | 106 (82.7-129) |
| past balance among 20,000 events, ms | 0.41 (0.35-0.46) | 0.62 (0.49-0.67) | 13.3 (12.3-14.3) | 0.60 (0.53-0.69) | 0.61 (0.57-0.64) | 0.74 (0.64-0.87) |
| stream of 20,000 events, 1,000/s | 787 (679-834) | 195 (157-201) | 146 (139-159) | 64.9 (62.5-65.3) | 63.2 (59.9-63.3) | 83.4 (64.9-91.1) |
| status, ms | 1.20 (0.97-1.82) | 0.58 (0.56-0.58) | 21.6 (21.6-22.8) | 0.57 (0.53-0.62) | 0.67 (0.65-0.74) | 0.87 (0.78-1.13) |
| audit, ms | 10.6 (10.3-10.9) | 10.2 (9.96-10.3) | 20.7 (20.1-20.8) | 10.1 (9.85-10.8) | 10.3 (10.0-10.9) | 9.84 (9.74-10.5) |
| export of 20,000 wallets and 60,000 payments, 1,000 wallets/s | | | 35.3 (32.4-35.7) | | | |

## What is left

- A read of ten balances takes 2.7 ms even in Rust, where one takes 0.3, and sixteen readers make only 6,500 reads a second. The cause was not traced.
- A freeze takes 13 ms through every interface but the command line. The client asks for it twice on purpose.
- A command takes 10 to 16 ms, in which it starts a process and makes three TLS connections, one after the other. `--cluster` spares two of them.
- A long history is read at 830,000 events a second in Rust, 310,000 over HTTP and 80,000 to 110,000 in Python and TypeScript. No client asks for the next page while it reads the last.
- Only the command line exports, or pays a payroll from a file. The others' row for a payroll is a batch of captures from one hold. Python has no call for `/readyz`.
