# What no design can fix

Each case here breaks a promise as it was first worded. The argument has one form throughout: two situations look the same to everybody who must act, and the promises demand
different actions in them. Where that is so, Tollgate gives the right answer and not the timely one.

## Disks

**After a reboot, a bare majority waits.** Let C, D and E be up, and A and B dead. C may have merely rebooted, and then the shard should serve. Or its volume may have gone back past a commit that only A, B and C held, and then it must not.
The three disks and all their messages are the same in both cases. A longer grace changes nothing, a note of a clean shutdown goes back with the disk, and the mark ends with the boot.
Only a record that survives both a reboot and a rollback could tell the two apart, such as a counter in a TPM or a service outside the cluster. That record would have to be written with every sync, so it would be one more replica.
The argument stands, and `a_bare_majority_serves_within_10_s_of_a_reboot` is expected to fail.

**Every volume that holds a commit goes back across a reboot.** Each disk then equals a true earlier state, and the cluster as a whole equals one that lost power at that moment, which must return by itself.
This stands only if nobody remembers better. A peer that has heard of the commit refutes the disks, and so does another shard that has recorded it.
This entry used to give up on a shard that knows better but is silent for the whole grace. That was a choice of time over a right answer, and [it has been reversed](bugs/bug-102-long-election-timeout-eats-the-grace.md).
Disks that are all lost and founded again are the same case, with the first start as the earlier state. A client may hold an answer that shows the loss, but the cluster does not know its clients and cannot wait for them.

**Old bytes from the last seconds before a power cut are written into the log's segments, and no other file is touched.** Those files then have their inodes, a time of writing, and a true earlier state. The [gauge](bugs/bug-589-old-bytes-in-the-active-segment.md) exposes older bytes, but the cut has taken back its last steps. An honest log has the same if its last write was torn, and then it must serve. So this counts as a rollback of the volume.

**The only disk that knows better is set aside, and another answers in its place.** Let every volume of shard S go back in a power cut, past a debit whose credit is on one disk of shard T. That replica starts on an empty or an old disk.
All disks and messages are then the same as after a power cut before that debit, in which one disk of T was destroyed or restored. Both shards must return from that, and the true disk may never come back. So S goes on, and the debit is lost.
If the disk does come back, the credit need not be served, and [it no longer is](bugs/bug-182-returning-disk-brings-a-credit-back.md).

**After a reboot of a majority, a shard waits while another is away.** The absent shard may hold a credit whose debit has gone back with these volumes, or it may not. Until it answers, the disks and the messages are the same.
So `a_shard_serves_within_10_s_of_a_reboot_while_another_is_away` is expected to fail. An operator who vouches, or `strict = false`, chooses time instead.

**A first start waits for every replica.** Let A and B have just been founded, and C be away. The shard may be new, and then they should serve. Or A and B may have lost their disks and been founded again, while C holds every commit, and then they must not.
The two disks and all their messages are the same. Another shard can show that this one has run, but not that it never has, since it may have been away or founded again too. So only C or an operator can tell.
Nor may A and B begin on a mere word from C, before its disk holds something that a disk founded later would lack. Let them do so, and let B die. C may have restarted on that same disk, and then A and C are a good majority.
Or C may have committed with B while A was cut off, and then have been lost and founded again. A and C see the same in both cases, so they either wait ([bug 94](bugs/bug-94-never-took-part.md)) or lose that commit ([bug 63](bugs/bug-63-founded-witnesses.md)).
So every design needs one sync of each replica, and then a message from it. `or_although_the_third_has_never_started` is expected to fail. Tollgate needs more than that least, and the excess is [bug 131](bugs/bug-131-first-start-waits-for-all.md).

**A majority returns with stale marks.** Let B and C stop, and let copies of their folders serve with A on other machines. Then those three die, and B and C start on their first machines, whose marks still fit.
Their disks, marks and messages are the same as if the copies had never run, and then they must serve. Only another shard can know better, and to wait for all of them would end the promise that a shard restarts while another is away.
`nor_do_the_stale_marks_of_a_majority` is expected to fail. Without the marks, the two wait.

**A clone of a whole volume at its original's address.** The argument was that each side sees an ordinary restart. Since the mark exists, that is no longer so: a clone has none.
A start without a mark now claims its seat, which fences the original out ([bug 60](bugs/bug-60-clone-made-no-claim.md)). What stands is narrower. An operator who vouches, or `strict = false`, asks that the disk be enough for a bare majority.
Then C', D and E serve without having heard from A and B, who cannot tell this from D and E being dead, and serve with the original C. Vouching is the operator's statement that this is not the case.

