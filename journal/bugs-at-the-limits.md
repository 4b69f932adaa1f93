# The bugs at the limits, and the waits that were put off

Each bug has [its own file](README.md). This is what the checks around those fixes showed, and what they left.

## What the testers found

Three independent testers (models) began with the core, the clients and the operator's tools, and seven more then tried the fixes. Each of those seven found a bug that a fix had caused. The order of a payer's rows took three rounds, and is still not whole.

| check | result |
|---|---|
| 24 recorded runs under faults, with clock jumps, held against every promise, before the fixes | No money was lost or created. Three broke the order of P8 after reset connections |
| 150 random disasters, 38 on S3 and 40 with clock skew | No old outcome whose debit and end the store had was lost or changed, and no key was paid twice. One store was `current` and could not be restored (bug 720). 146 payments older than 5 s were lost unnamed, 141 of them with every replica of their shard (bug 501) |
| 258 doublings under pauses, kills and cuts | None ended half done |
| 160 power cuts with partitions, wipes and rollbacks | No loss, stale read or wrong balance |
| [Ten servers](ten-servers.md) with 280 million wallets | No wrong answer |

Those disasters ran before the fixes of bugs 707 to 710, 720 and 721. Another 143 ran after them, on a folder, 83 with reboots, rollbacks and up to 40 s of skew. None was unrestorable, paid twice or changed an outcome unnamed. The fix of bug 724 has had no tester. Testers only read the fixes of 136, 431, 540, 548, 560, 565, 566, 607, 655, 656 and 662, and did not try those of 479, 563, 680, 682, 683 and 691.

## Fresh seeds

Of 6,000 seeds from 1500000000 at `032356b4`, two failed.

| seed | what went wrong | as far as it was traced |
|---|---|---|
| 1500000684 | Shard 1 did not commit for 10 s | Its majority needed a replica that was copying its history and could take no entries. Two of the three had slow disks, and a piece arrived about once a second. That looks like [bug 42](bugs/bug-42-majority-waits-for-a-copy.md) |
| 1500004337 | A payment was shown as pending, and never ended | It completed, and its credit was delivered. Two reads of the feed with one cursor were under way, and the older answer came last. So the simulated reader may be at fault, but that is not shown |

## What the fixes cost in speed

`3e46c596` and `d92b4035` took turns for three runs of 15 s on 32 quiet cores, with five servers, 15 shards, three loops, TLS and a round trip of 2 ms. Cells are the worst class in percent on time, and then the servers' CPU for a transfer.

| build | 100,000/s | 200,000/s | 300,000/s |
|---|---|---|---|
| before | 100, 100, 100; 147-152 µs | 99.9, 99.5, 99.3; 84-87 µs | 94.6, 98.6, 98.6; 57-60 µs |
| after | 99.8, 99.6, 99.9; 149-150 µs | 99.9, 99.9, 98.1; 83-84 µs | 99.2, 97.8, 97.1; 57 µs |

The CPU is the same. At 100,000/s, fast payments were slightly less often on time in all three runs, which we did not trace.

## Tests that second readers found weaker

- Bug 650's longer wait was undone, and the tests of bugs 621, 641 and 681 were made strict again. A further reader accepted that.
- The hunt for the planted bug `copy-is-above-suspicion` now names a test of the storage, because seeds missed it for 13 minutes of CPU. Why the simulator has drifted away from it is not known.
- No story at version 20 has vouching end a `books_disagree`.
- The random test of vacancies restarts every replica before its last check, so it would have missed bug 700.
- The test of bug 558 now demands that no shard has a leader. No test is left for a leader whose books cannot be halved, which bug 701 still allows.

## Leads that nobody had time for

- With reset connections, an outside checker still shows a few breaches of P8's order in each run. They look like bugs 339 and 673, but were not traced.
- A group that was sent twice at once got one 503 with no fault.
- By reading, a final capture in a later request of a client's batch can pass an earlier one, and a sweep that is on trial and in doubt may block its wallet for 5 s.
- By reading, `may_be_halved_to` ignores which attempt a pause was for, so a disk from a doubling that was called off may be trusted and halved.
- If a detached store is deleted, old lookups get 503, and there is no way to give that store up.
- A statement that is refused as too old can exit with 4. A webhook may ignore SIGTERM while it looks for its place after a restore.
- After `trust-disk`, an old disk that is started alone ships its abandoned commits. The status then says `current`, but a restore needs `--branch`. Bug 722 is likeliest in the 10 s after a doubling.
- A payroll under a new name, over keys that are already paid, is refused with an error that wrongly blames an earlier release.
- A payroll still pays `1, 200` with a space, and `1,200USD/Q1`, as 1. `recover` can triple the history of wallets that were opened in bulk.
- Clones behind a tunnel through another shard, and `tollgate lost` on such a machine, are untried.
