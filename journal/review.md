# A reading by someone who wrote none of it

The question was what the simulator cannot see. Its oracle objects to any lost commit, so no seed
goes on to what happens *after* one, when an operator has vouched for a disk and a replica that knew
better comes back. [disks.md](../docs/disks.md) says that it stops as diverged. In three ways it did not.

## Bugs

- **A snapshot joined two histories.** If the leader's log had moved on, the replica fetched the books,
  and only the events after its own last. Its books were right, so digests agreed, but its archive
  had lost transfers in the places of real ones. On real processes it took the lead back and paid a
  resend of 100 again, which both followers skipped. Each piece now comes with the last event that
  both sides should have, and a replica that differs from its leader there stops. A mute replica
  lends nothing, or a diverged one would spread its history.
- **It acknowledged entries that it had never seen.** `raft` answers an append from before the commit
  index with that index. A leader with a shorter log ignored the answer until its log was as long,
  and would then have counted it. An answer now goes no further than what the leader sent or has committed.
- **Its own snapshot vouched for any earlier index,** even in a later term, which no log can hold.

Not closed: a replica whose archive has a lost event that neither its snapshot nor its recorded
commit index covers. A batch must have reached the disk within the last round before it stopped.

Apart from that, **one wrong clock silenced the alert on old escrow.** Receipts were dated by the books'
clock, which never goes back, so their age was 0 until real time caught up. They now bear their own
leader's time. Events still keep the later date.

## Checks that could not fail

Each test that had been rewritten was run against a system broken on purpose.

| test | broken by | failed |
|---|---|---|
| rolling restart | exiting without a drain; handing over without waiting | 3 of 3; 2 of 2 |
| scopes over HTTP | admin may do all; anyone may read; admin may not read | each |
| a shard is away | `effect: none` after a deadline; for a request never sent | each |
| bodies that never end | twice the budget; charging what is announced; never giving back | each |
| a leader moves | no handover | **0 of 3**, now 3 of 3 |
| a replaced replica and a majority | no fencing of generations at all | only on the replica's state: **nothing committed** |

A leader that is fenced out also logs the end of its term before it logs the revision, so the order
showed nothing; the line now says if it was mute. In the last test the only seat that could win no
longer had the old address. A second test gives it that, and commits if the fencing is removed.

The checker had learnt that a refund may fund a transfer, and with it took a refund for a revert's
cause, and an undecided payment within one shard for a refund. Neither can be, and both are breaches again.
