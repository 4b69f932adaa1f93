# Bug 31: a removed machine undid its removal, and the cluster file's fields had no bounds

**How it showed.** A wiped machine, started with its first cluster file, asked a removed machine for the latest one. That named itself with the highest
version, and the wiped machine passed this on to all. Separately, an admin's zone of 3,000 bytes made every greeting too large for good, a long name
panicked `status`, and port 0 and an edited `root_token_hash` were taken in silence.

**Cause.** A removal was only a version, which a higher one outranked. `up` merged every answer. `Cluster::check` bounded no text.

**Fix.** A removal outranks every version. `up` and the commands that move seats leave out the copy of a machine that any other copy has removed, and stop
if two machines each say that of the other. `bounds.rs` bounds every field, and takes the structs apart so that a new field needs a bound. A restart refuses
another `root_token_hash` or `restored_from`.

**Tests.** `no_version_undoes_a_removal`, `the_copy_of_a_machine_that_another_knows_to_be_removed_is_not_believed`,
`a_field_beyond_its_bound_is_refused_with_a_short_error` and `the_root_token_cannot_be_changed_with_an_editor`.

**A second reading** closed the way back through a seat. A merge used to keep a removed machine that had a seat, because an operator may honestly move one there just as another removes it.
The machine now stays removed. It is listed at `removed.invalid` while a seat names it, so nobody hears or dials it, and `tollgate replace` moves that seat like a dead machine's.
`a_removed_machine_cannot_return_by_sealing_itself_a_seat` used to be expected to fail, and `a_seat_that_reaches_a_removed_machine_does_not_bring_it_back` runs the repair with real processes.
A machine that is deleted by hand from an old copy would now be removed with its seats, so `up` and the commands that move seats refuse such a copy.

**Still open.** A machine with an old file that reaches the removed machine, and none that knows of the removal, still believes it, and passes on the moves that it has forged.
These no longer let it in, but they take seats from their holders, and enough of them end a shard. Checking the seal would not help, since the machine knows the keys.
Refusing files that give it a seat would not either, since it can name any other machine. A fix needs new keys at each removal, and a check of every seal in every merge, which an empty replica cannot make.
`a_removed_machine_cannot_take_a_seat_away_through_one_that_has_not_heard` is expected to fail.

**Cost.** A removed machine's name cannot be used again. Names and zones have at most 64 bytes, and there are at most 2,048 machines, removed ones included; an existing
file beyond that is refused. The digest that replicas exchange has changed (protocol 13).
A move that crosses the removal of its machine leaves the shard one replica short until `tollgate replace` is run again.

**A third reading** followed `removed.invalid` through `replace`, `shrink`, `expand` and a joiner, and found no honest change that it refuses. A move that crossed a removal hung, which was [bug 84](bug-84-move-to-a-removed-machine.md).

**A fourth reading** ran the open part with real processes. No wrong answer was given, but shared servers destroyed their logs, which was [bug 115](bug-115-a-file-destroyed-the-log.md).
The shard now stops with its data intact. In that run it came back once every copy of the forged file and the deceived machine's folder had been deleted.
That repair fails if a replica stayed up long enough to log a forged generation of another seat.

The open part is also wider than we had written. A machine that starts with an old folder dials the removed machine together with the others, and believes whichever answers first.
And the file is only one of three things that it passes on. The others are the holders that every message of consensus names, and its log, which the removed machine can write by posing as its leader.
We found those two by reading. These designs were weighed against all three, and none was built then.

| design | why it fails |
|---|---|
| The machine with the old file refuses the removed one | It cannot. It sees what it would see if that machine were a member and the others were down, and then the two must serve as a majority |
| A replica takes its own shard's seats only from its log, or from a peer of that shard | The deceived machine is such a peer. The log alone would not do, since a replica that missed a move must hear the newcomer before it can get the log |
| Those who know of a removal refuse a copy that lacks it | The removed machine sends its forgeries first, and then the true news of its removal |
| Believe only what two machines say | A shard must be found through one living replica. Two deceived machines would also be enough |
| New seal keys at each removal | Holders, entries, addresses and removals have no seal |
| Record who vouched for each fact, and drop what a removed machine vouched for | It would have to follow votes, holders and entries through every machine that passed them on. Dropping an entry that the machine sent while it was still a member could lose a commit |

So a fix must survive a replica that lies, which Tollgate does not attempt anywhere else. We have not shown that none exists.

