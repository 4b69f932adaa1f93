# Bug 121: a witness left out the credits that its leader had queued

**How it showed.** It was found by reading the second fix of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). A shard with slow disks had as many rounds in flight as it may, and so held back a credit.
Every volume of the payer's shard then went back across a reboot. The payee's leader answered with an older position, and the payer's shard went on without a debit whose credit was about to commit.

**Cause.** A witness answered from its books and its log. What its leader has decided waits in a queue before it gets to the log.

**Fix.** A leader searches that queue too.

**Test.** The story `a_leader_also_tells_of_a_credit_that_it_has_yet_to_put_in_its_log`. Without the fix, a replica rejoins without a commit.

**Cost.** One pass over the queue for each question.

**Later.** [Bug 127](bug-127-witness-forgets-what-it-heard.md) has replaced that search. A replica now notes what each frame says as it arrives.

**Second reading.** A credit could also be on its way to the witness's leader, or from there to its followers, when they answered. Both created money: see [bug 149](bug-149-late-frame-from-a-lost-history.md) and [bug 160](bug-160-dead-leaders-entry-outruns-the-answers.md).