**Clones of a majority that cannot reach their originals.** Let A lead, and let C be cut off from A and B. Clones of those two start at the same addresses, on C's side of the cut, where the other shards are too, if there are any.
The three see what they would see if A and B had rebooted when they were cloned, and from that the shard must return by itself. A and B see what they would see if C were dead, and must go on.
The silence of other shards cannot stop A and B, since a shard must also go on while those are down.
So both sides serve. The clones elect a leader within A's lease, and no wait would help, since B keeps renewing that lease. Worse, the two sides commit different entries.
Another shard stops the clones only if it has already recorded a commit that they lack. The same holds if one of the two has an empty disk, since one disk may be lost in a reboot.
These are a majority of bad disks, which no promise covers. `clones_of_a_majority_do_not_replace_a_leader_that_they_cannot_reach` and `nor_do_they_commit_beside_their_originals` are expected to fail.
A second reading found that the argument stands, once it says where the other shards are. With A and B killed first, the same clones elect a leader and no rule is broken, so the tests fail only because the originals live.
The argument does not cover a third party that hears both sides, which could in principle tell them apart.

**A seat runs where its mark cannot be seen, and its earlier disk returns.** The argument was that the stale mark equals that of an honest stop. That is true of the mark, but the peers can know better.
The start elsewhere had no mark, so it claimed the seat, and took part only once a majority of the shard had synced that claim without it. Every majority that the earlier disk can find includes one of those, and it is taken for old.
So bug 60 fixed this too, with the same exception: an operator vouched for the seat in the other place, or `strict` is off.

**A machine is resumed from a snapshot of its memory.** The process and its mark go back together with the disk, so it equals one that was paused, and a paused replica must go on counting.
To treat every long pause as a reboot would cost the promise of service after a pause, and would still rest on a clock that the snapshot has also set back.
A hypervisor can tell its guest, through a VM generation ID, and a server that saw that change could stop and remove its mark. But Linux passes it on only as an event that arrives some time after the process runs again, and not every hypervisor has one.
That would narrow the case and not close it. It was not built.

**No command repairs a halted channel.** Alice is issued 100 and pays Bob 60, on another shard. Hers loses that debit, and an operator overrides the evidence. Bob redeems his 60, and Alice the 100 that her shard shows.
Both are told `completed`, each by a shard that needs no other for it. Now 160 have left a ledger that issued 100. A repair must undo a final transfer, let a balance go below zero, or create 60, and each of these breaks a promise.
Nor can a repair be kept for the cases in which the money is still there. The peer remembers only the receipts, and not what else was lost with them. If Alice had also paid Carol 40 within her shard, the disks would be the same as if she had not,
and a repair that made the audit balance would hide that loss. Only the clients know. So the repair is theirs: a restore, and a replay of their own records, in which the second spending is rejected by name.
[Bug 45](bugs/bug-45-halted-channel.md) has the tests, and `a_channel_that_has_halted_can_be_repaired` is expected to fail.

## Instant payments

**Pending value outlives its dead debit.** An instant debit exists only in its leader's memory, and the payee sees it before anything is on a disk. Let that leader crash just after its offer left.
Until some message arrives or fails to arrive, the payee's shard is in the same state as if the leader lived. So it shows value that nothing backs. The only way out is to show nothing
before the debit commits, which is the fast tier. What can be done is done: the value is never final, it goes at the payer's next term or after `pending_timeout_ms`, and a checkpoint reports it as `unbacked`.

**A revert is told only through a ticket or a live gateway.** Three parties are sure to know of an instant payment: its leader, the gateway that passed the answer on, and the client.
If the first two die, no process of the cluster need ever have heard of it, so none can announce its end. Telling another replica before the answer would cost the round trip that the tier exists to save.
The client therefore holds the record, as a ticket, and is told whenever it shows that.

**A replaced leader can say `tentative`.** An instant answer asks no other replica, so a leader knows that it still leads only from its lease, and a lease rests on clocks that run at about the same rate.
A firewall could once do the same, and [that had a fix](bugs/bug-59-refusal-ended-the-lease.md). Nothing final [rests on the lease](bugs/bug-58-roll-call-trusted-the-lease.md).
The answer promises no more than any `tentative`: its ticket ends `reverted`, and no money moves twice.

**A ticket that is first shown after the retention gets `expired`.** The ticket of a payment that completed and that of one which was lost then meet the same books. This is [bug 103](bugs/bug-103-ticket-outlives-the-retention.md).

## Groups

