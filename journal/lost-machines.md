# Going on without a lost machine

## The problem

After a power cut, one machine of ten that did not return stopped every shard. Its own shards need a report from every seat, and the others need an answer from those.
The only command that ended the wait was `vouch`, which [turns reconciliation off](bugs/bug-316-advice-named-vouch-first.md). An empty replica in the dead one's place ended it safely, but needs a spare machine with the same address and certificate.

## The options

| option | why it lost, or won |
|---|---|
| A survivor runs a real empty replica for the lost seat | It needs the lost machine's address and certificate, and puts two seats of a shard on one disk. Not built |
| Move the seat first | A move is an entry, and the shard has no leader |
| A leader vacates any seat that has long been silent | Safe, and it would spare the operator after a later power cut. But every long outage would end in a superseded disk, which then cannot complete a bare majority. Not built |
| **The seat is vacant, and counts as an empty disk** | Chosen. Each rule that counts seats already has a case for an empty disk |

## The design

A vacancy is a holder: the last known one, with the highest tiebreak. No disk gets that tiebreak. So it needs no new message and no new stored record. It spreads, is synced and fences like any claim.
It is the *least* holder above the lost one. A higher claim was considered, but a vacancy that only one survivor had heard of could then outrank the machine's own later claim.

A report names the vacancy in place of the seat's process, and only once the sender has synced it. The old rule, that all reports must name the same processes, then proves that every survivor has fenced the lost disk out.
The same names make the inquiry's, and other shards compare them in the same way.

The order is acted on at once or refused, and is never kept. So no old word can strike a later disk.

## Flaws in the first design

The design said only to count the seat as an empty disk. These came from going through each rule that an empty disk's messages trigger.

1. **A late machine could stop its shard for good.** If it had led, its log is the longest, and it is now superseded. That is [bug 277](bugs/bug-277-restored-copy-has-the-longest-log.md), and `lost_after_ms` would have made it common.
   So the survivors leave out the reports of a vacant seat, and that disk returns only through a leader or the override.
2. **An empty disk greets the leader, and a vacancy does not.** The greeting is what makes a leader step down when a majority may have forgotten its successor ([bug 288](bugs/bug-288-replaced-leader-reconciled-its-followers.md)), and what makes restarted peers outwait a lease. Both rules now count vacancies.
3. **Two lost seats and one reboot are a majority without marks.** The shard must ask the others and reconcile, although two survivors never stopped.
4. **The order could destroy the remedy.** If another shard has already told of a commit that no survivor has, fencing out the one disk that holds it helps nobody. That is refused.
5. **One survivor's silence is not the shard's.** Reports now say how long each seat has been silent, and all survivors must agree. That also starts `lost_after_ms` at the last survivor's start.
6. **A shard that has never had a leader** waits for every founder, and the lost one could then never return. That is refused too.

One mistake showed only in a story. With `lost_after_ms`, a replica vacated the same seat again at every poll, and greeted its peers each time. The simulator never finished.

**The worst showed only in random seeds**, 2 of the first 1,500. `lost_after_ms` first asked only that every survivor had long not heard the seat. When a cut ends, that is true of *every* seat, so each replica vacated whichever spoke last.
Three seats of one shard ended vacant, and it needed the override although no disk was bad. This race had been seen in the design, and was wrongly judged to cost only one catch-up.
Now time counts only while a replica runs and hears all three other survivors.

## How long it takes

The stories have four shards, and hid a delay that 64 showed. A shard's seats share out the other shards, and each asks the same seat there. Nobody asked a vacant seat's share, and a question to the lost machine waited for a repeat, 740 ms later.

These are seconds from the command until the last shard completed a safe payment. There were 64 shards of five on ten shared servers, with their gateways and a light load, all on four cores of a busy machine. No acknowledged payment was lost.

