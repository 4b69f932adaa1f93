# Bug 261: a copy trusted its comparison after its donor had gone over to another history

**How it showed.** By reading the fix of [bug 237](bug-237-equal-seam-in-two-histories.md), and then in a test. It needs all that bug 237 needs, and a donor that falls silent during a copy and comes back with the other history.
The asker opened a new stream to the same donor, the seam fitted, and it kept a lost event.

**Cause.** The asker looked at the leader of a donor's books only in the first piece from that donor. It also took any later offer, even an older one, for the source of all that it had compared.

**Fix.** It looks in the first piece of each stream, and in every piece while the donor is behind what was compared. The source only moves forward. Events that a donor had forgotten are compared after all if it comes back with older books.
By itself that would begin more honest copies again. So later books of another leader now count as the same history if the asker's own log holds the source, and holds those books' entry or ends in one of their leader's.

**Why it is safe.** All compared events are events of the source. The source moves only to books that follow from it: later in one leader's log, later in one stream, whose donor's books only grow, or later in a log that the asker holds.
A log that ends in a leader's entry is the beginning of that leader's log, and positions bear a nonce. In any other case the comparison begins again, which discards nothing.

**Tests.** In `replica`, `a_donor_that_has_gone_over_to_another_history_is_compared_again` fails without the first part, and `and_although_its_leader_changes_with_each_donor` without the second.
`a_donor_that_lags_behind_the_comparison_is_checked_in_every_piece` and `events_that_a_donor_had_forgotten_are_gone_if_it_returns_with_older_books` guard the other two rules.
[Bug 291](bug-291-joined-behind-forgotten-events.md) has since replaced the last rule and its test.

**Cost.** A joiner has no log, so it compares again if its stream breaks off across a change of leader, now even with the same donor. No format changes.

**Second reading.** The argument above had two gaps. A source that only moves forward can stay in another history than the stream's, which is [bug 267](bug-267-comparison-credited-to-a-longer-history.md). And one stream's number could cover two loans, which is [bug 271](bug-271-fetches-shared-stream-numbers.md).
Each of the two new guards fails when its rule is taken out. `random_copies` passed 400 fresh seeds before the fixes of this reading and 1,500 after them, with and without joiners. Its archives are in memory, so it makes no read in the background.