**A member that is cancelled before its group has come lacks `group` in its event.** To its shard, that cancel is the same as the cancel of a lone payment, and an event never changes. This is [bug 505](bugs/bug-505-cancelled-member-lacked-its-group.md).

## Until version 18 is finalized

**A late freeze or unfreeze can undo a later one.** Let a wallet be unfrozen and then frozen, and let `{"frozen": false}` arrive. In one history it is a sending of the first call that TCP has held up, and in the other it is a new call. The cluster gets the same bytes at the same times.
It must obey the second, since released clients can send nothing else, and any gateway or leader may be `288e0d4b` or go back to it. So it obeys the first.
Calls whose client, gateway and leaders all happen to be new could be protected, but no caller could rely on that. This is [bug 340](bugs/bug-340-late-unfreeze.md). This release no longer serves at that version, so its test is gone.

The same holds for a closing whose resend was refused ([bug 424](bugs/bug-424-late-closing.md)). In any version, a closing that is never sent again cannot be told from a slow one.

**A ticket of version 17 does not say whose it is.** `288e0d4b` may have made it, and the books cannot have recorded a payment that was lost. A token that the list has dropped then looks like a stranger's, which must change nothing.
And a reader that `288e0d4b` has revoked has the same record as a revoked payer, whose revert must be told. This is the rest of [bug 363](bugs/bug-363-revert-untold-and-changing-ids.md), and `so_does_one_from_before_version_18` is expected to fail.

## Gateways

**A gateway that has just started waits 2 s for a shard whose replicas are silent.** Let it start now, and get a request for shard S. In the first history all of S has been paused for a minute, and the request must get a 503 at once.
In the second, S has a leader and serves its clients, but has been cut off from the other shards for a minute, and its packets take a second to reach this gateway. It is merely slow, so the request must be answered.
For that second the gateway gets the same messages in both, and the other shards say the same: that they have not heard from S for a minute. So it either waits in the first history or refuses in the second.
The same holds for any time short of 2 s, and for a minority of S that answers, since that may be what was cut off. A note from the gateway's previous process would not help, since S may have returned since it was written.
Refused connections show that nothing listens now, but not for how long: a majority may have been restarted a moment ago, and a request must wait through that.
Nor is it a fix to accept no connection for the first 2 s. The caller would wait as long, and so would those of every healthy shard.
What can be known is used: a majority that is up says how long it has had no leader ([bug 208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md)). `a_gateway_that_starts_during_an_outage_does_not_wait_for_the_dead_shard` is expected to fail.

## Clocks

**A retention that begins while the clocks are far ahead refuses right keys.** The first horizon is set when a client's key and most of the shard's clocks agree. If they agree on a wrong date, every message and every disk
is what it would be on that date, when the horizon has to move. The shard then tells clients that earlier keys will never be paid, and later forgets which were. So the horizon cannot go back once the clocks are put right.

**Events are misdated while most of a shard's clocks are wrong.** Let two clocks of three say one date, and the third another. The messages and the disks are the same whether the two are wrong or the third is,
and the shard must date its events in both cases. Asking other shards only takes more wrong clocks. This is [bug 213](bugs/bug-213-most-clocks-wrong.md).

**A new hold waits while the clocks of a bare majority differ.** Its answer and its event give `expires_at_ms`, which is the time of the grant plus the lifetime that was asked for. Let two seats of three read 0 and 60, with the third away. Either clock may be the right one, and the messages are the same.
An expiry by the first ends a hold a minute early if the second is right, and so rejects a capture that came in time. One by the second lets a capture through a minute late if the first is right. Both are for good, while a wait loses nothing.
We sketched an op that would lengthen holds by the doubt, up to a minute. It is the second of those errors, and payrolls read a hold's grant from its expiry, so it was not built. This is the wait of seed 1400000216.

**No release can make a period agree while `288e0d4b` may lead** ([bug 350](bugs/bug-350-period-differs-by-leader.md)). Let the clocks have stepped back under `d3b4137`. Replica A replayed that step and has a record of it, and B started from a later snapshot and has none.
`288e0d4b` answers by its own record, does not compare it with its peers', and has no operation that sets it. So A and B give two answers for one complete period while every machine of a later release is down, or before one is installed. Whatever that release then answers contradicts one of them, and a refusal takes neither back.

The only remedy is to keep `288e0d4b` from leading, and that is what finalizing does. Until then any machine may go back to it. Upgraded replicas could agree among themselves sooner, but that would narrow the case and not end it.

## Backups

