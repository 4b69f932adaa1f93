# Bug 104: the first start of 320 processes on two cores takes more than a minute (open)

**How it showed.** The case of [bug 44](bug-44-election-storm.md) was run again on `68f6263`: an idle `tollgate dev --secure --shards 64` on two cores. After 60 s no shard had a leader, both on a busy machine and on a quiet one.
In a longer run, every shard had a leader after 81 s. There was no storm of elections in that time. `c0f8459` had every leader after 50 s, and the fix of bug 44 alone was calm after 20 s.

**Probable cause.** Since bugs [5](bug-05-founded-again.md) and [63](bug-63-founded-witnesses.md), each founding replica asks every replica of every other shard, four times a second until they answer.
With a process for each replica that takes about 100,000 TLS connections. This has been read from the code, and not confirmed by a count.

**What to try.** Nothing has been tried. One replica could ask for its whole shard, or each could ask a few shards at a time.

**Test.** There is none yet. It should count the peers that a founding replica addresses at once.
