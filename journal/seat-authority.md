# Who may give out a seat

**Problem.** [Seats](seats.md) made a move safe on one assumption: that the cluster file is right, and that there is one
of it. An outside review broke that assumption in four ways, each with an ordinary mistake.

| the mistake | what happened at `a3ffacb` |
|---|---|
| One machine starts with an edited old file | Its revision was the highest, so it replaced every other copy. No shard had a leader, and the logs called live folders deletable |
| Two newcomers get one seat and generation | Each passed for the other's restart. They completed different majorities, and different entries were committed |
| A machine's old copy comes back | Peers took its calls, and it led at an address that no client knew |
| A replica misses two moves | It turned the newcomers away, and those who could have told it were down |

## The cluster file

The cause was that a number which a person types decided between whole files.

| option | verdict |
|---|---|
| Refuse a file whose generations are lower | Stops this one script. Two operators can still give one generation twice, or each take a seat of the same majority |
| Chain the revisions by hash | Finds a fork, but cannot say which branch has the data |
| Keep the placement on one shard | Every move would then depend on that shard, including the moves that repair it |
| **Each shard commits its own moves, and copies are merged fact by fact** | Chosen |

A generation now rises only by an entry in the seat's own shard. The leader refuses the entry unless the other seats are a majority
that has caught up, and it has one such entry uncommitted at a time. A machine's address has a version that only that machine
raises, as in SWIM. A merge keeps the higher of each counter, so the order in which copies meet does not matter.
Quorums still never change. A replacement that copies its shard before it takes the seat needs only one more condition on that entry.

A folder is now called deletable only by the command that has seen its replacement catch up.

## Twins

Nobody can tell a disk that replaces a dead one from a twin of a living one, so both must fence out what came before.
An empty, copied or old disk therefore makes a *claim*, which is ordered after the generation and travels with it. The safety
argument is at the top of `crates/consensus/src/roster.rs`.

| option | verdict |
|---|---|
| The first disk keeps the seat | A lost disk could then be replaced only by a move |
| Every start claims | It would catch more clones, but every restart would need a second floor, and a bare majority could not give one |
| The claim is one above the highest known | A disk that dies in mid-claim leaves a claim with one peer, which later fences out its healthy successor. A test shows it |
| **The claim starts from the index of a first floor** | Chosen. A later disk gets a later index. It costs a doubted disk one more commit, and each message two more bytes a seat, or about nine once the seat has been claimed |

A clone of a whole volume shows no evidence, and makes no claim. Nothing that it says can give it away, but only one process answers at
the seat's address. So a replica dials each new process of its shard back before it reads from it. That also keeps out an old copy while the real
machine is down, which comparing two callers would not. It costs one idle connection for each pair in a shard. And two replicas no longer talk
if only one can dial the other, because a caller that cannot be dialled looks just like a clone. What is left is a traceless clone at the same address,
where no peer reaches both. [Bug 60](bugs/bug-60-clone-made-no-claim.md) has since closed that under `strict`: a start without a mark claims too.

## Missed moves

Believing any caller with a certificate would let a machine without a seat take one. So the shard seals each move with its secret, and
a replica that was away checks the seal. Our first version took the secret from the books, passed its story and 2,000 seeds, and still
failed on two of four real shards. They had been idle, so the disk did not yet show their first entry as committed. The secret is now also read from the log.
An empty disk has no secret at all, and the simulator left one stranded after all four of its peers had moved. It now asks the other shards.

## A shard that missed every move of another

In seed 20,080,617 shard 1 knew one present replica of shard 0, and that seat moved 120 ms after all faults had ended. Shard 0 knew where shard 1 was, and called it for ten seconds.
Every call was turned away, because only a replica of the same shard could check a seal. Escrow waited for an operator.

| option | verdict |
|---|---|
| Let the simulator's operator step in | Tried, and reverted. It loosened the check |
| Believe any caller with a certificate | A machine without a seat could take one |
| The old holder keeps answering for a while, or is asked as soon as a newcomer calls | Either only narrows the gap. The old holder may be dead, and the other shard may be away for longer |
| Move no seat until every shard knows one that stays | One shard's outage would stop the repair of another |
| Sign the seals, and put each shard's public key in the cluster file | Even an empty replica could check them. But founding a cluster would change the file once for each shard, and every change goes to every server |
| **Each link opens with its shard's seal key, and the books keep it** | Chosen. It costs 33 bytes when a link opens, and one op for each pair of shards and direction |

