# What the fixes for late traffic gained, and what the new driver cost

Bugs [487](bugs/bug-487-decline-after-ended-transfer.md), [488](bugs/bug-488-resend-in-flight.md) and [489](bugs/bug-489-offers-paced-by-leaders.md) made traffic late at any rate. The fix of 489 sends more frames, and nobody had timed [the new driver](one-driver.md).

`f6c168bc` ("old") and `81ab7401` ("new") took turns for three runs each, on 32 AMD EPYC cores. A cell lists the runs in order. The host took 53, 9 and 3 s of CPU time from the old runs, and 4, 5 and 2 s from the new, so **the first old run is not a fair one**.
The builds differ by all changes since the release. Only the first table shows each fix by itself.

## Each bug's own load

| | old | new |
|---|---|---|
| A plain decline, ms | 11.1, 11.5, 11.0 | 11.3, 10.8, 10.4 |
| One that names its ended funding | 31.9, 34.2, 31.5 | 11.1, 10.7, 10.6 |
| One that names its own earlier payment | 28.3, 29.7, 27.9 | 11.2, 10.7, 10.6 |
| An instant resend, where the first request takes 22 ms | 42.3, 42.4, 42.3 | 21.8, 21.5, 21.3 |
| Onward spends on 15 shards at 20,000/s, p99 in ms | 8.6, 8.6, 8.6 | 3.0, 3.1, 2.9 |
| The same, % on time | 78.8, 76.8, 79.1 | 99.9, 100, 100 |

## The mixes

Five servers had TLS, real syncs, a round trip of 2 ms, 4 million wallets and a merchant at 8,000/s. Each rate ran for 6 s. CPU and segments are for one transfer.

| load | build | worst class, % on time | CPU, µs | segments |
|---|---|---|---|---|
| `wallet`, 64 shards, 50,000/s | old | 98.3, 99.9, 100 | 294, 290, 284 | 4.57, 4.80, 4.86 |
| | new | 100, 99.6, 99.9 | 291, 285, 286 | 4.86, 4.86, 4.87 |
| 100,000/s | old | 59.6, 93.0, 97.8 | 178, 174, 170 | 3.14, 3.42, 3.56 |
| | new | 99.7, 99.9, 100 | 174, 170, 170 | 3.46, 3.54, 3.55 |
| 200,000/s | old | 23.5, 31.9, 55.1 | 92, 90, 90 | 1.96, 2.00, 2.26 |
| | new | 34.6, 71.0, 47.8 | 91, 90, 90 | 2.07, 2.47, 2.29 |
| `national`, 64 shards, 50,000/s | old | 98.2, 100, 100 | 345, 341, 342 | 7.64, 7.83, 7.81 |
| | new | 99.9, 100, 100 | 343, 341, 342 | 7.77, 7.80, 7.87 |
| 100,000/s | old | 24.2, 54.6, 71.2 | 178, 178, 179 | 4.31, 4.68, 4.71 |
| | new | 26.2, 54.4, 50.7 | 179, 179, 178 | 4.52, 4.56, 4.79 |
| `national`, 15 shards and three loops, 100,000/s | old | 68.0, 97.3, 97.3 | 163, 167, 167 | 4.37, 4.73, 4.75 |
| | new | 99.6, 99.8, 99.3 | 172, 170, 171 | 4.97, 5.04, 5.01 |

- **15 shards now hold `national` at 100,000/s** in every run. The instant tier went from 97.3% to 100%, as bug 489 suggested. That costs about 6% more segments and 2% more CPU.
- **At 64 shards, neither the driver nor the larger budget shows in the CPU.** Segments are the same within the noise, but for perhaps a tenth more at 200,000/s. The loops are nearly always busy from 100,000/s, so there a cost shows as lateness and not as CPU.
- **`national` at 100,000/s on 64 shards got worse.** Neither build holds it. But fast payments were 81%, 83% and 85% on time, against 95% in both fair old runs, and their p99 was 17 to 20 ms against 12. We did not find the cause. The larger budget is a suspect, since these loops may be short of time without counting as saturated. [A later experiment](cost-of-a-transfer.md) bore that out.
- `wallet` held 100,000/s in three new runs and no old one. We do not credit the fixes with that, since the old build has held it before in two runs of three.
