# Bug 487: a decline waited for a transfer that had ended

**Found by** independent testers (models).

**How it showed.** An overdraft that named any transfer in `after` was declined 20 ms later than one that named none, so it always missed its budget. The fix of [bug 470](bug-470-funded-chain-rejected.md) did not change that.

**Cause.** A funding's shard gave the same "no" for an ID that it had never seen and for one that it had decided. The first may be a funding that the query has overtaken, so the asker waited 20 ms, and asked again behind a read index.

**Fix.** A shard whose books have decided or barred the ID sends `DelayNews::Ended` behind its reply, and so behind the receipt. That is committed, so it needs neither the wait nor the read index. The query travels beside the roll call, which a rejection still needs. On the spend's own shard it is enough that the ID has been accepted for another payee or rejected, since the decline cannot commit under another leader.

| what we considered | why not |
|---|---|
| Remove the 20 ms | A funding that is sent together with its spend would lose the race, and the spend would be rejected for good |
| Say it in the reply's echoed time, which needs no new message | `f6c168bc` would read it too, but take its query for unanswered, and wait 100 ms |
| Trust another shard's uncommitted decision | Its leader may have been replaced |

**What remains.** An ID that its shard has never seen still costs the 20 ms, on purpose. So does one that is still uncommitted on another shard, and any on another shard before version 19.

**Tests.** The stories in `promptness.rs`, of which one shows that a funding which is sent 10 ms later is still waited for.
