# Reads, polls and payrolls

**The problem.** On ten shared servers, the `wallet` mix at 50,000 transfers a second saturated the thread that runs a server's replicas. Reads were 47% on time,
fast payments 33% and safe ones 22%. The cost was in the number of messages, turns and packets, and in what each turn did.

**How it was measured.** The one machine that we had was too crowded for timings. So most figures here come from a throwaway model, which is not in the repository. It drives
the real `Host` on simulated time, with 64 shards of 5 and the `wallet` mix without declines. A round trip takes about 2.4 ms, a sync 0.6 ms, and 0.1% of packets are lost and hold up
their connection. A turn takes a guessed time for each packet, message and op. Trust its counts. Its latencies only compare one design with another, and it has no limit on a machine's packets.

## Reads

A read needs a read index: an answer from a majority to a message that left after the read arrived. Every append already served for that. But a leader also sent heartbeats at once for
each read, with two rounds of them in flight at most, and those made two thirds of all consensus messages.

The table has ten machines. Counts are thousands a second in the whole cluster, and each heartbeat also has an answer. A read's budget is 10 ms.

| a read waits for an append | heartbeats | followers' turns | packets between servers | read p50, p99 in ms |
|---|---|---|---|---|
| with no reads at all | 0 | 94 | 96 | |
| not at all, as before | 103 | 186 | 213 | 5.8, 8.4 |
| for 2.5 ms | 47 | 137 | 163 | 7.1, 9.3 |
| until a shared tick of 2.5 ms | 66 | 151 | 147 | 6.5, 8.9 |
| **until a shared tick of 3.5 ms** | **46** | **135** | **126** | **6.9, 9.6** |
| until a shared tick of 5 ms | 31 | 120 | 110 | 7.3, 10.7 |
| the tick of 3.5 ms, with two eager followers for rounds too | 31 | 96 | 102 | 7.1, 10.2 |

We chose the longest tick that keeps the budget (`read_wait_us`). The leaders of a server share it, so their heartbeats share packets. Reads now add a quarter of the packets that they did,
and **still almost half of the messages**. We had hoped to cut those several-fold too, and found no way within the budget: a read spends 5 of its 10 ms on two round trips, and appends leave only every 4 ms.

**On real machines 3.5 ms was too long, and the default is 2 ms.** Under load their round trip is longer than the model's, and has a tail. On ten machines, reads were 88% and 89% on time with 3.5 ms,
and 91% to 94% in five runs with 2 ms, counting only the runs whose echo was 97% on time. That cost 3% to 6% more packets. With no wait at all, an earlier build had 98% on quieter hosts, and sent a fifth more packets than it did with a wait.

- **The clock decides only when a heartbeat leaves.** A read is still answered on a majority's word alone.
- **A read on a quiet shard does not wait.** It waits only if another arrived within the last period.
- **We ask three followers, and need two.** With two, every lost packet and every slow answer is the read's, and a hedge leaves too late to help.
- **An append is answered after its sync.** So it says whether a read is waiting, and a follower whose syncs take over 2 ms then also answers at once.
- **The limit of two rounds in flight is gone.** Across zones it made a read wait for up to half a round trip. With 30 ms and no loss, 47% of reads were on time, and now all are.

Putting lazy rounds on the same tick saved 4% more of the packets for 5% more rounds, and is not kept.

## The cost of a poll

We counted instructions in the model with callgrind. We expected to find scans over all links, and an entry encoded once for each follower. There were neither. Instead, every turn of a leader
polled consensus in full: it ranked the followers, worked out when each would be late, and rebuilt the standing. Yet most of those turns are for clients or other shards.

Now a leader's consensus remembers its next timer, and a poll returns at once until then unless something has changed it. Each control has to say so, and one that forgot would be noticed a heartbeat late.
A test found one such, the change of limits. A full poll is cheaper too, and an empty append or an answer with no news does not pass through the `raft` crate.

| millions of instructions for half a second | before | after |
|---|---|---|
| `wallet` mix on ten servers, with reads that wait 2.5 ms: all of the hosts, and their encoding | 4,810 | 3,080 |
| of which polling consensus | 1,450 | 570 |
| `brief` mix with a process for each replica: all | 2,160 | 1,670 |
| of which polling consensus, its timers and the lease | 750 | 280 |

**That did not show in the CPU time of real processes.** Eight shards with a process for each replica took the same time for a transfer, side by side on a crowded machine. In that profile the kernel
has half of the samples and consensus 4%, so [the 9% that a set of one pays](shared-server.md#what-a-set-of-one-pays) is not won back, and cannot be here.

## Payrolls

A salary takes about 13.7 ms in the model. Of that, 9.5 ms is four round trips: the client's, a commit on each shard, and the link between them. Two syncs take 1.2 ms, and the gaps between rounds about
as much. No lazy round, window or budget of frames is on that path, so we found no wait to remove. The danger is the payer's machine, which handles four times the packets of the mean.

The table has forty machines, and one payer that sends 20,000 salaries a second. Packets are thousands a second on the payer's machine, in both directions together.

| | packets | salary p50, p99 in ms |
|---|---|---|
| before | 66 | 13.7, 16.6 |
| the payer's rounds 3.2 ms apart, and not 1.6 | 55 | 14.6, 17.7 |
| the payees' rounds 3 ms apart | 66 | 14.4, 17.6 |
| reports honoured together, once in 1 ms | 57 | 14.2, 16.9 |
| **rounds 2.4 ms apart, and reports once in 1 ms** | **52** | **14.5, 17.4** |
| rounds 3.2 ms apart, and reports once in 1 ms | 49 | 15.0, 18.1 |

At first both waits applied to every safe transfer, which cost those 1.4 ms at p99 for next to no saving. Now they apply only while eight or more safe debits share a round. A fast payment still starts a round after the usual gap.
The trade is a fifth of that machine's packets for 0.8 ms of a salary's 20. It pays only if [packets are what the machine runs out of](packets-and-rounds.md#what-the-machines-allow), which the model cannot show.

**Real machines did not show that gain, so both waits are gone** (they are `afbdc19` and `dd7acd3`). On ten machines, safe payments were 90% and 91% on time with them, and 86% and 88% without.
On forty, with 20,000 salaries a second, their median was 26 ms with the waits, and 23 ms without them and with rounds half as far apart. Those were single runs on crowded hosts, and neither difference is beyond the noise.
We then ran both in turns on the same forty machines. With the `wallet` mix, the safe tier's median was 27.8 and 27.0 ms with the waits, and 27.1 and 26.8 without.

**A mistake.** A leader logs how far a peer has committed whenever that peer's frame makes it propose anything. A report that was put off proposed nothing at that moment, so the witness's record was lost.
The story of a payer's shard that must recognise an old disk caught it.

**Spends that wait for their funding** needed no change. Their p99 in the model is 14 ms for the fast tier and 19 ms for the safe one, against budgets of 20 and 30.
