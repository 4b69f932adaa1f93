# Bug 45, in part: the set-up that did not finish (not reproduced)

**How it showed.** Twice, on an early build, [opening the wallets did not finish](../shared-server.md#not-explained). Three servers were fully busy and wrote nothing, and a client of an earlier cluster may have been running.

**What was tried.** At `c0f8459`, five shared servers held 64 shards of five with TLS, on four busy cores. `bench` opened and funded a million wallets, while a second `bench` was started again and again with another cluster's certificate, its token, or both.
All six tries finished, in 8 to 10 s.

**What may have caused it.** Several defects that kept a server busy without writing have been fixed since: [work for callers without a token](bug-21-uncounted-work.md), [handshakes without a backoff](bug-44-election-storm.md),
and [funding every wallet under one key](../many-books.md#setting-up-the-wallets). Nothing shows that it was one of them. There is no test, because there is no case to put in one.
