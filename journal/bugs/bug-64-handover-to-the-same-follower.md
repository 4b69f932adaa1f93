# Bug 64: a leader whose archive was stuck chose the same hopeless successor for ever

**How it showed.** It was found by reading the fix of bug 35. In a shard of five, the leader's quickest follower could reach only the leader. Every handover went to it and failed,
so the shard answered nobody, although three sound replicas could reach each other.

**Cause.** The successor was chosen by its latency alone, and a failure was not remembered.

**Fix.** A leader counts the failed handovers to each follower, and chooses among those with the fewest. That also helps a leader that is being stopped.

**Test.** `it_is_replaced_even_if_its_quickest_follower_cannot_be_elected` in `crates/consensus`, which failed without the fix.

**Cost.** None. Each failed attempt still takes about 3 s.

**Second reading.** A failure was remembered in vain if the hopeless follower alone was caught up. That is [bug 87](bug-87-hopeless-successor-among-slow-disks.md).
