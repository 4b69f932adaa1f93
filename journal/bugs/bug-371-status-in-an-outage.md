# Bug 371: the status failed or lied during an outage

**Found by** independent testers of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| With no leader, a valid token got 401 | A replica with an empty disk judged it by its empty books | A replica that has no leader, or any trouble, answers `Undecided` for a token that its books do not list |
| The status and metrics gave 503 beside a live server | The gateway asked eight replicas at a fixed stride | It asks eight at a time, until one gives a verdict or all have been asked |
| While a half-revoked token polled, root saw a serving shard as down | A refusal counted as down, and the survey was shown to all | Such a replica has the trouble `refused`, and that survey is shown only to the same token |

**Cost.** While no shard has a leader, a false token gets 503 and not 401, and every replica is asked about it. A replica that refuses a token still has no figures in that token's status and metrics, and is not counted as up there.

**Tests.** `an_empty_replica_calls_no_token_invalid` and the two after it.

**A follower that had just resumed.** An independent tester of the clients (a model) got a 401 for a valid token from a follower that had been paused and cut off, and still named its leader. No follower can be sure that it has every grant, so now only a leader with a lease calls an unlisted token false. The test is `a_follower_that_has_just_resumed_calls_no_token_invalid`.
That first made `move` and `upgrade` report a follower's doubt in place of the leader's refusal, which CI caught.
