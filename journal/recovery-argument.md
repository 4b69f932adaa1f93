# The recovery protocol, and why it is right

A replica that starts cannot tell whether its disk has gone back in time. This entry has the rules that recovery follows in the hard cases, and the argument for them.
[Old, copied and lost disks](../docs/disks.md) says what an operator sees and does, and [rejoining](rejoining.md) has the options that were tried. The bugs that shaped each rule are linked where it is stated.

## The grace

The grace starts when the replica hears from a majority. Without a mark, it passes only in heartbeats in which a majority has reported, so a pause or a cut within the shard does not use it up. A peer that is itself waiting because of evidence against its disk does not help to get a disk trusted.
With more than eight shards, rebooted replicas share out this asking. With a mark, `vouch` or the override, each asks every shard by itself, for a whole grace.

Evidence against a disk is any of these:

- It is empty, or a checksum fails, or records are missing.
- Its log lacks the write that its [mark](../docs/disks.md#the-mark) or its [gauge](bugs/bug-589-old-bytes-in-the-active-segment.md) names.
- Its files are not the ones that the replica wrote. The replica's identity file must have the same
  inode and change time, and the log's newest segment the same inode and birth time. `cp`, `rsync`
  and `tar` all trip this. So do `chown -R` and `chmod -R`, unless a [mark](../docs/disks.md#the-mark) proves that the disk is current.
- A replica that it can reach knows better: that it has started more often, or had synced a later
  commit. Leaders pass this knowledge on about five times a second, and under load replicas save it
  once a second.

## What a mark shows

A mark names the log's last synced write by position and checksum. The server updates it after each sync, before anything that rests on that sync leaves.

| at a start, the log | the mark |
|---|---|
| ends with the marked write, or with the one after it | vouches for the disk |
| lacks the marked write | proves the disk old, for all the server's replicas. The log records that, so a reboot does not clear it |
| goes further, or is in other files than the marked ones | says nothing, as if there were none |

A mark vouches for a replica only once that replica has rejoined, has synced its start, and [is reconciled](#reconciliation). Otherwise a second restart would hide a rollback that came before the first.

A server that starts where it has no mark, as on another machine, [claims its seats](#twins-and-clones), so the mark that it left behind cannot bring an earlier disk back.
That does not hold if you vouch for it there, or with `strict = false`. Then delete the mark on the first machine.

## Which answers count

After a reboot of most of its machines, a shard waits for every other shard.
Each must answer through all its replicas, or through its leader and a majority. The replicas need not be serving, but they must have heard of each other since they last started, and most must have no evidence against their disks. Each disk that is doubted or has no mark must have claimed its seat. It then takes nothing that was sent to it before.

A shard elects its first leader only once each of its replicas has synced that start.
So disks that are founded in place of lost ones begin nothing while a survivor or a witness might know better.

## Why the other shards' answers are enough

Call the shard that asks S, and one that answers W. The claim is this: **once S goes on, W never commits anything that rests on a commit which S has lost.** A commit of S that no other shard has acted on can still be lost.
The argument covers what W takes from S itself. Money that a third shard passes on to W after W has answered is left to [reconciliation](#reconciliation), which [asks twice](#why-it-asks-twice).

**Whatever rests on S says so.** W learns of S's commits only from frames, and each frame names the last commit of its sender. W's leader logs that position ahead of all that it does on the frame's word.
So every log and every snapshot that holds a credit also holds the position of its debit.
Receipts also bring along the positions that their sender has recorded of third shards, so money that is passed on takes the positions of all its debits with it.
An answer gives the latest such position that the process has seen: in its books, in books that it has fetched, in a frame, or in an entry that it has held or passed on.
S goes on only with a log that reaches every position it is told of. It remains to show that nothing can commit in W which no answer covers.

**No new frame from the lost history is taken.** The question is named after all the processes of S, so it is asked after the last of them started, when the lost history had ended. A leader of W takes only frames that name its present *fence*.
That number is random when it begins to lead, and it changes when it answers. So a frame that it takes later was written after its answer, or after it began to lead, and the lost history cannot have written it. That leaves the entries which W already has.

**A leader and a majority cover those.** The leader has committed in its own term, so no earlier entry that it lacks can ever commit. A majority was still in that term after the question was asked, so no later leader had been elected by then.
A replica counts toward that majority only if it has a floor, and so cannot have forgotten a later term, and only if no answer names a later holder of its seat.

**So do all the replicas.** After a power cut nobody leads, so there must be a second way. Any entry may then commit, wherever it is, and entries move while the answers are collected. So each answer names one process for each seat, and all must name the same ones.
Each of those had started before any of the answers was given, so their predecessors were dead by then. A replica names only processes that it has met, and so takes nothing from a predecessor afterwards.
The pieces that were sent for its own earlier process do not fit, since each process numbers its streams from a random start.
Now take an entry that is in W after the answers, and follow it back from copy to copy. It came from one of the named processes, or from the disk of one. The first of them to have it did not get it from another, nor from a predecessor after answering.
So it had the entry before it answered, and told of it, even if it had dropped it in between.

No step rests on the route of a question or an answer, so they may also be [flooded](bugs/bug-335-helper-cut-from-its-leader.md) among the replicas of S and W.

The argument assumes four things.

1. **One process runs in each seat at a time, in S and in W.** A move or a claim fences the earlier one out. A clone that you [vouch for](#twins-and-clones) breaks this.
2. **Once a replica has met a process, no message of an earlier one in that seat arrives.** A server closes the earlier connection when it hears the next. A meeting [through a third replica](#meeting-through-a-third-replica) has rules of its own for that.
3. **W goes on with the disks that answered.** If most of them are doubted, W is itself waiting for others, and its answers do not count. The answer of a disk that is doubted or has no mark counts only once its peers have synced its claim,
   so a better disk that takes its place is known as superseded, and [its log is left out](#a-disk-that-is-put-back). But the peers' disks may be exchanged too, or the better disk may hold a higher claim that they never heard of.
   W can then commit what rests on a lost commit, and [reconciliation](#reconciliation) keeps it from serving.
4. **Nobody cuts the wait short.** After `vouch` or the override, or with `strict = false`, S waits for no answer and raises no fence.

## Meeting through a third replica

From version 18, two replicas of a shard without a leader exchange their reports through a third if the direct path is silent. The report is the same, and leaves after the same syncs, so it counts for meetings, claims and floors as any other.
It does not show that its author is within reach, so nobody tries to copy that log directly. It counts for the grace only of [a disk that is vouched for](bugs/bug-456-hub-never-stands.md#a-survivor-that-has-restarted), or without `strict`, once [every other shard has answered](bugs/bug-456-hub-never-stands.md#a-disk-without-a-mark).
From version 20 they may also meet [by a longer route](bugs/bug-660-no-route-within-a-shard.md), even through another shard's replicas. The rules are the same, and a log is copied by that route too.

No connection is closed at such a meeting, so assumption 2 needs other grounds. The process is known by *hearsay* until a message of its own arrives directly.

- A relayed report replaces a known process, and any report replaces one known by hearsay, only if it names that very process as its predecessor. A process names only one that it has seen addressed in its own seat. By assumption 1 that one ran earlier, so the known process never goes back.
- Entries are taken only from the known process, as always.
- The pieces of a snapshot name no sender's process. So none is taken from a seat that is known by hearsay.

## Reconciliation

Those first answers cover only the disks that gave them, and a reboot can bring any others. So a leader that is elected after a reboot of most of its shard asks every other shard a second question, and compares their books with its own.
That is a *reconciliation*. It is held only under `strict`, in a cluster of several shards.

Two shards' books *fit* if both of these hold, in each direction:

- **The receipts agree.** The receiver has applied only receipts that the sender has written, and at least all that the sender has settled.
  Each receipt bears the hash of all before it, so this compares the payments themselves, and needs no memory of disks or terms.
- **Neither has gone on without a commit of its own that the other records.** Its books must not skip that commit's term, end the term sooner, or give it to another leader.
  And the log of the shard that answers must reach the commit, which exposes one that has gone on in a lower term. Nor may the one that asks be in a lower term than the commit. If money has passed between the two through a third shard, only these records show it.

Until the books fit, the leader serves no client and sends no payment to another shard, and the status lists it as a candidate.
It shows `awaits_shards`, or `books_disagree` once another shard's leader has contradicted it.
In that case put the disks in again on which the two shards last served together, or [restore a backup](../docs/runbook.md#tollgatechannelhalted).
`vouch` or the override on a majority makes it serve all the same, and a channel whose receipts disagree then halts. A shard with a halted channel needs that word again after each such reboot. So can both shards after one has lost a commit that the other records, as by the override.

The claim is this: **a shard that has rebooted serves only with books that fit those of every shard which serves, then or later.**
Assumptions 1, 2 and 4 above hold here too, and most of a shard's seats must not go back to earlier disks that have kept their marks on other machines. Again S asks, and W answers.

### Who must ask

A new leader reconciles unless a majority, which may include itself, says in its term that it is *reconciled*. So no change of leader ends the wait.
A replica is reconciled if a mark or `vouch` speaks for its disk and no evidence speaks against it, or if it has the override. For any other, that depends on how it rejoins:

| it rejoins | it is |
|---|---|
| on the word of a leader that may serve | reconciled |
| on the word of a leader that may not serve yet | unreconciled |
| without a leader, while most of the shard's disks are doubted, unreconciled, or restarted without a mark | unreconciled |
| without a leader, among a majority that is none of those | reconciled once its disk records a commit of the latest term in which a peer had one |

An unreconciled replica gets no mark, so a restart does not help it. It becomes reconciled when it has a commit of a leader that may serve.
After a reconciliation that must be a further entry, which the leader appends when the books fit, so that each disk records that the term has a commit.
A replica may hold that entry and lose the leader before it hears of the commit. Then a commit of a later leader counts too, if the leaders in between have done no more than begin their terms. That holds [although its log has since passed the entry](bugs/bug-662-skip-undid-a-reconciliation.md), if it has skipped only to a later entry of the same leader.

Two more rules keep a leader from another history from serving unasked:

- A follower says that it is reconciled only once it has seen that the leader holds all its commits. So a disk that returns with [a forgotten, higher term](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md) may win an election, but it must then ask.
- A leader steps down once followers that make a majority have greeted it from disks that are doubted or have no mark. They may all have [forgotten its successor](bugs/bug-288-replaced-leader-reconciled-its-followers.md), so its word would prove nothing.

A reboot is over only once a majority of the replicas that stay up hold the entry which ended its reconciliation. A shard that loses its leader before then asks again.

At a shard's first start its replicas are unreconciled too, so its first leader asks like any other.

### How another shard answers

There are two ways, as for the first question. Nobody waits in a circle, since an election needs only the first answers, and a leader answers while it is itself reconciling.

**W answers through its leader and a majority.** That leader has committed in its own term, and tells of all that it has taken from S, committed or not. It takes no earlier frame afterwards.
A disk that returns to W later cannot add to that log while a majority remembers the term. If no majority does, most disks have been exchanged, and W must ask in its turn.

**Or W answers through all its replicas.** As before, they must name the same processes, and most must be sound. S then goes on if all of these hold:

1. Most of them promise to reconcile, because they are unreconciled or may yet rejoin so. One that holds the entry which ended a reconciliation makes no promise, and nor does one that only has a commit left to record.
   Whatever disk returns to W, no leader that it elects later then serves before it has asked S.
2. Any leader among them has books that fit, since [the promise does not bind a leader that is in place](bugs/bug-287-leader-outlived-its-followers-promise.md).
   So that it cannot pass for a follower, a leader that may serve gives no answer until it has committed in its term.
3. None of their logs rests on anything that S lacks.
4. One of their logs holds all that S rests on, and one reaches the commit of W that S's books record. Or else they have all only gone back, as below.

A log cannot be compared while its replica has commits left to apply or to fetch. S passes over such a replica if its disk is doubted, or if a log that has been compared ends with the same leader and no earlier, and so holds all of it.
If a peer's lineage shows that the peer's log holds all of its own, such a replica names an entry of that log as its end.
Otherwise, from version 20, it [accounts for the end of its log](bugs/bug-255-logs-that-cannot-be-compared.md#a-fix-for-the-replaced-entry), and a log that has been compared must hold the rest. Only applying shows which receipts a log writes, so a replica that cannot find the receipt which S names applies the end of its log to a copy of its books.

**Logs that have only gone back need not hold what S rests on.** If each of them ends before the commit of W that S's books record, W elects nobody, and S would wait in vain.
But S must be sure that W has not served on those logs since they went back. So its books keep the term, nonce and last index of W's last eight leaders, and it checks two things:

- Each log is empty, or ends with an entry of one of those leaders. A log that has gone on under a new leader, or was founded again, does not, whatever the terms and the clocks.
- A majority of the logs are sound, and end within what their leader was known to have written. That exposes a replaced leader which has outlived the rollback and led on.

If either check fails, S waits for W's leader. So it also waits for logs that have gone back past those eight leaders, which is [an open bug](bugs/bug-278-rollback-past-the-lineage.md).
From version 18 a third shard [passes those leaders on](bugs/bug-303-lineage-through-a-third-shard.md) with the commit, for up to 64 shards in a frame, and from version 20 S asks for the rest. S then concludes what it would have if W had told it. Otherwise it keeps just one leader.

### Why it asks twice

Money can move on to a shard that has answered, and its payer can go back before it answers. So the answers must all have held at one moment.
S asks all the shards in *rounds*, until each has answered two in a row through the same leader or the same processes. With only one other shard, one round is enough.

1. **No shard has lost a commit between its two answers.** A volume goes back only across a restart, and a leader steps down if a majority may have gone back.
2. **So when the first of those rounds ended, no shard had such money to pass on.** Its second answer would have shown a commit that S lacks.
3. **No receipt that a shard sent before it went back is taken later.** If that shard had a leader in the first round, its own inquiry had raised the fences against those receipts.
   If it had none, S names it in the second, and each leader raises that fence before it answers. A receipt that came sooner shows in the answer.
4. **A disk that brings the money back comes with a reboot**, so its shard must ask S.

Payments cause at most [one further round](#records-of-a-third-shard). Any other takes a restart in some shard, together with a change of its leader or the lack of one.

### Old records

Books list their last 4,096 terms, so they cannot tell whether they have a commit from before those. Such a record counts as lost, unless it is from before a restore.
So a shard renews its record of another once that is 64 terms old, however quiet their channel.
From version 18, books also [keep](bugs/bug-431-record-older-than-the-listed-terms.md) the leader and end of 256 terms from the one that each other shard has said it records, and judge those as they do the listed ones. From version 20 they keep all since that one, up to 262,144.
If a record is among neither, a reboot of either ends in a wait, although nothing may be lost. Use `vouch` if you know that no volume has gone back.
While the shard whose term was forgotten waits so, a third that has rebooted may wait for it.

### Records of a third shard

Two histories of a third shard T may have paid the same money to S and to W. So a leader's answer names the last commit that it records of each third shard, or has proposed to record, and S compares that with its own record.
The two share a history if they have the same leader, or if the later one's lineage has the earlier one within its leader's entries. A record from before a restore shares one with any from after it.

Any other pair is *in doubt*, whether it is from two histories or only far apart. After its two rounds S then holds another, and asks T about those records. T's answer counts only if one of these holds too:

- One of its logs has all those commits, so they lie in one history. If T answers through its leader, that must be the leader's log.
- It answers through a leader that may serve, and so already fits every shard that serves.

If T has lost nothing, its longest log has them all, though it cannot tell that of [an old record](#old-records). If it has gone back, S waits, and names T in `awaits_shards` or `books_disagree`.
The two rounds held at one moment, so a record that conflicts with S's can appear later only on a disk that returns, whose shard must then ask S.

A promise to ask [does not undo what W has paid out](bugs/bug-438-leaderless-payee-hid-a-second-history.md). So if W answers through all its replicas, each names the records in its books and in the rest of its log.
It marks the end of that list. One that cannot read its log, follows the leader of its last entry, or runs `288e0d4b` does not. Unless it leads or its disk is doubted, S then needs the records from a log that holds all of that one.

## A disk that is put back

A disk is *superseded* once another has [claimed its seat](#twins-and-clones). That other one may have told a rebooted shard what the seat held, so what only the superseded disk holds may be a credit whose debit is now lost.
It may also be a commit that a second disk has forgotten. So under `strict`, in a cluster of several shards, it matters whether a superseded disk has the longest log.

Such a disk counts as merely old if its log only adds entries to the longest of the others, none of which it knows to be committed, and none of which rests on another shard's word, as a credit does.
Otherwise nobody copies its log, and it counts as away. A majority with marks goes on without it after the grace.
After a reboot the shard waits, and shows `superseded_log`. Meanwhile that disk [asks each shard](bugs/bug-277-restored-copy-has-the-longest-log.md#the-fix-for-the-rest) whether it has the latest commit that the disk records of it. A shard W confirms that in one of two ways:

- Most of its logs have the commit.
- All its replicas answer and name the same processes, the longest log has the commit, and so does each that has a floor. The others will take their floors from that longest log.

Once all have, the disk counts as merely old, until its seat is claimed again. So what the stand-in left out of its answers is not lost by the processes of W that confirmed it.
Any later process of W asks a new question. That is answered by this disk, or by a further stand-in, which voids the confirmation, or by a leader and a majority.
If W's disks are exchanged between two histories, the confirmation can mislead, as in assumption 3. But only a shard that has rebooted asks for one, so it must still reconcile before it serves.

## Replicas that share a server

A server keeps one log for all its replicas, and a folder for each with its snapshot and its history. A server of one replica keeps both in the same folder.
The folder records which of the two layouts it has, and the other refuses to start on it. Each replica's disk is still judged alone, and the evidence against
it stays until that replica has caught up, whatever the others do.

| what happened | which replicas have evidence against them | what they keep |
|---|---|---|
| The log is damaged or missing | all | their snapshots and history |
| The log, or the whole folder, is a copy, or the log lacks its marked write | all | everything |
| One replica's folder is wiped, or marked as damaged | that one | nothing. Its records in the log are discarded too |
| One replica's snapshot or history is damaged | that one | its history, if only the snapshot was damaged |
| One replica's history was copied in from another shard, or from before a loss | that one | nothing, since its snapshot shows that the history is not its own |
| Its snapshot was copied in too, from another shard, cluster or history | that one | nothing, since its log shows that the snapshot is not its own |
| A copy was put over its folder, and files of both are left | that one | nothing, unless the files fit together |
| One replica's folder is a copy | that one | everything, but not its records in the log if those begin after the copy's snapshot |
| A replica is missing from an intact log | that one | its snapshot and history, if it has any |

No replica can make the log grow without limit, not even one that is idle, stopped or log-only, because its old records are copied forward.
The log takes at most about three times the room of the records that no snapshot covers yet, plus about 50 MiB. A start reads all of it once.

## When the longest log is on a replica that cannot lead

A starting replica votes for no log shorter than the longest that it has heard of, because the difference may be
a commit that its own disk has forgotten. The holder of that log may be unable to lead: its disk is doubted, or it
reaches too few of the others. So after about a second without a leader, the others copy its entries, through a third
replica if need be, and one of them leads. Meanwhile their status says `missing_entries`. A holder that is heard but
cannot hear counts as cut off after one more grace, and then only what it knows to be committed is waited for.

## Slow disks

A slow disk is never taken for a dead replica. A shard elects a leader and keeps it however long its syncs take, and only
its commits slow down. After a cold start or a failover, the first commit takes four or five syncs, and a client's first
answer one or two more. After a power cut the first commit takes six, because each replica claims its seat. That is within 10 s for syncs of a second. Fast and safe payments then take about two syncs each.
When a sync takes between 0.2 and 2.5 s, the next one starts a twelfth of that time late, so that a burst of writes can share it.
On a shared server that delay holds for the whole log, and a replica does not count its wait for a neighbour's sync against the disk.

A leader is replaced for slowness only if the others could do better: when they have committed without its disk for four
election timeouts and a majority syncs three times as quickly, or when it has committed nothing for 2.5 s and a majority has much quicker disks. Its status
says `stalled`, and that of a replica with a slow disk says `slow_disk`. If most disks stall without warning for longer than six
election timeouts, there is one election. A stalled leader sends new entries only once in each election timeout, so that a candidate can be up to date.

A leader is also replaced if it loses many messages. A follower that has missed 16 of the last 64 heartbeats says so,
and a leader that has no majority without such followers lets the others elect another. Heartbeats that come late are not missed, and one outage counts as five at most.

## A replica that is far behind

A leader keeps only the last 16 to 48 MiB of its log, and at most 60,000 entries. On a shared server it keeps no more than its
[share](../docs/settings.md#a-servers-budget), which is 3 MiB with 64 replicas in 4 GiB. A replica that has missed more must copy
the missing history and the books from a peer, which takes as long as that history is large. The shard does not wait for this.

The replica gives up its old log and *skips* to a recent entry. From then on it is **log-only**: it syncs new entries, so it
counts toward commits, and it votes. It applies nothing, and it does not lead, answer or supply another replica. Meanwhile
it copies the history, and then applies the log that it has kept. Status shows it as `rejoining`, with the code `copying_history`
and the number of events that are left. After a crash it goes on from the last event that it had saved, once its donor has confirmed that this event is from the shard's history.

A replica whose disk was empty, damaged or known to be old skips too, and what it syncs from then on counts. But it has lost its copy of
the history, so **it is a bad disk until it has the history again**, and has no vote until then. If the shard loses its leader and needs that vote, it
waits for the copy, for another replica, or for [the override](../docs/disks.md#the-override). Do not empty or replace another disk before `tollgate status --check` passes.

A skip leaves no commit with too few copies. A replica skips only to an entry that a majority of the shard has on disk *together with
everything before it*. So at every moment, apart from what bad disks have lost:

| what | is on |
|---|---|
| the history up to the latest skip | a majority of the disks, in full. Some of those replicas may be down |
| each later commit | a majority of the disks, as a log entry or as history |

Every majority of good disks therefore includes a replica with the history. If a log-only replica has a longer log than that one, that one
copies the log and then leads, even while it still hears a stalled leader. If every replica with the history is down, the shard has no majority of good disks, and it waits. The
log-only replicas then show `seeking_history`. `trust-disk` does not help, since no replica may lead without knowing which keys have been paid.

A log-only replica holds at most 256 MiB of log in memory, and on a shared server only its share and what it can borrow. While the others make a majority, it makes room by skipping again.
While the shard depends on it, no replica may trim the log. Each then *evicts* its oldest entries from memory, and reads them back from its disk if they are needed. A server stops if such a read fails, and a leader that is too slow at it is replaced.
So the log on the disk grows meanwhile, about as fast as the history does. A replica evicts at most 1,048,576 entries. A log-only one evicts the second half at about 80 a second, which slows its shard down and lets the copy gain.
It does not hold back while it has no leader, or lacks a commit or the first entry of the term. If it reaches the limit and its memory fills up too before the copy is done, **the shard waits for the copy**.

A leader whose log begins at a fetched snapshot copies the earlier entries from a peer, to feed a follower. Of all but the last 256 MiB it keeps only the positions, and asks a peer again as the follower gets there.
It uses such an entry only if it has the position that its log has at that index. It forgets those positions when it stops leading, or after 16 requests in vain. Its snapshot stands in for all of them.

A shared server fetches four snapshots at a time, and sends four. A copy is *needed* if its shard has no leader, or commits only with that replica's help.
A needed copy takes the turn of one that is not, and a donor sends up to four needed copies beside the others.
Once the replica's log is full, so that its shard has slowed down or stalled, its copy goes before the other needed ones in the same way. A copy that has not gained on its shard's history for 30 s gives up its turn.

## A holder that is heard only briefly

A replica may hold a commit without knowing that it is one. So a replica whose disk is about to be trusted copies any longer log that it hears of, from 50 ms into the grace.
That usually takes a round trip and a sync, and the holder may then go away again. If it goes sooner, or its log no longer reaches back to theirs, the others have only heard that its log was longer.
They do not wait for that, because they would hear exactly the same from a leader that died with an entry which it had sent to nobody, and then a healthy majority would wait for ever.

## Two histories

After such a loss the shard has two histories, and the disk may have forgotten whole elections too. Replicas tell the two apart without any clock:

- Every entry bears a random 64-bit nonce of its leader. Entries of two leaders never match, even if both had the same term.
- Every replica keeps the *lineage* of its log, which is the first entry of each leader. So it can check a peer's last commit against its own history, even after it has dropped that part of the log.
  From version 18 it keeps only the last 256 leaders, and 16 from each seat's last known commit on. A commit in a *gap* between those is [left to the history](bugs/bug-45-lineage-grows.md#the-fix).
  Its replica may vote, but neither skips nor copies unless its events fit. If they have been forgotten too, it stops, unless its seat is known to have got further.
- Replicas compare their last commits when they greet each other and before an election. A candidate gets no vote from a replica whose commits it lacks.
  A replica ignores a leader that contradicts its commits, and it stops once a majority does.
- A replica that fetches a snapshot compares its last commit with its donor's. If their histories differ, it takes nothing and asks another.
  Before either side can tell, it may take some of the lost history, and then it too stops as diverged. A joiner whose copy a donor contradicts sets it aside, and copies again. It has promised nothing, so that is safe whichever of the two is stale.

Other shards, clients and feeds go by the term alone, and take the highest for the newest. So whenever a disk is trusted while a peer is silent, or by the override, or while most disks are in doubt, or after a reboot that needs a [reconciliation](#reconciliation), the next term jumps
to the Unix time in seconds, by the latest clock among the trusted replicas that back the candidate. That is the one use that consensus makes of wall clocks.
If the clocks are behind a term that is remembered, the term takes a random step instead.

The new term may then be below a forgotten one. Three more rules keep the new history safe, and in service:

- Another shard that knows a higher term says so, and the leader's shard elects again above it. A client believes a leader in a lower term once the higher one has had none for 3 s.
- The first leader after a disk was trusted answers nothing until a majority has recorded that its first entry is committed. That takes one more sync.
  From then on the stale replica cannot be elected.
- A replica saves a peer's snapshot only once its disk has the lineage that leads to it. A joiner has no log to keep one in,
  so a bad disk does not rejoin if it starts with a commit beyond its shard's log.

## Replacing a replica

A move gives a seat a higher *generation* and a new address. The old replica need not be stopped, or even
reachable: its peers ignore it from then on, and its folder never serves again.

If the old replica is alive, the new one first copies the history and the books, as the shard's *joiner*. A joiner writes no log, has no vote, and counts toward
nothing. Its copy never comes from the replica that it replaces, since the two would later be counted as two copies. If the old replica is dead, the new one starts with an empty folder.

**Either way the new disk has no log, and so it is a lost one.** All the rules above hold for it: it claims its seat, needs a leader or every peer, and has
no vote until it has caught up. A copy only shortens that, from the time that the history takes to a fraction of a second.

Until it has caught up, history included, and has synced that fact, it counts as a bad disk. So a shard gives a joiner the seat only if every other seat has caught up, and
refuses any move unless its other replicas are a majority that serves. Do not empty another disk of a shard that has a joiner, since the move may come at any moment.

## Twins and clones

Two processes may be started as the same replica by mistake. Two rules keep them from both counting.

- **A replica hears only the process that answers at its peer's address.** It dials every new process of its shard back. A clone
  that runs anywhere else is turned away, and the logs at both ends say so. The replicas of a shard must therefore be able to
  dial each other in both directions.
- **An empty, copied or old disk claims its seat** before it takes part, and so does one that has no [mark](../docs/disks.md#the-mark), since it may be a clone of a whole volume.
  A majority of the shard must sync the claim without it, and that fences out every earlier disk, as a move does. This holds even if
  two machines have one address, and each peer reaches only one of them. The earlier one stops with the status `superseded`.
  The process that made the claim may be dead by then, so after a second or two the server starts the stopped replica again, and it claims the seat back.
  Two live disks take the seat in turns until you stop one, and that seat counts as a bad disk meanwhile.
  A starting replica counts that disk among "all its peers" only once they have all heard the claim.
  If the earlier disk leads, its followers confirm the claim only once its lease is over. A replica that has restarted cannot tell, so a shard returns from a power cut no sooner than a lease after its start.

Two cases are left. Twins in a majority of the seats confirm each other's claims, and a seat that is [declared lost](../docs/lost-machines.md) counts as one here, so they can [serve beside originals that they cannot reach](no-fix.md#disks).
And a clone that you [vouch for](../docs/disks.md#after-a-reboot), or that runs with `strict = false`, makes no claim, because a bare majority could not confirm one. If it also has the original's
address, and some peers reach one while the rest reach the other, nobody sees both, and each can complete a different majority. Never vouch for
a cloned volume or machine while its original may still run.
