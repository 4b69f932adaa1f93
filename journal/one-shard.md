# What one shard can do, and a gain that was not one

**The problem.** One shard at the safe tier should do twice what TigerBeetle does. It topped out at about
300,000/s, with the leader's one thread fully busy.

**The profile** was flat but for two things: a fifth of the time in cache misses on the table of wallets,
and a seventh in `memcpy`, which postcard calls for each integer.

**Tried, in `140c19a`.** Touch all of a batch's wallets first, so that their misses overlap, and encode
integers byte by byte. In the profile `memcpy` fell from 14% to 2%. Alternating on a quiet machine,
1 million wallets, goodput a second:

| offered | before | after |
|---|---|---|
| 350,000 | 248,000, 349,000, 303,000 | 310,000, 284,000, 285,000 |
| 900,000 | 187,000, 166,000, 144,000 | 171,000, 161,000, 133,000 |

No gain, so it was removed. The time had moved and not gone: into the loop that fetched the wallets, and
into page faults on fresh buffers.

**What that run did show.** Far past its limit, one shard delivers about half of its best. Requests then
wait for seconds in their sockets, so their keys are older than the newest on disk, the archive can no
longer rule them out by date, and each lookup goes to the index, on every replica. The profile shows that,
and larger tables of transfers in flight; we have not shown that it is the whole cause. A cluster at forty
times its peak is still ten times below this, so it was left.

**What we would try next.** A filter in memory over the last few million keys. Decoding, TLS and the
duplicate check on a second thread. Refusing by the time that a request has waited, not by the count.
