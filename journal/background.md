# Background work is done in slices, and memory is level

**The problem.** A soak's memory crept 10 to 20 MiB after its first quarter hour, and nobody had measured snapshots,
checkpoints, compaction and catching up apart. Percentiles on a shared machine say little, so a probe in the main loop
logged the thread's CPU time for every turn, with one chore at a time switched on. [The figures](earlier-figures.md#work-in-the-background)
are in the documents. Two of the findings came from real machines, and could not have come from the probe.

## What held a thread up

| cause | what we did |
|---|---|
| After a cut, the first write to each bucket copied 35 KB, and a leader kept the copy for 10 s: a second table of wallets every minute | Changed wallets are kept beside a frozen bucket, until they are an eighth of it. A cut that no client asks for is kept for 2 s |
| Summing a cut took 16,384 wallets a turn | 2,048. An audit takes longer, about a third of a second |
| A follower that was behind got up to 4 MiB in one turn, 2 to 5 ms of the leader's time | 64 KiB, plus twice what is new, so that it gains at any rate |
| A donor read and encoded a whole piece in one turn | The piece is as large, for long paths, and is made in 16 turns |
| A snapshot freed all the log before it at once | At most 128 entries a turn |
| A page of history was 256 reads in one turn, and feeds took 8,192 events | 32 reads a turn; one full page of a feed. These were changed on reading the code, and not measured |

With history sliced, a test of floods failed once: bulk reads filled the queue of reads, and a bystander's single one was refused.
Answers that come later probably push back on a flood later. Single reads now have room of their own.

## What held the machine up

On real machines, 15 MB/s in synced pieces of 4 MiB stalled the *network*: 1.2 to 2.4% of a bare probe's round trips took over
4.5 ms. Pieces of 1 MiB cost nothing. The engine syncs a table only when it is whole, and has no hook for that. So a compaction
filter that drops nothing counts the bytes, and we sync the growing tables by their paths every 256 KiB. Rests follow how often
the chore comes up, and end when it falls behind.

Then compaction's CPU showed: a machine's eight replicas compacted in the same seconds, and zeroed their next segments in the
same second. Both now start by lot, and the archive's threads nap after each 200 µs. At 16,000/s the busiest second of
compaction fell from 229 to 153 ms. We expected smaller tables to cut the total, since less is rewritten at the edge. In that one
run they did not: 1,354 ms against 1,420.

Not merging time-ordered keys at all would be better. The engine takes no strategy of ours, and tables that overlap at their
edges each become a run. A third tree for the stragglers would do it, and needs a second anchor in the format. It was not built.

## Memory

The log in memory held everything since the last snapshot, and at 780/s that is some 200,000 tiny entries in a ring that doubles, and is
touched a little further each minute. We take that for the creep, since it is gone now that the log keeps at most 60,000 applied entries,
snapshot or not. Catching up lends live books, so it never needed the log to reach back to a snapshot.

| one shard, 625,000 wallets, MiB | leader | followers |
|---|---|---|
| 780/s, every second minute from the 6th to the 50th | 135-138 | 99-106 |
| 20,000/s, 6.6 million transfers | 128-191, by whether a cut was being kept for 10 s | 102-127 |

The longest turns that were left, 5 to 10 ms with no work in them, were the allocator returning a table's worth of pages.

| at 7,800/s, a cut every 14 s | leader's longest turn | leader's peak |
|---|---|---|
| return pages after a second, the default | 9.3 ms | 164 MiB |
| never | 1.5 ms | 210 MiB, and rising |
| at once | 5.4 ms | 155 MiB |
| **the default, and keep an unasked cut for 2 s** | 3.7 ms, on a busier machine | 162 MiB |

A leader keeps about 25 MiB more than a follower after a flood such as set-up. Shrinking speculation's tables afterwards
changed nothing (131 against 126), and was taken out. Reserving the log's ring at the start broke the fuzzer's limit on memory,
so it is reserved once the log has 2,048 entries.

## The cascade

Bystanders suffered because a leader unwound as fast as it could, 512 reverts a turn at about 8 µs each, on every shard at once.
It now makes 16 each millisecond, or a 128th of those waiting. A volley of withdrawals waits for its level to finish, or slower
unwinding would mean more volleys. [The drill's figures](drill-runs.md#cascade) show the trade: unwinding takes three to five times
as long, and about half as many messages again.
