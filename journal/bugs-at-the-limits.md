# The bugs at the limits, and the waits that were put off

Each bug has [its own file](README.md). This is what the checks around those fixes showed, and what they left.

## What the testers found

Three independent testers (models) began with the core, the clients and the operator's tools, and six more then tried the fixes. Each of those six found a bug that a fix had caused. The order of a payer's rows took three rounds, and is still not whole.

| check | result |
|---|---|
| 24 recorded runs under faults, with clock jumps, held against every promise, before the fixes | No money was lost or created. Three broke the order of P8 after reset connections |
| 150 random disasters, 38 on S3 and 40 with clock skew | No old outcome whose debit and end the store had was lost or changed, and no key was paid twice. One store was `current` and could not be restored (bug 720). 146 payments older than 5 s were lost unnamed, 141 of them with every replica of their shard (bug 501) |
| 258 doublings under pauses, kills and cuts | None ended half done |
| 160 power cuts with partitions, wipes and rollbacks | No loss, stale read or wrong balance |
| [Ten servers](ten-servers.md) with 280 million wallets | No wrong answer |

The disasters ran before the fixes of bugs 707 to 710, 720 and 721. Those six, and 700 to 702, have had no tester of their own. Testers only read the fixes of 136, 431, 540, 548, 560, 565, 566, 607, 655, 656 and 662, and did not try those of 479, 563, 680, 682, 683 and 691.

## Tests that second readers found weaker

- Bug 650's longer wait was undone, and the tests of bugs 621, 641 and 681 were made strict again. Nobody has read those last changes.
- The hunt for the planted bug `copy-is-above-suspicion` now names a test of the storage, because seeds missed it for 13 minutes of CPU. Why the simulator has drifted away from it is not known.
- No story at version 20 has vouching end a `books_disagree`.
- The random test of vacancies restarts every replica before its last check, so it would have missed bug 700.
- The test of bug 558 now demands that no shard has a leader. That change has had no second reader.

## Leads that nobody had time for

- With reset connections, an outside checker still shows a few breaches of P8's order in each run. They look like bugs 339 and 673, but were not traced.
- A group that was sent twice at once got one 503 with no fault.
- By reading, a final capture in a later request of a client's batch can pass an earlier one, and a sweep that is on trial and in doubt may block its wallet for 5 s.
- By reading, `may_be_halved_to` ignores which attempt a pause was for, so a disk from a doubling that was called off may be trusted and halved.
- If a detached store is deleted, old lookups get 503, and there is no way to give that store up.
- A statement that is refused as too old can exit with 4. A webhook may ignore SIGTERM while it looks for its place after a restore.
- A payroll still pays `1, 200`, with a space, as 1. `recover` can triple the history of wallets that were opened in bulk.
- Clones behind a tunnel through another shard, and `tollgate lost` on such a machine, are untried.
