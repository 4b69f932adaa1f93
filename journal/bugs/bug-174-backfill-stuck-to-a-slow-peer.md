# Bug 174: a leader's backfill stuck to a slow peer

**How it showed.** A reading of [bug 168](bug-168-slow-peer-holds-up-a-copy.md) suspected it, and a test showed it. A leader of five had a snapshot and no log, and had to [copy the entries before it](../far-behind.md) to feed a follower that its majority needed.
Two peers had them, and the one that answered first took 200 ms for each read. The first commit took 11.8 s, against 3.6 s with two quick peers. Nothing was lost. By the code, a slow link does the same, and did in the last release.

**Cause.** The leader turned to another peer only after 250 ms of silence. A copy may have 64 chunks, so a peer that was just quicker than that could hold it for 16 s.

**Fix.** Answers no longer put that timer off. So every 250 ms one more peer is asked for the chunk that is awaited, and whoever sends it first is asked for the next. The checks on a copy are unchanged.

**Test.** `a_leader_that_copies_the_log_in_between_leaves_a_slow_peer_for_a_quick_one` in `crates/consensus`, which fails without the fix.

**Cost.** While a backfill lasts, up to four chunks a second, of 4 MiB each, are sent twice. That used to happen only if chunks took over 250 ms. No format changes.

**Second reading.** No mixture of chunks can give a wrong entry, whoever sends them: each must connect, and the last must end in the snapshot's very position. But a peer whose log had parted could now undo every copy, which is [bug 187](bug-187-parted-log-undid-a-backfill.md).
By calculation, duplicates cannot swamp a link that carried the copy before. Each peer that has the entries adds one chunk a second, and where a chunk takes over 250 ms the rate of requests is unchanged. Just below that, several such peers slow the copy severalfold.
