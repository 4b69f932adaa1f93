# Demanding progress while the faults go on

**Problem.** Three outages were found from outside after 100,000 seeds had passed: slow disks that never elected a
leader, three good disks that waited for a fourth, and escrow held by one dead path. The simulator made all of those
faults. But each ended within three seconds, and progress was checked only after healing, to everything or to a majority
with the rest switched off. A replica that is off is the kindest kind of failure.

| option | for | against |
|---|---|---|
| Watch the ordinary faults, and demand a commit whenever a good majority has lasted 10 s | no new phase | Faults would have to last 10 s, so every seed would cost several times as much, and a majority would rarely be left alone that long |
| Make some faults permanent at random | simple | The oracle must then work out whether any majority is left, under `strict`, moves and doubts. A mistake there passes silently |
| **Choose the majority first, heal only that, and afflict all the rest**, as TigerBeetle's simulator does | The premise holds by construction. The phase starts from whatever mess the other faults have left, and ends as soon as nothing is owed | a second kind of nemesis |

[docs/testing.md](../docs/testing.md#liveness) has the faults and the rules. On a busy machine a seed went from 27 to 44 ms.

## What it found

On the old elections 86 of the first 1,000 seeds failed. Most were the known two, and these were new:

- A leader whose disk hung, and which reached only a bare majority, never stepped down, since it waited for its followers to commit without it.
- A replica that was heard by three others and heard only one of them kept them all giving way to its pre-votes.
- Two quick candidates got a slow voter's pre-vote at the same instant, and split one term after another.
- A replica that could not sync its own vote still raised everybody's term, again and again.
- A leader with syncs of 2.6 s, which reached only a bare majority, was called stalled only for the last moments of each sync, and so kept two quick disks under it.
- A follower's window opened only as it synced, so with syncs of a second it doubled every two seconds, and fifty entries took
  eight seconds. It now opens as appends arrive.
- A disk that was full for a moment stopped its replica seconds later, because the failure to prepare the next segment was kept until that was needed.
- A route could not be found to [a seat that had moved](routing.md).

The three known outages are kept as planted bugs. Of 500 seeds, 99 catch `no-relays`, 24 `election-outruns-disks` and 16 `wait-for-longest-log`.

## Wrong guesses

The first version was wrong about its premise twice. It counted as running a process that had been told to stop. And it counted on a path through a
replica whose move the other shard had not heard of, which that shard must not believe.

We took a third failure for a false alarm, and it was not one. A leader whose network came and went kept its place, and its clients got no answer.
We blamed their simulated connections, which die of one lost frame, and `b5cd51b` spared clients from that fault. This hid a real defect: such a leader
was never replaced, although a good majority stood by. `6cfa2e0` [fixed it](lossy-leaders.md), and `8a66e75` put the fault back.

It also took the client's answer for the commit that is promised. With slow disks in every one of 4,000 seeds, answers took up to 18 s, and 34 took
over 10 s. Those that we traced were chains, such as a power cut, an election, a winner that crashes, and another election, each at several syncs. No
protocol fits any number of those into 10 s. So the 10 s now apply to the commit, and an answer gets some syncs more.
`6a81d51` allowed twenty, which loosened the check far more than the failures called for: in 10,000 later seeds, no answer or receipt needed more than five.
It now allows seven, which is one failover and one commit. With seven, seeds 3,100,000 to 3,119,999 all passed at their first run. In 2,074 cases
among them a good majority had syncs of a full second.

## What it taught

A test of recovery is not a test of availability. Each of these outages was a rule that waited for a particular replica or
path, and was right to wait for a dead one only because the dead are silent. The replicas that do harm are half alive.
And the premise of a liveness check needs as much care as its demand: each false alarm here was a sentence of the
documents that the check had not yet read closely, and the one alarm that we explained away without such a sentence was real.