**A backup in which the last release has joined two histories cannot always be recognised.** Its books hold no hash of their events. Two histories that move the same amounts between the same wallets under other keys lead to the same books,
and a retention forgets the balances from which the kept events would have to be added up. So the joined backup can equal a sound backup of a third history. [Bug 164](bugs/bug-164-joined-backup-was-restored.md) refuses those that contradict their books.

**A store lacks what was committed after it last took anything.** A payment that was answered in that time, and one that was never sent, leave the same store. Only a store that is written before each answer would tell them apart, and payments would then stop with it. Nor does a surviving follower's copy prove a commit, so `recover` only names it. This is [bug 501](bugs/bug-501-last-commits-without-a-majority.md).

**An export cannot bring balances forward across a gap in the history.** [Bug 716](bugs/bug-716-export-across-a-gap.md) has the two histories.

**Events that are missing at the end of a file look like events that never happened.** A stream that was saved whole, and one whose last events a script has dropped, can be the same bytes. `recover` must take the first. Tollgate's own filters therefore [say that they filter](recovery.md), and an earlier release's streams have no runs to lose.

**Escrow whose end is lost must be ended anew.** Let a backup have a debit, and let nothing later survive. The payment may have been credited, or its payee may have closed and sent it back. Both leave the same backup, and the escrow cannot stay for ever, since its channel waits behind it. `recover` names it, and the operator's end of the recovery lets it go on from that true earlier state.
A debit at the end of a saved stream is treated so too. A store's is [refused](recovery.md#a-payment-whose-end-is-lost) instead, since its shards end seconds apart, where a stream's normally end together.

**An earlier release's export does not tell every request.** A capture that takes all that is left, or that fails, leaves the same rows with either `keep`. A reference with the character ESC leaves the same cell as one with the six characters `\u{1b}`. So `recover` names those transfers and applies nothing, until it gets a stream or `--guess`.
No file of that release has a rejected hold's lifetime, so the recovered hold answers a resend with any. One with another lifetime got a conflict before, and now gets the rejection.

## Payrolls

