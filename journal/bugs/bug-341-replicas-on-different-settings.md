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

**Tests.** `replica/src/replica/tests/changed_settings.rs`, `moves_that_crossed_an_edit_do_not_undo_it` in `wire`, and the two tests of unequal timeouts in `consensus/tests/shard/elections.rs`.

## Tied revisions

An independent tester of this fix (a model) showed that two files of `288e0d4b` with one revision and different settings survived the upgrade. Each shard then logged the settings of its own leader. Two operators who edit at once can cause the same.

A replica that meets such a file now makes the next revision. Nothing tells which edit was the later, so the longer retention wins, and then `strict`. The digest does not cover the settings, so a replica sends each revision after the first once to each machine that it gossips with. If all those messages are lost, the tie lasts until a restart.

Putting the settings into the digest would have made every digest differ from that of `288e0d4b`. Breaking the tie without a new revision would have left the books' settings as they were, and made `up` refuse the losing file as an edit.

**Cost.** The operator's edit can lose, and must then be made again. The log says that there was a tie.

**Test.** `two_files_with_one_revision_end_as_the_one_that_keeps_more`.

## An ignored edit came back

Another tester edited a copy that had missed a move. Every machine ignored it, but the next `move` merged it by its revision, and so shortened the retention. Commands that move seats now drop such an edit as a start does. A machine with an empty folder that hears no peer cannot know of the move, and still takes the edit.

**Test.** `a_move_spreads_no_edit_that_a_start_would_ignore`.

## Unreadable settings

Under the simulator's fuzzer (`100 --count 500 --fuzz`), a replica started on books with garbled settings, and panicked. A running replica stops before such an entry, but the replay at its next start applied it unread. The replay now stops there too, and a copy from a peer is checked. For a while the replica fell back on its file instead, which could have made it lead by other rules than its shard's.

**Test.** `it_stops_before_settings_that_cannot_be_read`.

## A tie dropped a retention

An independent tester (a model) found that no retention beat any in a tie, although some shards may have begun it by then. Those went on refusing undated keys, while the others took them and `set` showed no retention.

Such a tie now gives the longest retention, 1,000,000 hours. Every shard then demands dated keys, and none forgets. Letting the given retention win would have brought it back after an edit that removed it. Asking whether any shard has begun would race with one that is about to.

**Cost.** Keys must be dated from then on, even if no shard had begun. One of the two edits asked for that.

**Tests.** `a_tie_drops_no_retention` and `nor_does_it_bring_a_short_one_back`.

## Three edits with one revision

The two that met first made the next revision, and the third took that for an operator's, even if its own retention was longer. A made-up revision could also tie with the operator's next one.

So replicas no longer make revisions. A merge joins the settings of one revision: the retention is the longest, and the rest comes from the edit that ranks highest without its retention. Any order gives the same result. A leader joins its file with what the books have logged, and logs the result if that is news. The digests that replicas keep telling each other now cover the settings. Before version 18 only one in eleven does, since `288e0d4b` answers each of those with its whole file.

Two things had relied on the new revision:

- `up` refuses other settings under a known revision, which would now keep the loser's machine down. It notes the edit that it was started with in `cluster.given`, and accepts that one again.
- A server watches its file, and would now have spread an edit whose revision was not raised. It drops such an edit, as a start does.

| Option not taken | Why |
|---|---|
| Send the file once to each machine after each change | We built that first. Replicas that shared a machine never agreed, and one lost message would have left a shard behind |
| Mark the made-up revision | `288e0d4b` refuses a new field |
| The edit with the longest retention wins whole | Two others can join into a longer retention than any, so the order would matter |
| `up` accepts any edit that would lose | An operator who forgot to raise the revision would often get only a warning |

**Cost.** The result can mix two edits, and a replica of `288e0d4b` takes it only once it is upgraded. `up` refuses a losing file on a machine that was not last started with it.

**Tests.** `edits_merge_alike_in_any_order_and_however_often`, `a_tie_of_three_edits_keeps_the_longest_retention_whichever_two_meet_first`, `a_successor_goes_by_every_tied_edit_that_was_logged_and_logs_its_own`, and on real processes `three_edits_with_one_revision_end_as_the_longest_and_their_machines_start_again`.
