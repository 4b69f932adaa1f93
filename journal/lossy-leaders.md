# A leader that loses half its messages

**Problem.** A leader whose network came and went, in bursts shorter than an election timeout, kept its followers for ever. Its shard
committed, because every append repairs the last. But a link needs several messages in a row, and a route three floods before that. With the
simulator bent towards such leaders, escrow took over 10 s in 6 of 30,000 seeds, although a good majority stood by.

| option | for | against |
|---|---|---|
| Retry links and floods more often | no change to consensus | It had been [tried twice](routing.md), and only makes the failure rarer. Each retry is also paid for when a shard is really down |
| The leader counts heartbeats that are answered late or never | no new field | A busy follower answers several at once, so slow disks and overload would move leaders |
| The leader hands over | planned, so nothing is reverted | A handover also needs several messages in a row, and the leader cannot know whether the others reach each other |
| **Followers count the heartbeats that never arrive, and the leader gives up its lease** | Only real loss counts. A stalled leader already does this, and the followers elect another only if they are a majority | a counter in each append, and a flag in each answer |

A follower that has missed 16 of the last 64 heartbeats says so, and no longer counts toward the majority that the leader must hear. At
50% loss that takes under two seconds. A minute at 1% and another at 5% moved no leader. None of 30,000 bent seeds now fails.
Leadership does not return to a preferred seat that says so.

## What failed

The liveness check had spared a flapping leader's clients. Once it flapped towards them too, it found two gaps in the first version.

- That version wanted a majority to complain. A leader that reached only one of its two followers never heard the second complaint.
- Two flapping replicas of five took turns, for two seconds each. Such a replica also misses its successor's heartbeats, so it is always
  asking for votes when the lease ends. For four seconds after it has led, it now waits for the others to have their turn.

## What is left

TCP resends what a short outage loses, so on real sockets it shows as delay, and this rule does not see it. There a link loses nothing
either. Messages are lost only with a connection, or when its queue overflows. The rule has been tried only in the simulator.

## What it taught

The check had been excused from this case, on the ground that the leader did commit. An exception in a premise is often
the first sight of a defect, and is worth removing again once that is fixed.
