# Bug 185: a reader could have a leader go through all its lots many times in one turn

**How it showed.** By reading, and then in a test of a leader with 100,001 lots. A token with the read scope asked for a part of a cut that begins beyond the last shard, or for a list of lots that is too long to give.
The leader went through every lot for each request, and served all that had passed one barrier in one turn, up to about a thousand. Payments and heartbeats waited meanwhile. No real cluster has been stalled in this way.

**Cause.** A turn counted such a read by the size of its answer. That had stood for its work until the fixes of [bug 157](bug-157-cut-larger-than-a-frame.md) and [bug 176](bug-176-list-of-lots-larger-than-a-frame.md), since which the answer can be a few bytes.

**Fix.** Both reads are charged for the lots and debits that they look at, so one that looks at many ends its turn.

**Test.** `a_turn_counts_the_lots_that_a_read_has_looked_at_and_left_out`, which failed without either half of the fix.

**Cost.** None. One such read still goes through all lots in one step, as a checkpoint always has.

**Second reading.** Both charges are made before the work or the refusal that they stand for is returned. Nothing was found.
