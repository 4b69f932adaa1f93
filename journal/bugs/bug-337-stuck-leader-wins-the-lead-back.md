# Bug 337: a leader whose archive is stuck hands over to the slowest disk, and wins the lead back (open)

**This is open.** It is an outage, and loses nothing. It has not been seen with the default election timeout.

**How it showed.** Seed 1050073208 failed the liveness check at `35f56a4a`, in a run of 100,000 seeds. The election timeout was 93 ms, and the five disks of shard 3 took 1,000, 37, 177, 194 and 957 ms to sync.
Seat 1 had the quickest disk and a stuck archive. It led in terms 4, 6, 8 and 10, and seat 0 in the terms between them. A client got no commit of its own in 17 s, although three sound replicas reached each other.

**Cause.** Three rules form a cycle of about 4.5 s.

1. A leader that cannot serve hands over after 2.5 s, to the follower with the least latency. But each sample of latency is capped at the election timeout, so a disk of 177 ms looks no better than one of a second. It chose seat 0 each time.
2. A leader says that it is stalled once its own disk has held up a commit for four election timeouts. Seat 0 did so after 372 ms, before its first sync had ended.
3. A follower holds a stall against its leader once that has lasted for three of its own syncs. So seat 1 stood first, and won. [A replica whose archive is only behind may stand](bug-35-stuck-archive.md).

The count of failed handovers from [bug 64](bug-64-handover-to-the-same-follower.md) does not help, because each handover succeeds, and the count ends with the term.

**It is no regression.** The seed passes at `b86fd7a2`, but the story below fails there in the same way.

**Test.** `even_if_every_follower_takes_over_an_election_timeout_to_sync` is expected to fail, and its payment is still refused after 60 s. It passes once the stuck replica is stopped.
It also fails with an election timeout of 100 ms, and passes with 150, 200 and 300 ms. With the default of 300 ms it passed too when the two middling disks took 310, 400 or 600 ms.
The simulator does not excuse this wait, so a new seed may run into it.

**Why it is left.** It was found after the last change to the code, and it is rare. No fix was tried. The successor could be chosen by `last_latency`, which has no cap.
Or a replica whose archive is behind could refrain from standing against a leader that it still hears.
