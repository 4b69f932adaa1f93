# Bug 701: a disk from after a doubling was called diverged

**Found by** an independent tester of the fixes to doublings (a model). It was left of [bug 558](bug-558-trust-disk-from-before-a-doubling.md), and `fc1cbfc0` has it too.

**How it showed.** One machine had a disk from before a doubling, and the other two were empty. `trust-disk` was run on each. The status asked for a later disk, but when one was brought back, its replicas stopped as `diverged`. The advice was to empty it, which would have given up every later payment.

**Cause.** The empty disks took the order, and the old log won an election. Its leader could never serve, but it committed the empty entry that begins a term. That commit contradicted the later disk.

**Fix.** A replica whose log ends before the last doubling's pause does not stand. Nothing is then added to that log, so a later disk still ranks above it, and serves after `trust-disk`.

That disk counts as superseded, since an empty one has claimed its seat. The usual advice for it is to take it out again. Beside peers that show `predates_doubling`, the status now shows `doubted_majority` for it, as it does if no order came before. Its own log still has the usual advice, which also says to keep the disk.

**Why it is safe.** Not standing is always safe, and the replica still votes and lends its log. It costs no availability either. A doubling is decided only after every shard has committed its pause, so such a log cannot win among honest disks. Where it could win, its leader would never have served.

**What remains.** A disk that was copied within a pause, before its escrow had drained, can still be elected. So can one whose unapplied log does not fit in memory, or one that runs version 19. If a later disk is then called diverged, keep it, empty the shard's *other* folders, and run `trust-disk`.

**Cost.** A replica that awaits its halving and knows of no leader reads its unapplied log, once for each end that this log has.

**Tests.** `test_a_later_disk_still_serves_after_the_empty_ones_were_trusted`. The older test in that file waited for the useless leaders, and now demands that there are none.
