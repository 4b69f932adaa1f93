# Bug 375: no backup over a slow link, and chains that did not restore

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** At 8 Mbit/s, `backup` downloaded 100 MB for 21 MB and failed. A chain in nested folders did not restore once it was moved. Nor did one whose middle backup was deleted as the guide allows.

**Cause.** A leader dropped a cut's books after 10 s without a request, and the client took a ping that was queued behind large replies for a dead replica. A base was sought only beside its successor and at its old path. A quiet shard's events were reached only through the manifest of each backup in between.

**Fix.**

- The backup reminds each shard of its books, and then of its events, every 2 s. It uses connections of its own, since a server does not read one whose replies are queued. Audits no longer displace books that a backup is reading.
- A connection that is in the middle of a large reply is not silent.
- A base is sought wherever a move of a common folder could have put it, and is recognised by its ID. That also finds the bases of old backups.
- A manifest has copies of those that only lead to others. They are outside its ID, so `288e0d4b` reads it. A tester found two flaws in the first form of this: a copy hid the place from which the next base is sought, and `--verify` did not check the copies.

The same backup now takes 23 s and 22 MB.

**Cost.** It fetches 32 shards at a time, not 64, which could pass a server's limit for one client. A backup that `288e0d4b` took has no such copies. Each piece must still arrive within 300 s, and the checkpoint's sums within the client's deadline.

**Tests.** `slow_link`, and the last test of `backup_chains`, on real processes.
