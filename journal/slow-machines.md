# A leader leaves a slow machine

## The problem

With [fewer packets](packets-and-rounds.md), five machines held ten times the target's load for a shard. Forty did not: 92% on time.
We had been reading averages. Listed by machine, most leaders were about as punctual as on five, and four or five machines had 20 to 60%
of their transfers late. Their hosts took up to 40% of their CPU away. They did not fail, so nothing moved. Even at the peak, three machines
made two thirds of all that was late. One of those was not slow at all, but led the merchant's shard and another.

A slow follower was already passed over. A slow leader was not.

## What to measure

| signal | |
|---|---|
| Stolen time, or pressure, from the kernel | Direct, but Linux only, and blind to a busy network card or a hot shard |
| How late a timer wakes | Needs a thread that wakes for nothing else, on a machine that is short of wake-ups |
| The time of a sync | Would draw every leader to the quickest disk, though a leader's own disk is hardly waited for |
| The time of a commit | Mostly distance |
| **How much the time of a commit varies** | Costs nothing, and distance drops out. We call it *strain* |

A leader cannot tell from its own strain whether it is slow or everybody is. So strain rides along on the links, and a leader compares
itself with the median. Links also say where every other leader is, so each can count the leaders on its followers' machines, and no
coordinator is needed. The move is an ordinary handover, which reverts nothing.

## Results

Five machines at 25,000/s, one of them also running eight processes that spin. Single runs of 14 s.

| | instant on time | fast | late on the slow machine's shards |
|---|---|---|---|
| `strain_limit_percent = 0` | 94.45% | 90.45% | 22.7% |
| leaders flee | 98.94% | 98.62% | gone within 5 s; all tiers 99.4-99.8% from then on |

On forty machines of which about six were slow, those six were left without a leader within fifteen seconds of the load's start. That and the
other changes of the time took the peak from 95.9-98.3% of instant transfers on time to 99.0-99.1%: see [the comparison](earlier-figures.md#against-earlier-versions).
The changes were not measured apart there.

## What failed

**A herd.** All leaders began to measure at the same moment, so all fled at the same moment, and one machine ended up with four. Shards now take turns
by their number, and a machine that has its share takes one more only from a leader that is half as strained again.

**The mean.** Strain was first the mean time of a round less the least. A machine with 23% late showed only twice the typical, and milder
cases nothing. It is now the gap between the 10th and 90th percentiles. A least difference of 0.3 ms had also let healthy, lightly loaded leaders
flee from noise; it is 1 ms.

**Priorities.** A leader waited for a core as long as it ran, so we tried the scheduler first: a short slice, a better nice value, real-time priority, and
idle priority for the background. Second by second in turns, five machines hinted at a gain, with the median second 1.6% late as it was and 0.7 to 1.7% with each of those.
On forty, changing nothing was best: 7.5% late against 7.9 to 10.8%. The wait only moves, to the network's thread.

## What it costs, and cannot do

A flight downgrades the shard's instant transfers for some tens of milliseconds: a few dozen of them at the peak. A shard whose strain is its own
flees about five times, ever more slowly, before it stays. Leaders go back after two minutes at the soonest, and hosts get well and ill by the minute, so a crowded
cluster sees a few flights a minute. When a fifth of the machines are slow, the rest have two or three leaders each, and are strained by that.
It needs four shards, and 30 rounds a second in each.

## In the simulator

No seed had ever made a leader leave, because a seed's few hundred transfers give no shard 30 rounds a second. Making every seed that busy would multiply the cost of all of them.
So 3% of seeds go on to a new, busy cluster, in which one leader's process waits up to 8 to 16 ms for each turn. Half of those get a fault in the middle of the handover.
In 2,000 seeds, 31 leaders left undisturbed and 22 were struck while leaving. What each seed did before is unchanged.

The first story found a defect. Its four shards paid each other in a ring, and a leader with a strain of 7.6 ms stayed where it was, though the others had 0.2 ms.
Strain only rode on other frames, so that of the shard across the ring waited 5 to 8.5 s for a probe, and two others are too few to compare with.
A busy leader now makes a frame for a peer that has had none for a second. That is at most one frame a second for each pair that is otherwise silent.

Two expectations in those stories were wrong. Between two healthy followers only noise decides, so they cannot name the successor. And an idle leader does not go back after two minutes,
because it measures a follower's jitter on appends and so still remembers the slow machine. It goes back once there has been some load, or when the flight is forgotten.

A test of real processes then failed on a busy machine. Seat 0 had lost its archive, seat 1 stood in and fled to seat 2, and the shard then kept seat 0 waiting as if that had been the slow one.
Only a flight from the preferred seat now delays the return to it.

## A sudden strain

One of five servers was stopped for 10 ms of every 20, at 50,000 a second. A record of each request showed a tenth of all instant payments late until its leaders left, and about 1% afterwards. So the time went into noticing.
That run also had half of all payments late for 0.4 s, a second after the leaders had left, which we did not explain.

Shorter spans would miss a machine that is slow for a part of every second, so they were not built. Instead, two quarters of a second that are both three times as bad as usual count at once. The leaders still wait 0.7 s before they leave.

These runs of 6 s took turns, with one build. The first row also lacks the [grown table of descriptors](failover.md#why-a-kill-cost-the-other-shards-more).

| | the median leader left after, s | the last | the other shards' worst tier, % on time | seconds under 99% | CPU seconds that the host took |
|---|---|---|---|---|---|
| the middle of three seconds | 2.9, 3.2, 2.7 | 3.2, 3.4, 3.2 | 94.1, 97.4, 94.8 | 6, 4, 5 | 1.5, 0.7, 1.3 |
| **also surges** | 1.2, 1.2, 1.4 | 1.4, 2.4, 1.5 | 98.8, 99.2, **78.6** | **4, 4, 6** | 0.3, 0.2, 14.5 |

Leaders leave in under half the time, but **the seconds under 99% are hardly fewer**. In one run of each row, one of the 13 leaders stayed.
By reading, a leader that is last on its machine has no neighbours whose strain could show that the machine is starved, and must wait for an ordinary rebalance.
No long run on a crowded host has shown whether surges cause needless handovers.

## Leaders that left one by one

In two runs at `b86fd7a2`, the thirteen leaders of the starved server left between 1.0 and 3.5 s after the fault, and 6 and 3 seconds fell under 99%. Reading gave two causes.
Those that leave first take with them the evidence that their machine is starved. And a stopped process begins no rounds, so we guessed that few of its rounds are slow, and that their 90th percentile flickers.

We had a machine count as starved for 3 s more, and [weighed each round by its time](patches/strain-by-time.patch). One build ran with both changes and with neither, in turns, for 6 s at 50,000 a second on 32 idle cores.

| | seconds under 99% | the other shards' worst tier, % on time |
|---|---|---|
| neither | 2, 2, 2 | 100, 100, 100 |
| both | 2, 2, 2 | 100, 99.7, 99.7 |

**So they gained nothing that this shows.** The improvement came from elsewhere. Our guess is that [keeping the loops off the disk's core](waiting-for-a-core.md) lowered the typical strain, and with it the threshold. The host was another one too.
The weighing was removed, since it can only make needless handovers likelier. The 3 s stay, because a test shows that the last leader is otherwise left behind.
Two late seconds are the least that these rules allow: a surge takes half a second to notice, and must then last for 0.7 s.