**A fifth reading split the open part.** That a machine believes the removed one while none that knows has answered it [cannot be fixed](../no-fix.md#finding-the-cluster).
But there were four ways to be deceived although such machines could be reached, and each is now closed. Each test was seen to fail without its fix.

| how it showed | the fix | the test |
|---|---|---|
| `up` with an old folder started its servers without asking anybody | It first asks three replicas of each other machine, and takes the copies that know of a removal | `a_machine_hears_of_a_removal_before_it_starts_a_server` |
| A running `up` took the file of one replica elsewhere, even before that of its own, and handed it to its servers | It prefers its own replica, and asks all machines before it believes any other | `a_supervisor_that_missed_a_removal_hears_all_machines_before_it_believes_one` |
| A client follows any later file, so the removed machine could divert a survey to itself. A command with an old file also showed it the token | Surveys use a client without a token that follows no moves | `a_command_with_an_old_file_does_not_believe_a_removed_machine` |
| `replace` and `shrink` said "Done" once one leader knew | They wait for every running machine that has a seat, and name those that are down | `a_removal_is_not_done_until_every_running_machine_has_heard_of_it` |

It costs time. While a machine is silent, and does not even refuse connections, each start of `up` takes a second longer and each of those commands two seconds.
A machine whose gateway answers while its replicas do not holds up the end of a removal until it is mended or stopped.
A server that was cut off or paused throughout a removal still believed whichever machine it heard first, until [the file check](#the-file-check).

**An attempt to contain the lies** was built, run with real processes, and taken out again. A copy that lacked a known removal was ignored, and a machine that heard of a removal gave up its own copy for its informant's.

| the case | what happened |
|---|---|
| All seats of a shard are forged, as in the tests | The lies were contained, and the cluster was healthy. The expected failure passed |
| The seats of the deceived replica's peers are forged | Every file was true again, but consensus had logged the forged holders and passed them on. The shard stayed without a leader |
| The forged file also removes a machine that never existed | Each side then lacks a removal of the other's, as after two honest commands at once, and the lies spread as before |
| An honest move crosses a removal | The move was dropped, so `a_seat_that_reaches_a_removed_machine_does_not_bring_it_back` and `copies_agree_once_they_have_met` failed |

So a rule for merging files is not enough, and a fix must be tested against the second case too.

**A sixth reading** found two more ways to miss a removal that others could have told of: [bug 158](bug-158-idle-gateway-missed-a-removal.md) and [bug 159](bug-159-sample-of-seats-that-had-left.md).

**A second attempt quarantined the deceived machine whole.** It too was built, run with real processes, and taken out again. The cluster file recorded when each machine was removed, and until when each had been heard, directly or through others.
Servers and `up` raised that time as they listened, a merge kept the later one, and greetings carried it. A machine that knew of a removal took neither a connection nor a file from one that had heard the removed machine after it.
The only way out of quarantine was to empty the disk. It did not yet cover gateways and clients, nor wait for the time to reach the disk. All runs used shared servers.

| the case | what happened |
|---|---|
| All seats of a shard are forged | The lies were contained. The others served, and the cluster was healthy once the deceived machine had been emptied |
| The seats of the deceived replica's peers are forged | The same. With the quarantine switched off, the lies spread |
| The forged file also removes a machine that never existed | The lies were contained |
| The deceived machine's clock is a minute slow | **The lies spread as before**, since it seemed to have heard them before the removal |
| Nobody lies. Two of a shard's three machines are cut off together with a third, which is replaced meanwhile | **Both were quarantined, and a payment out of their shard never ended.** They alone held a completed transfer, so emptying them would have lost it |

The last case is an ordinary outage of a zone, and Tollgate survives it today. `machines_that_were_cut_off_together_with_a_removed_one_keep_their_payments` keeps it so, and any further attempt must pass it.
[The argument](../no-fix.md#the-lies-of-a-removed-machine) shows that every design must let some lies through or stop some honest shard. The variants that we weighed:

| variant | why it fails |
|---|---|
| Use no clock, and quarantine every machine that did not confirm the removal | It stops the same honest shard, and also one whose two machines were merely switched off |
| Let an operator release a machine | The operator knows no more than the machines do. In the honest case the shard waits for a person, and in the other a release passes the lies on |
| Spare the machines that are a majority of some shard | It rests on clocks as before, and contains nothing once two machines have been deceived |
| Have a majority sign each move, vote and receipt | That is Byzantine consensus, and another system. It would still believe two removed machines that are a majority in an old file |

**What was left then.** No design can rule out lost data or a wrong answer once a machine has been deceived. One narrower thing is not shown to be impossible: to confine the harm to the clients of a single deceived machine, by trusting its clock, by waiting for other shards, or by a second sync.
The quarantine did that, at the price of stopping honest shards. Doing it without that price would mean tracing each holder, vote, entry and receipt to its source, and undoing only those. We know of no way to do that within this consensus.

**A second reading of the argument** found that its first two parts stand, once each was given a missing step. The third claimed that a trusted clock is needed, although it named two ways to do without one, and now claims less.
The reading also found [bug 172](bug-172-supervisor-asked-only-the-removed.md).

**The first cases, run again.** The returning machine and the long zone were rewritten for the present encoding of the file. Each first proves that encoding, and the former demands that the wiped machine ran and the removed one was asked.
With the old encoding both still show the bug on the build that had it, and neither shows it now.

**A third attempt asked for a majority.** A replica took a shard's new seat, or the removal of a machine with a seat, only from that shard's log or from a majority of the seats that it knew there. It was built, and taken out again.
Three replicas ran in memory. A knew that C was removed, B heard only C, and then A and B had to serve together. Each column adds a rule to the one before it. The honest cases are 35 stories about moves and joiners.

| what C gave B | no rule | a file needs a majority | consensus may name no unknown holder | a caller's seal is not believed |
|---|---|---|---|---|
| A file in which A's seat has moved, and so a forged holder | no leader | no leader | contained | contained |
| A call for A's seat, sealed with the shard's key | no leader | no leader | no leader | contained |
| **An uncommitted entry that moves A's seat** | no leader | no leader | no leader | **no leader** |
| An entry that issues 1,000 | money created | money created | money created | **money created** |
| Nobody lies: the stories that fail | 0 | 3 | 9 | 18 |

In the third row B has the longer log, so it is elected and commits the move with A's help. The log then backs the lie. Even the weakest rule strands honest replicas, as in `a_shard_believes_the_newcomers_of_another_when_nobody_is_left_to_tell_it_of_them`.
It was not run with real processes, since it had already failed on both counts. [The argument](../no-fix.md#the-lies-of-a-removed-machine) now covers every rule of this kind.

**A fourth attempt made a returning server wait.** After 2 s without a message from another machine, a server held all messages and asked every machine for its file. It went on when all had answered or after a second, and left out any machine that another had removed.
It ran with real processes: one of five machines was paused while another was replaced, and the removed one then lied. Each case ran once.

| when the others answer the paused machine | today | with the wait |
|---|---|---|
| At once, or after 0.7 s | It is deceived, and passes the lie on | It is not deceived |
| After 4 s | It was not deceived in this run, and we did not find out why | It is deceived, and passes the lie on |

So the wait closes a real way in, but contains nothing: the expected failure stays, and so does every case in the table of the second attempt. It does not help a machine that was cut off together with the removed one, nor its gateway.
All stories passed with that prototype, but 2 of 5,400 seeds missed a deadline. Both had run into [bug 238](bug-238-empty-disk-taken-for-superseded.md), which the wait did not cause.
In seed 4137 a wiped server's three empty disks were taken for superseded ones, and after two reboots each shard waited for the others' word. The seed passes once that fix is added to the prototype.

## The file check

The wait is now finished, in `host/src/file_check.rs`. The first message from another machine after 2 s of silence makes a server ask others for their files, and hold whatever arrives until they have answered or a second has passed.
It merges the files, but not that of a machine which another has removed. Then it hands on what it held, except what came from a removed machine or a former holder.

**Why it is safe.** It only delays or loses messages, as any network may, and merges files that gossip would have brought. Hints that a peer has stopped are not held, so none can overtake a later heartbeat and end a lease.
It ends after four rounds whoever answers, and what was held is then delivered, so it cannot make a server deaf. Answering needs no file check to end, so two servers cannot wait for each other.

| what was wrong with the prototype | what it does now |
|---|---|
| It held messages without bound | It holds 4 MiB, one checked file for each machine, and one newcomer for each seat |
| Every process dialled every machine | It asks four machines for each of its replicas, its shards' own first. With five seats a lone replica asks only its peers, unless they are silent |
| Every answer was a whole file | The file is sent only if its digest differs |
| A file that had waited in a socket since before the removal counted as an answer | Answers repeat the file check's number |
| A pause between reading the clock and reading the sockets went unnoticed | The clock is read afterwards |
| If `up` had just brought the news, the removed machine's messages passed for its successor's | Senders are named by the file that the network had |
| A newcomer that `up` showed was dropped, which could undo the fix of [bug 43](bug-43-shards-lose-each-other.md) | It is held |
| The liar could cancel the truth by removing those who knew | The machine that more have removed is left out. If it is one's word against another's, neither file is taken, and [neither machine is heard](#two-machines-that-accuse-each-other) |

**The tests.** `a_server_that_was_paused_during_a_removal_is_not_deceived` runs with real processes in both layouts, and fails in both without the file check. Three tests beside the code cover the bounds and the last row.
The simulator's servers hold file checks too, but none of its machines lies.

**The cost.** After a pause, a partition or a start that keeps it from hearing others for over 2 s, a server rejoins one round trip later, or a second later while a machine that it asks is down. That second counts against the 10 s after a power cut. Replicas exchange two more kinds of message (protocol 15).
With an election timeout of about 2 s or more, a dead leader's silence can be enough to begin a check, which then waits for that leader's machine. In a cluster of one shard, a timeout of 3 s gave a failover of 4.55 s where it had been 3.05 s.
At 300 ms and at 1.5 s the failover was the same with the check as without.

**A second reading** tried to make the check harm an honest cluster, and to get a lie past it. It found no wrong answer in an honest cluster, and changed only the name, since a roll call is [something else](../roll-call.md).

| the attack | how it was tried | what happened |
|---|---|---|
| A held acknowledgment stretches a lease or passes a barrier | By reading | A lease counts from when the heartbeat was sent, and a barrier needs the echo of its own round |
| A held message crosses a fence or a restart, or one that did not fit leaves a gap | By reading | A link's frames are numbered and name their fence, and a testimony names its inquiry. A message from a former holder is dropped |
| An idle cluster, or a single machine, checks again and again | `an_idle_cluster_makes_no_file_check_even_while_a_machine_is_down` | None checks at all |
| Two machines of three keep each other waiting | `a_bare_majority_makes_one_file_check_each_and_commits_within_2_s_of_meeting_again` | Their seconds overlap. A power cut of a large cluster was not timed again |
| A process for each replica makes too many connections | By reading | Each asks four machines, of which two to four hold its peers. It was not run at scale |
| A stranger begins a check, or answers one | By reading | Both take a machine's certificate. Such a machine can have the file sent for each question, without the limit that gossip has, but within its connection's queue |
| One machine of five returns from a partition while the removed one lies | Real processes in both layouts, with a firewall that dropped its packets for about 20 s | It was deceived in none of 48 runs. Without the check it was in at least 6 of 12. `a_server_that_returns_from_a_partition_does_not_believe_the_removed_machine_that_it_hears_first` keeps the case, in memory |
| One machine of three returns, and the liar's file removes the other | `even_if_the_removed_machine_says_that_the_other_was_removed` | It was deceived, although a machine that knew had answered in time. Neither file was taken, and the liar's gossip then came first. The next section fixes that |

## Two machines that accuse each other

If two answers to a file check each remove the other's machine, the server now hears neither machine: no message, refusal or newcomer. That lasts until its own file has removed one of the two.
The news can come from any third machine, such as the successor that calls with its seal. It can also come from `up`, once only one of the two answers it, or from an operator. `up` already refused to choose between two such machines.

**Why it is safe.** The server only loses messages, as on any network, and takes no fact from the dispute. An honest file names only true removals, so in an honest cluster only two machines that have both been removed can be shut out.
A liar can have a member shut out only if that member has answered with the liar's removal. Until now it could then have had that member removed for good.

**The tests.** `even_if_the_removed_machine_says_that_the_other_was_removed` used to be expected to fail. `a_server_hears_neither_of_two_machines_that_accuse_each_other_until_it_knows_which_is_removed` covers a refusal, a long silence and the end of a dispute.
Both fail without the fix. The case also ran once in each layout with real processes: of five machines, only the liar and the one that it accused answered the paused one for 15 s, and then the liar's successor resumed.
Without the fix the accused machine lost its seat, or the paused one took the forged move. With it nobody was deceived, and the dispute was over about 4 s after the successor's return.
`a_paused_server_believes_neither_of_two_machines_that_accuse_each_other` keeps a shorter case with three real servers. A file check gives up after a time by design, so the test cannot wait for a condition there. It gives the check 30 s, which costs a pause of a minute.
Only the paused server has that long timeout. When all three had it, the other two were still in their own file checks at the end, and the test passed even if a dispute shut nobody out. It now fails then, and also demands that neither is heard.

**The cost.** While the liar keeps answering and no third machine does, the server and the member that knows do not serve together, although they may be a good majority.
No design can avoid that: the server gets the same answers if the two have changed roles, so whichever it chose could be the liar. A restart of the server forgets a dispute.

**A second reading** found three ways around a dispute, and each now has a fix and a test.

- If a server stalled for 2 s just after both had answered, the liar's next refusal ended that check and became the only answer to the next. A check now leaves out the files of machines in dispute. See `the_answer_that_ends_a_stalled_file_check_is_not_believed_if_its_machine_is_in_dispute`.
- The liar could be heard in the very turn in which `up` ended the dispute ([bug 280](bug-280-file-check-merged-a-removed-machines-file.md)).
- Its refusal could pass for its successor's ([bug 292](bug-292-refusal-credited-to-the-new-holder.md)).

It found no dispute that an honest move, `replace` or `shrink` could begin with a member, since that takes a file which has removed the member. That was only read.
The test of the two machines had been changed so that it could end with neither believed. That had cut the liar's time from 200 s to 60 s, and no longer demanded that an undisputed file be taken. Both are restored.
A reader who had not written that compared it with the original: the liar has its 200 s and the same assertions hold. Only a server that believes neither of two accusers may now end without news.

**A further reading** of the same paths found two ways by which a removed machine was believed by one that knew of the removal: [bug 280](bug-280-file-check-merged-a-removed-machines-file.md) and [bug 282](bug-282-follower-led-to-a-removed-machine.md). Both are fixed.

## The bound that a rotation sets

Four attempts had tried to judge what a deceived machine says. A [rotation](../certificate-rotation.md) stops hearing it instead. Every machine that takes part refuses all earlier keys. Those are the removed machine's,
and that of every machine which could still accept the removed one's. So no new lie reaches a machine that has rotated, whatever file it is later started with, and no clock is needed.
It is the variant "quarantine every machine that did not confirm, and let an operator release it" from above. Its price was that an honest shard stops. The operator now chooses the time, and the command refuses to leave out a majority of any shard.

`a_rotation_contains_the_lies_of_a_removed_machine` is the story of the expected failure with real processes, in both layouts, and with a rotation after the removal. It passes. Without the rotation the same steps spread the lie, as `forged_moves_destroy_no_payment` shows.

| what is left | its test |
|---|---|
| Between the removal and the end of the rotation, all that the next section says. Without a rotation, the removed machine can open no connection once its certificate has expired | `a_removed_machine_cannot_take_a_seat_away_through_one_that_has_not_heard` is expected to fail |
| A machine that missed both, and is admitted with the folder in which it was deceived, passes the lies on. `cert admit` says to move that folder aside, but cannot check it | `a_deceived_machine_that_is_admitted_with_its_folder_passes_no_lie_on` is expected to fail |
| That machine can give wrong answers to HTTP clients, and to native clients with an old `ca.pem`, and their tokens can reach the removed machine | None, since [no design ends that](../no-fix.md#the-lies-of-a-removed-machine) for a client that has heard nothing |

A removal now [ends with that rotation](../certificate-rotation.md#a-removal-ends-with-one), and the status is degraded until it has.

## What remains

All of this holds until the certificates are rotated, and afterwards only as the table above says.

**A machine that has missed a removal can still be deceived.** The file check does not help in these cases:

- No machine that knows answers within the second, or the server has heard the removed one all along. That [has no fix](../no-fix.md#finding-the-cluster).
- The machines that lie, or repeat a lie, outnumber those that answer with the truth.
- The server's clock stood still while it was suspended, or it stalls for 2 s more during the check, which ends that check. Or it has just been restarted, and hears the liar within its first 2 s.
- It is the gateway that returns, since that makes no check.

**A deceived machine still passes the lies on.** Forged moves and removals stop shards, and `a_removed_machine_cannot_take_a_seat_away_through_one_that_has_not_heard` is expected to fail.
Forged entries and receipts can create money and give wrong answers. That was shown with replicas in memory, in the third attempt.

**What is left to try.** No fix is left that would end the lost data or the wrong answers, since [no design can](../no-fix.md#the-lies-of-a-removed-machine), and three attempts to contain them have failed.
Three things have not been built. Each would only make the bug rarer or its harm smaller.

| what | what it would gain | what it would leave, or cost |
|---|---|---|
| The operator signs each move and removal, with a key that no machine has | The expected failure would pass, since moves and removals could not be forged | A machine that is deceived could still be given forged entries. Each move would need that key, and the moves in existing files have no signature |
| Let gateways check too, and let a server check when any one machine returns | Fewer would be deceived | A server that was cut off with the liar has been deceived before anybody returns. A gateway hears from `up` within seconds already, passes no file on, and cannot tell a pause from being idle. The liar would still win whenever the others are silent for a second |
| Confine the harm to one deceived machine's clients, by waiting for other shards or by a second sync of each commit | One deceived machine could not spoil a shard that has an honest majority | Its own clients would still get wrong answers, and two would spoil the shard. It would stop honest shards or slow every commit, and we know no way to build it within this consensus |
