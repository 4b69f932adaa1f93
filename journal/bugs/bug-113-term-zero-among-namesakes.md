# Bug 113: a garbled append could make a follower panic

**How it showed.** The fix of bug 94 gave `mangled_messages_crash_nobody` other schedules, and in one of them the `raft` crate panicked. No honest replica sends such an append.

**Cause.** The crate takes term 0 to match any entry that it lacks, so we refuse an append that follows term 0 beyond our log. But this one pointed into the log, and its entries were namesakes of ours.
Dropping those shortened the log after the check, and the crate then appended beyond its end.

**Fix.** An append that follows term 0 at an index above 0 is refused, unless the replica holds that very position. It costs nothing.

**Test.** `an_append_after_an_entry_of_term_zero_is_refused_although_it_has_namesakes` in `crates/consensus`.

**A second reading** saw that test fail without the fix. A copied chunk cannot do the same, since it is taken only after a position that the log holds. 3,000 more seeds of garbled messages crashed nobody.
