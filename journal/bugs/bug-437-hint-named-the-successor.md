# Bug 437: a hint named the successor of the leader that answered

**Found by** an independent checker of the promises (a model), with seed 120017 of the check from outside.

**How it showed.** One of 6,142 tentative answers had a `Tollgate-Leader` that did not fit its `term`. No money was involved.

**Cause.** The gateway names the leader that it knows as it writes the response. It had heard of a new one just after that answer had come.

**Fix.** The client counts how often it has lost each shard's leader. The gateway reads that count before it sends a request, and gives no hint if it has changed by the response. That replaced a first fix, which compared terms, and so covered only tentative answers.

**Cost.** A request that spans a change of leader gets no hint, even if the successor answered it. The next request gets one.

**Tests.** `a_hint_never_names_the_successor_of_the_leader_that_answered` holds a response back while the leader changes. The rule `hints_name_the_leader` checks real clusters.
