# Retention: forgetting without paying twice

A shard's disk grows by about 70 bytes an event, for good. But the archive is also the memory of every
ID, and an ID that is forgotten is paid again when it is resent. So whatever is forgotten must be
refused, by every replica alike, on the strength of the key alone. That takes a key with a date in it.

## What decides that an event may go

1. **Its own time.** Wrong: a key may be dated later than its event, and would then be forgotten
   while it could still be accepted. Refusing keys from the future does not cure that, since nothing
   refused them before the retention was set.
2. **Each replica's clock.** Then replicas disagree on whether an op decides an ID twice.
3. **A horizon in the books**, raised by an op. The books keep up to 128 milestones, each an event's
   number and the latest date of anything up to it, and forget through the last one that the horizon
   has passed. This is what was built. Safety involves no clock, and the books need no rule about the future.

The books' own clock is not used, because it never goes back: one leader with a wrong clock sets it for good.

One key from the year 9999 would hold the third scheme back for ever, so up to 1,024 such IDs are kept
by name. A key without a date counts as dated 0. That one convention makes "keys must be UUIDv7" the
same rule as "keys must not be too old", and lets one range deletion clear the index of both.

## The leader

- **An accepted transfer must not expire on its way into the log**: the books would refuse it. So the
  leader first stops accepting below a floor, and proposes a horizon no higher than the oldest undecided ID.
- **Between the two it says "ask again", not "expired".** Otherwise the next leader could pay a
  transfer that its client had already given up and made anew.
- **A clock that jumps.** A limit on each step would strand the horizon after an outage, if the limit
  on future keys hung on it too. So the horizon is paced by the monotonic clock, and future keys are
  judged by the wall clock. The first horizon has nothing to be paced from, and takes a client's key as a second opinion.
- **Old escrow does not hold the horizon.** A receipt carries all that its credit or refund needs, and
  one dead shard should not fill the disks of all the others.
- **A backup starts with the very events that are next to go.** So the horizon waits for such a reader,
  within a limit, and a backup that loses the race all the same starts again.

## The disk

Both trees are in the order of time, so whole files are deleted and nothing is rewritten. A compaction
filter would hardly ever run: files that overlap nothing are moved, not merged. Each block of events
says what may be missing, and is durable before any file goes, so a gap is never taken for damage.

Two dev clusters of one shard and three replicas, side by side on a busy machine, 40,000 transfers a
second each. One had a retention of 18 s. The archive of seat 0, in MiB:

| after | 30 s | 60 s | 90 s | 120 s | 150 s | 180 s |
|---|---|---|---|---|---|---|
| no retention | 84 | 175 | 254 | 341 | 436 | 523 |
| retention | 74 | 105 | 112 | 87 | 107 | 142 |

From 45 s on, its three replicas moved between 69 and 142. The 18 s themselves are about 50; the rest
waits for a snapshot, a write and a compaction. One follower was stopped from 60 s to 105 s, and caught
up from a donor that had forgotten all it had. A backup at 135 s was balanced. The load could not tell
the two apart (p99 on the shard 15.7 ms with, 15.1 ms without), but the machine was too busy for that to
show a small cost. A transfer gains a few comparisons.

## Tests

A fifth of the simulator's seeds go on to a life with a retention of 0.1 to 2 s, set under load, with
skewed keys and the same faults; some are then restored. The oracle forgets nothing, so paying twice
breaks the rule that it always did. The black-box checker does not judge those lives.

Its first run failed 134 of 2,000 seeds, and the fault was the simulator's. It counted a transfer as
exposed until the books knew it, which they stop doing; and it began a second restore in the epoch of the first.
