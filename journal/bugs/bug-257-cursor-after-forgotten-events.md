# Bug 257: a cursor from just after forgotten events named no term

**How it showed.** The fix of [bug 239](bug-239-cursor-from-a-lost-history.md) listed it as a limit. A stream that began with the oldest event kept gave cursors without a term until its first page had ended.
No leader checks such a cursor. So if the shard then lost that event, the reader skipped new ones in silence (F9, D13).

**Cause.** The refusal for forgotten events gave the number to go on from, and not its term.

**Fix.** It gives both, and the gateway and `tollgate watch` go on from both. That refuses no sound cursor, since the term comes from the same table that it is later checked against.

**Test.** `a_stream_that_begins_after_forgotten_events_gives_the_same_cursors_as_any_other` fails without the fix. It stages no loss: it shows that these cursors equal the ordinary ones, which the tests of bug 239 cover.
The simulator's oracle now checks the term in every such refusal.

**Cost.** One more field in a refusal, as part of protocol 15.

**Second reading.** It found no fault, by reading and by the tests of retention. A cursor from a lost history is refused as such before it can be told to skip forgotten events.
The term is still 0 if the last forgotten event came from a backup of format 6, which every replica began with. So it was if that event was older than the table, until [bug 258](bug-258-lost-cursors-that-pass.md) was fixed.