**An earlier release's payroll whose payers have all been corrected.** Wallet A paid a payee under `--key jan`, and now wallet B is to. If B is a correction of A, it must pay nothing. If B is another firm, it must pay. That release recorded no owner, so the ledger is the same in both cases.
The command therefore [pays nobody and asks](runs.md#payrolls-of-earlier-releases), if its token can read A. What no design can do is to decide for the user.

## Finding the cluster

**A machine that has missed a removal believes the removed machine until one that knows has answered it.** Let B have a file that lists it with C, and let no message pass between B and any third machine.
In the first history C is a member and the others are down. B must take C's word. If the two are a majority of a shard they must serve, so B must store the entries that C sends as its leader.
And if the others have been replaced, B must find their successors through C, even with an empty disk that holds no key to check a move with.
In the second history C was removed while B was down, or B has since lost the disk that knew of it. C has kept its certificate, its keys and its disk, so it can send exactly the messages of the first history.
B has the same disk and gets the same messages in both, and so does the same. Waiting longer does not help, since the others may stay away in both. Certificates that expire would only bound the time, and a member's would have to outlast every outage.
A removal cannot be made to wait for B either: seats must be taken from a dead machine while another is down, and B can lose its disk afterwards.
This covers only what B believes meanwhile. [The next section](#the-lies-of-a-removed-machine) is about what it passes on.

**An empty replica whose peers have all moved needs the latest cluster file.** It knows only addresses at which nobody listens. A present member may dial it, but it has lost the key with which it could tell
a true move from a forged one. Believing any caller would let one machine's certificate take over an empty replica's view of the cluster.

**Two shards that know only dead machines of each other need the latest cluster file.** Each knows a finite list of addresses when they part, and all of those machines can die, one after another, before they could have met again.
A shard that refused to move to machines outside the other's list would then have no replica left, and lose its data. So it moves, and no running process on either side has an address that leads to the other.
A directory outside the cluster would only be one more address on the list. If the leaders of the two have never met, they also lack the key, as that empty replica does. [Bug 43](bugs/bug-43-shards-lose-each-other.md) covers the cases in which some gateway still knows the way.

**Some sets of shards must refuse to move most of their seats** ([bug 435](bugs/bug-435-moves-refused-on-healthy-shards.md)). Call a set *free* if its shards may do so while they hear no other shard.
Suppose that two free sets, A and B, share no shard. Cut them apart, and let an operator on each side move a majority of every shard's seats to new machines, and take the old ones out. Each side sees just what it would if the other were dead, so both succeed.
Now let the minority that stayed die, which every shard is promised to survive, and mend the network. Each side knows only dead addresses of the other, so their escrow never resolves, against F8.
So any two free sets must share a shard. Today a set is free if it has most of the shards, or half of them with shard 0. The shards outside any other set are such a set, so not one more can be free.
Another rule could only choose other sets, such as all that have shard 0. An operator's word that the absent shards are down would add knowledge, but so does bringing them back.

## The lies of a removed machine

This is the open part of [bug 31](bugs/bug-31-cluster-file-believed-and-unbounded.md). C has been removed and lies, and A knows of the removal. Shard T is on the machines A, B and E. C led another shard, S, in which none of those three has a seat.
The first and the last argument hold for any design in which a shard takes a receipt on the word of one replica. Asking for the word of a majority would defeat a single removed machine, but not a majority of them.

**If most of a shard has been deceived, data is lost or money is created, whatever happens afterwards.** Let B and E be cut off together with C, from before its removal. C gives them a receipt.
If it is a true one, they must credit it and let the payee spend it. They are a good majority, and for all they can see, C still reaches the rest of S and leads it. If it is forged they get the same bytes at the same times, and so do the same.
Clients have then been told that payments of money which never existed are complete. When the partition ends, A can keep those entries, drop them, or stop for good. The first creates money, and the others take back completed payments.
A rule that looks only at who heard C, and when, must also treat the true receipt as it treats the forged one, and so stops an honest shard or loses its commits.

**One deceived machine is enough for a wrong answer.** If B's file makes B and C a majority of a shard, B [must serve with C](#finding-the-cluster). It tells its clients `completed` for payments that the true shard never sees,
and the true shard may meanwhile spend the same money. Quarantining B afterwards discards those payments.
No rule for removals avoids that file: B's seat may have been moved while B was down, and C's after it, each by a good majority. With bearer tokens, B's gateway also gives C the means to act as its callers at any machine.

**To contain even one deceived machine takes a trusted clock, a wait, or a slower commit.** Let B lead T, while A is cut off from B and E.

1. In the first history C is still a member, and sends B a true receipt. B and E sync it, and B reports the commit, so S releases the escrow and the client is told `completed`.
   B's process is killed before it writes again, and E dies. Then C is removed.
2. In the second history B is paused, E dies, and C is removed. B resumes, and C sends it a forged receipt with the same bytes. B syncs it, and its process is killed.

Now B starts again and meets A, while S cannot be reached. The two have the same disks and get the same messages in both histories, and they are a good majority, which must serve within 10 s.
They must keep the receipt in the first history, or money is lost, and drop it in the second, or money is created. Only the time at which B heard C tells the two apart, and a wrong clock would then decide.
They could wait for S or for E, but then an honest shard with a good majority cannot even give the payee's balance. Or B could sync each commit a second time before it reports it, which tells the two histories apart.

So no design prevents lost data and wrong answers here, and none contains every lie without stopping an honest shard. This does not rule out a design that contains one deceived machine, at one of those three prices.

**No count of who says so can contain a forged move.** Let a shard be on A, B and C, and let A be cut off. In the first history C is a member and leads. It moves A's seat to D, which B syncs, and C and D then commit payments without B. Then C is removed.
In the second C has been removed, and sends B the same messages. Now A meets B, while C and D are away. They must not serve in the first history, since they lack those payments, and must in the second, where they are a good majority.
Only a proof that C cannot make, such as an operator's signature on each move, tells the two apart without one of those three prices. So `a_removed_machine_cannot_take_a_seat_away_through_one_that_has_not_heard` is not shown to be impossible, and the bug counts as open.

**What these arguments leave.** They cover the lost data and the wrong answers of bug 31: no fix can end those, so none is left to try. They do not cover the shards that forged moves and removals stop, which signatures could prevent.
Nor do they cover a machine that is deceived although one that knows could have been asked, or the confinement of a single deceived machine. [The bug's entry](bugs/bug-31-cluster-file-believed-and-unbounded.md#what-remains) lists what could still be built for those three, and what each would leave.

**A sceptical reading** tried four ways around these arguments, and they stand.

- A removal could count only once most of every shard has committed it. But C lies in the same way while the command waits, so that changes only what the command reports. And it would leave the case of one deceived machine.
- Keys could change at each removal. But B has missed the new keys as it has missed the removal.
- Membership could be a lease that most machines renew. But B and C must then stop whenever the others are down, although they are a good majority, and a wrong clock would revive the lease.
- B could believe nobody when it hears a contradiction. That does not touch the arguments, in which B hears none. But it closed a case that they had left, and [was built](bugs/bug-31-cluster-file-believed-and-unbounded.md#two-machines-that-accuse-each-other).
