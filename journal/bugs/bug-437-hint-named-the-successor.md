# Bug 437: a hint named the successor of the leader that answered

**Found by** an independent checker of the promises (a model), with seed 120017 of the check from outside.

**How it showed.** One of 6,142 tentative answers had a `Tollgate-Leader` that did not fit its `term`. No money was involved.

**Cause.** The gateway names the leader that it knows as it writes the response. It had heard of a new one just after that answer had come.

**Fix.** A tentative answer gets no hint if the leader that the gateway knows is of another term. Other answers have no term, and in the same race still name the successor.

**Test.** The rule `hints_name_the_leader`. No test stages the race. `nothing_goes_to_a_leader_whose_successor_a_sibling_has_found` checks only that a past term has no leader.
