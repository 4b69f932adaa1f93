# Bug 223: a copy joined two histories in one archive if the donor had just forgotten the seam

**How it showed.** By reading, and then in a test. It needs a shard that has lost commits, and a retention. A replica's archive ended with lost events that its books had not applied, as after a broken copy from a stale donor.
Its next donor had forgotten exactly as many events as it had, and that copy broke off too. A third donor was a little behind, and its books still remembered the events that the second had forgotten.
The replica took those books beside the lost events. When the log then decided a key that the lost history had decided too, it skipped that payment as a repeat, and so had wrong books.

**Cause.** The invariant of a copy is that an archive holds one history, which is why one event can serve as the seam. A donor that has forgotten the seam sends none. The asker then gave up its own events only if there was a gap.
Without a gap it appended the shard's events to the lost ones, and every later seam fitted.

**Fix.** An asker gives up its events whenever the donor has forgotten them all, gap or no gap. So it appends only behind a seam that it has compared, or to an empty archive.

**Why it is safe.** An asker with one event fewer always did the same. Books that remember what their archive has dropped neither lead nor lend until they have caught up (bugs [8](bug-08-op-depended-on-archive.md) and [70](bug-70-follower-with-a-gap.md)).

**Tests.** `the_shards_events_are_not_joined_to_lost_ones_where_the_donor_has_forgotten_the_seam` in `replica`, which fails without the fix. `a_skip_to_the_very_next_event_gives_up_the_earlier_ones_for_good` in `storage` shows that the archive on disk can do this.

The seeded test in `replica/src/replica/tests/random_copies.rs` runs real replicas whose disks go back, are wiped and crash at any write, with a retention. It checks their books and events against the history that each has applied.
It fails if the seam is not compared, or if the books do not compare the events that lie ahead of them. At first it missed this bug in 7,200 seeds, since it looked only at the events that the books remember.

**Cost.** None. No format changes.

**Second reading.** The first test passed without the fix, since its power cut also took the lost key out of the index. It now rebuilds the index, and fails without the fix.
The seeded test now also demands that an archive holds one history, and with that it showed this bug within its 60 seeds. A second variant moves seats to joiners, which copy, crash and go back like any other replica.
The fix itself held, by reading also for a crash between the writes of the archive on disk. But the invariant had two more holes: [bug 236](bug-236-donor-dropped-the-seam-after-it-was-asked.md) and [bug 237](bug-237-equal-seam-in-two-histories.md).
