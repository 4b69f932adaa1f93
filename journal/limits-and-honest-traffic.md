# Do the limits on unknown callers refuse honest traffic?

We ran every drill at 64 shards of five, with TLS and the root token, in both layouts. **The fixes of bugs 17 to 23, 27 and 44 refused no honest traffic that
we could find, and no run with them had a violation.** Two runs could not finish.

The drills have no flag for TLS, so both builds were changed to set `secure` in `arena.rs` and to give the token and the certificate to the clients in `trial.rs`.
"After" is `c0f8459`, which has many other fixes too, and "before" is `22038bf`. The drills use no gateway.

Other work shared the machine's 32 cores and its disk. The load average was 90 to 360 during the runs on shared servers, and 70 to 850 with 320 processes.
So the times are upper bounds, and only large differences mean anything.

| on 10 shared servers, or 5 for `cascade` | after | before |
|---|---|---|
| `cascade` | Unwound in 346 ms. The aim for unrelated traffic was missed, as it has been before | 151 ms, and the same aim was missed |
| `hot-merchant` | Every aim was met | Not run |
| `exposure` | The caps held. The aim of reaching them all was missed | Not run |
| `blackout`, until escrow was resolved after the restart of all | 641 ms | 784 ms |
| `random`, 30 s | No violation | Not run |

| with a process for each replica | after | before |
|---|---|---|
| `cascade` | Unwound in 360 ms, and every aim was met | Not run |
| `hot-merchant` | Escrow was resolved in 2,026 ms, against an aim of 2 s | Not run |
| `exposure` | One run could not finish. The other took 74 s, and missed the same aim | It took 74 s, and missed the same aim |
| `blackout`, as above | 8.2, 8.5 and 7.9 s | 2.1, 17.5 and 21.6 s, so two violations |
| `random`, 30 s | One run could not finish. The other had 363 faults | 307 faults |

The quick run of `blackout` had the quietest machine of the six, and the slowest had the busiest.

## The two runs that could not finish

They came one after the other, at a load average of 300 to 620.

- `random`, with seed 312940496, gave a wiped replica 20 s to open its port. Its log shows that it was still opening its folder, while syncs of other
  replicas took up to 5.6 s. It had not begun to listen, so no limit on callers played a part. The same seed finished later.
- `exposure` gave up waiting for its load to be sent. At 64 shards it asks for 630,000 transfers a second, and both builds answer with a p99 of about 20 s.
  We put it down to the busy machine, but did not prove that.

## What the fixes cost

A gateway's CPU for each transfer and its read, in microseconds, at 3,000 a second with TLS on 4 shards of 3. The builds ran in turns, and "after" has bug 66's fix.

| | before | after |
|---|---|---|
| HTTP/1.1 | 135, 134, 128 | 131, 120, 134 |
| HTTP/2 | 137, 138, 141 | 138, 132, 151 |

No cost shows above the noise. We did not measure a server's share apart from the other fixes.

## The same drills at `9672453`

They ran with the same change for TLS, in a release build, with their data on a tmpfs. Other work kept the load average at 19 to 53, and `random` with 320 processes took it to 99.
**Every run finished, and none had a violation.**

| | on 10 shared servers, or 5 for `cascade` | with a process for each replica |
|---|---|---|
| `cascade`, unwound in | 942, 927, 925 and 911 ms | 122 ms |
| the same, unrelated p99 meanwhile. It is about 1 ms before, so **the aim was missed** | 758 to 823 ms | 6.9 ms |
| `hot-merchant`: the stall with its leader killed and paused, and then until escrow was resolved | 259, 304 and 283 ms | 262, 317 and 357 ms |
| `exposure`: reverted, against a cap of 1,000,000 | 999,610 | 999,841 |
| the same, most incoming. **The aim that downgrades name both caps was missed**, as before. [The cause](outside-runs.md#the-aims-that-the-drills-missed) is in the drill | 2,593,530 | 3,689,244 |
| `blackout`: until escrow was resolved after the one's return, and after the restart of all | 2,197 and 476 ms | 2,059 and 1,390 ms |
| `random`, 30 s | 24 faults, 142,875 transfers | 577 faults, 148,525 transfers |

On shared servers `cascade` kills twelve other leaders too, and it sets an election timeout of a second. Since [bug 59](bugs/bug-59-refusal-ended-the-lease.md) their shards wait for most of that.
With a timeout of 500 ms it was unwound in 495 ms, with an unrelated p99 of 330 ms.