| build | seconds | method |
|---|---|---|
| the first | 16.5, 16.5, 19.5 | |
| first paths avoid a lost machine | 4.9, 5.6, 4.8 | alternately with the first |
| also up to three follow-ups, 200 ms apart, to shards whose answers were not enough | 4.4, 5.1, 4.8 | alternately with the one before, which then took 5.0, 5.4 and 5.3 |
| also asks at once on hearing of a lost machine | 3.0, 3.0, 2.9 | alone, and after the server had changed too, so this change's own gain is unknown |

With `lost_after_ms = 3000`, the last build served 3.9 s after the start with 16 shards, and 7.5 s with 64. Each ran once.

As 320 processes on those four cores, the second build missed the aim of 5 s. By its logs, the shards got their leaders over about 8 s. That run was cut short, and later builds were not timed so.

## Reboots in quick succession beside a dead machine

Ten shards of 16 once waited after that. It is the same wait: two disks without marks may both have gone back past a commit that they made with the dead machine, and the two that run cannot rule that out.
Only a new rule could end it with no operator, such as the leader that vacates a long-silent seat, which lost above. Stories now show that the wait is no wider than it must be.
The next machine may reboot as soon as the last one's replica votes, `tollgate lost` ends the wait within a second, and with `lost_after_ms` none of 40 paces needs an operator.

[Bug 323](bugs/bug-323-connections-at-a-start.md) has later figures for 320 processes.

## Waits that were not for the CPU

[Two changes to when a question is repeated](many-shards-start.md#what-the-slow-starts-waited-for) also shorten this. In a model of 64 shards on ten machines with no cost of CPU, all served 3.3 s after the order.
That became 2.5 s when unanswered questions went to the back of the line, and 1.3 to 1.8 s when seats also repeated their questions together.

With 320 processes on four cores of an otherwise idle machine, and their data in memory, `41a7352c` took 3.3, 2.6 and 3.2 s. In turns with it, the new build took 2.2, 2.5 and 2.8 s. Every acknowledged payment and balance was right.
So both meet the 5 s on cores of their own. On four cores of a machine with a load average of 60, `41a7352c` took 11.8 s in one run, and the new build was not run there.

## The store as a witness

`lost_after_ms` loses a commit if two volumes that held it were rolled back without a trace and the third machine is only late. An object store is outside every volume. So a replica that waits for reports reads the last header of its shard's log there (`store/src/ship/evidence.rs`), and that counts as one more known commit. Headers are in the clear, so it needs no key.

| The store | `lost_after_ms` | `tollgate lost` |
|---|---|---|
| has nothing that the survivors lack | goes on | goes on |
| has a commit that they lack | waits | is refused |
| does not answer, or its last object is damaged | waits | goes on |

Going on beside a silent store was considered, since a power cut may take a file server with it. But then the check would be missing exactly when an operator relies on it. It goes by the store's latest writer and not its highest term, or commits that an operator had given up would block every later vacancy.

The first version asked the books for the store's URL, and lost the payment in the test on real processes. The entry that attached the store was the last of the log, and a restarted replica applies that only under a leader, as in [bug 492](bugs/bug-492-activation-only-in-the-log.md). It now looks at the unapplied entries too.

**What risk is left**, by the simulator's stories with two rollbacks and a late machine:

| The commit was made | Without a store | With one |
|---|---|---|
| 1.1 s before the power cut, at 20 phases of the shipping, of which the tests keep three | lost | kept in all 20 |
| just before it | lost | lost |
| 20 s before, while the store took no writes but later answers reads | lost | lost |

At first these stories passed with no store, because only one shard lost power, and the others had heard of the commit within a second.

So the setting stays opt-in, because a stalled store bounds nothing.

**A survivor that had gone back to before `store attach`** knew of no store, checked nothing, and vacated the seat, which lost the payment on real processes. Its peers knew better, but gave their promises without looking. Now the request has the end of the longest log, and each peer promises only once its own store has nothing beyond that. A peer that has not rebooted reads the store when it is asked. Passing the store's URL on was the other option, but no report has room for it, and two survivors may know of different ones.

That leaves a store that *no* survivor has heard of, because the attachment itself was only on the late machine and the two volumes that went back. Those four disks are the same as in a cluster that never had a store. `init --store` rules even that out, since the cluster file then names it.