The key is derived from the shard's secret, so it does not reveal the secret that seals tickets. Whoever has held a seat can now seal a move on any shard. That gives it
nothing new, since it could already seal one on its own shard, and a replica that is heard is believed about every seat.

The extra commit at the start of a cluster broke four stories. They struck a joiner 30 ms after the order, and it had still been copying then only because its first request had happened to be lost.
They now strike it as it starts.

## What else the search found

- `up` accepted another machine's folder, and started empty replicas beside the data. The folder now records its machine.
- `status` with an old file called moved replicas down.
- An interrupted `replace`, run again, could finish without waiting for the replicas that it had already moved.
- A leader that had missed the move of another shard's leader had nobody to tell it. A follower that redirects it now does.
- A review on real processes with TLS found four more:
  - `replace` without `--with`, run again, said "Done" while a replica that it had moved was still down.
  - A machine that learnt of its own new ports was told to keep its live folders only "until" they served.
  - A removal and a dead machine's new address could get the same version, and that machine then never exited. The removal now wins.
  - A machine at a new host had a gateway that no client accepted, and nothing could renew its certificate. `tollgate certify` does.
- Two operators do pick the same port when they move seats to one machine at once. We let that stop one replica and not the cluster, and running the move again repairs it.

## What this class of defect taught

**The simulator's operator never made a mistake, and its network was kinder than the server.** There was one true file, and a
peer was found by its generation and not by an address. A newcomer's first frame even opened a way back to it, which the real server refused. So
100,000 seeds could not see any of these defects. Each simulated host now has its own file and address, and admits a caller by the rule that the server uses.

**A fault that is merely possible is not tested.** With claims removed, 100 seeds that started twins at random all passed. Once the shard was also
split between the twins, 30 of 300 failed. With claims, 4,000 pass.

**A rule in a document is not a guard.** "Never start two processes with the same seat" and "let one person at a time" were both written down. Each
marked a place where the system should have refused.

## A client that knows more than the cluster

Seed 2,017,861 failed the liveness check at `28c8ead`. The operator gives a machine a new address and starts a copy of it there. The copy dies
for good before the shard's majority has that address. The old machine comes back, and its peers rightly take it for the seat's holder, so it leads and the shard commits. But the client
has the later address. A follower keeps telling it that seat 0 leads, and it keeps dialling the dead copy. Merging files cannot help, because the client's own fact is the newer one.
No answer was wrong, but that client could not use the shard. A test on real sockets showed the same.

| option | verdict |
|---|---|
| Keep a new address out of clients' files until the shard has accepted it | A machine serves many shards, so each would have to commit the address. A stopped cluster could no longer be moved whole, and a client can be given an edited file anyway |
| The client hands its newer file to the shard | Any client could then evict a working machine |
| A replica's addresses replace the client's | One replica with a wrong file would mislead the client about every shard |
| Alternate between the two addresses when a dial fails | A copy that runs but reaches no peer would keep the client, because dialling it succeeds |
| **Ask a follower where its leader is** | Chosen |

A follower listens only to the process at the address in its own file, so its address for its leader is one that works. When a leader that followers name has stayed out of reach
for a second, the router asks them for their files, each at most once a second. If one has another address for that seat, the client dials it. That address lasts for one connection
and never enters the client's file, so there is nothing to expire. It is not used if it leads to a machine that the client knows to be removed ([bug 282](bugs/bug-282-follower-led-to-a-removed-machine.md)). An ordinary failover is over before any question is asked, and the protocol did not change.

Our first account of the seed was not quite right. We wrote that the operator had handed the client the new file, but a simulated client has no file: it takes the latest
address that any running replica of the shard uses. In that seed one follower had taken a call from the copy, and the simulator kept that route across the follower's restart, which the
server would not. The defect is real all the same. The story `a_client_finds_a_leader_whose_new_address_the_shard_never_accepted` reaches it without that route.
