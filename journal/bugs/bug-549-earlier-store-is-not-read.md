# Bug 549: history that a store had was not served

**Found by** an independent tester (a model).

## After two moves

A store's objects were copied, the copy was attached, and the original was deleted. Once a third store was attached, old statements failed, and `store fetch` said that history was lost.

**Cause.** A volume was sought in the attached store and at the URL where it was written. A store that had it only as a copy was neither.

**Fix.** The catalogue lists every store that was attached or restored from. The others are asked once the likely ones have failed, or after 250 ms. The list follows the nodes, where `fc1cbfc0` does not read, so it needs no version.

## After `detach`

**Cause.** Once an event was forgotten beyond the shelf, the books dropped the shelf. Every read leads back from the present, and none could cross the gap.

**Fix.** From version 20 the books keep it as a *closed* shelf, which answers only what the gap cannot change.

- A statement or a past balance begins at the wallet's last entry of the period, which has its balance. If the wallet has none, and events had been forgotten before that shelf, the balance is not known, and the answer is a 410.
- A lookup is answered if each leg's end is on that shelf. Otherwise the payment may have come back in the gap, so it is `expired`.
- The export of a period reads with a cursor that says so. Streams keep beginning after the gap, or one that starts over would meet it each time.
- Refunds stay expired, since the gap may have one.

A closed shelf must have every event before its time, since no archive follows it. So a leader now stores a period only once the books' clock has passed its end, and not its own. An entry that was slow to commit could otherwise have been left out of a statement. That was found by reading, and has no test.

To hold the retention back after `detach` would have kept everything, and filled the disks.

## From a new leader

**Cause.** A leader indexes the events beyond the shelf that concern old IDs, such as yesterday's refund of last year's payment. A new one had to read up to a day of events for that. So did the same leader after each volume, since it then dropped its index.

**Fix.** A leader saves its index in the store after each 131,072 events, plus two for each ID in it, and the catalogue names that by hash. The next reads only the events after it. After a volume, lookups use the old index until the new one is built.

| Option not taken | Why |
|---|---|
| Every replica keeps the index | Each would decode all events again, and a restart would still lose it |
| The archive's index keeps those keys | It is a released format, which drops whole tables by date |

With two million events beyond the shelf, the first old lookup after a restart took 0.01 and 0.05 s, and 0.24 s with the saved index deleted. That was a development build on a crowded machine. A day at the target has fifty times as many.

**Tests.** `tests/test_store_history.py`, and `a_new_leader_reads_only_the_events_after_the_saved_index`.

**Cost.** One op for each store that is attached. For each saved index, one op and an object with about 20 bytes for each old ID.
