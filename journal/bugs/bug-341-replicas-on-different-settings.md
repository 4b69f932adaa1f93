# Bug 341: replicas ran on different settings

**Found by** independent testers (models), with real processes.

| How it showed | Cause |
|---|---|
| A machine was down while the retention went from 24 hours to 720. It came back, led, and rejected a valid refund as `payment_expired` | A replica kept the settings that it had booted with |
| A move that committed late took every saved file back to 24 hours | Merging ranked settings by the number of moves, and moves raised the revision too |
| While `election_timeout_ms` was being raised, a replaced leader said `tentative` of a rejected payment | A leader took the length of its lease from its own setting |

## The fix

- **Only an operator raises the revision**, and merging goes by that alone. A start still ignores an edit of a copy that has missed a move.
- **The rules are in the log.** A leader takes up a later file at once, and logs its settings in `Op::Configure` ahead of all that it decides by them. Its successors read them from the books. A restore drops them, since the new cluster counts revisions afresh.
- **`strict`, `rejoin_grace_ms` and `lost_after_ms` tighten without a restart.** A replica trusts a disk only after it has heard a majority for the grace, and those peers send it the file meanwhile.
- **Each acknowledgment says how long a lease it grants**, which is one second at most. A replica whose file has ever been revised honours that second after a restart, because its last process may have had a longer timeout.

The remaining settings only pace work.

| Option not taken | Why |
|---|---|
| Follow the gossiped file, and log nothing | The next leader may not have it yet. This is what happens until version 18 is active |
| A second counter in the file, for the settings | `288e0d4b` refuses unknown fields, and `up` writes the file before it knows the version |
| A lease of fixed length | It is too long for a short timeout, and too short for a slow heartbeat |

**Cost.** Two bytes in each acknowledgment, and a log entry for each revision. With a heartbeat of a second or more, an idle leader's lease lapses between heartbeats. Once the file has been revised, a restart that waited 250 ms for a possible lease waits one second. The logged rules and the stated lease need version 18.

**Tests.** `replica/src/replica/changed_settings.rs`, `moves_that_crossed_an_edit_do_not_undo_it` in `wire`, and the two tests of unequal timeouts in `consensus/tests/shard/elections.rs`.

**Still open.** An independent tester of this fix (a model) showed that two files of `288e0d4b` with one revision and different settings survive the upgrade. Each shard then logs the settings of its own leader. A new revision should end that. No fix has been tried, and it has no test yet.

**Unreadable settings.** Under the simulator's fuzzer (`100 --count 500 --fuzz`), a replica started on books with garbled settings, and panicked. Checking each finished copy from a peer did not end that, and we have not traced how they came. Such a replica now logs an error, goes by its file, and forgets nothing.
