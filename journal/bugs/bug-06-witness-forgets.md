# Bug 06: a witness that had just restarted missed the credit at the end of its log

**How it showed.** A shard with a rolled-back disk asked the shard that it had last paid. That shard had just restarted and had no leader yet. It answered
with an older position, and the old disk was trusted.

**Cause.** A witness answered from its books. After a start it applies only what its log records as committed, which leaves out the last entries until there is a leader.

**Fix.** A witness also searches the entries that it has not applied. What they say of another shard's commits is true whether or not they commit here. The search has
no limit, so it serves a log-only replica too, and it goes on from where it last stopped, so many askers cost no more than one.

**Test.** The story `so_does_one_that_has_just_restarted_and_has_no_leader_yet`.

**Cost.** The first question to a replica decodes its unapplied entries, which are usually a few.

**Second reading.** The story passed without the fix, because `strict` had become the default and no disk was trusted in it at all. It now turns `strict` off, and fails without the fix.
A truncated log, a log-only witness and a witness of a restored cluster were read, and showed nothing.
