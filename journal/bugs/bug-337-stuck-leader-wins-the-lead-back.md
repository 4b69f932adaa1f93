# Bug 337: a leader whose archive is stuck hands over to the slowest disk, and wins the lead back

**Found by** the simulator. It is an outage, and loses nothing. It has not been seen with the default election timeout.

**How it showed.** Seed 1050073208 failed the liveness check at `35f56a4a`, in a run of 100,000 seeds. The election timeout was 93 ms, and the five disks of shard 3 took 1,000, 37, 177, 194 and 957 ms to sync.
Seat 1 had the quickest disk and a stuck archive. It led in terms 4, 6, 8 and 10, and seat 0 in the terms between them. A client got no commit of its own in 17 s, although three sound replicas reached each other.

**Cause.** Three rules form a cycle of about 4.5 s.

1. A leader that cannot serve hands over after 2.5 s, to the follower with the least latency. But each sample of latency is capped at the election timeout, so a disk of 177 ms looks no better than one of a second. It chose seat 0 each time.
2. A leader says that it is stalled once its own disk has held up a commit for four election timeouts. Seat 0 did so after 372 ms, before its first sync had ended.
3. A follower holds a stall against its leader once that has lasted for three of its own syncs. So seat 1 stood first, and won. [A replica whose archive is only behind may stand](bug-35-stuck-archive.md).

The count of failed handovers from [bug 64](bug-64-handover-to-the-same-follower.md) does not help, because each handover succeeds, and the count ends with the term.

**It is no regression.** The seed passes at `b86fd7a2`, but the story below fails there in the same way.

**Fix.** Among followers that are otherwise equal, a leader prefers the one whose last answer overran the election timeout least. That figure has no cap. On healthy disks it is zero for all, and the choice is as before.

**Test.** `even_if_every_follower_takes_over_an_election_timeout_to_sync`. Without the fix its payment was still refused after 60 s, with election timeouts of 93 and 100 ms, but not with 150, 200 or 300 ms.
