# Nothing is set aside for a token until a leader has vouched for it

## The problem

A stream took its places, one for each shard, and then asked the leaders whether its token was good. That took a round trip, or 1.5 s if a
shard was down. On 64 shards, 100 connections with a false token had 47 of a real reader's 60 tries refused, and all of 20 with one shard down.
The stream is how clients hear of reverts.

The budget for large bodies had a check in front of it, but that let in any genuine token whatever its scopes, a revoked one for a minute, and
a false one whenever no replica answered. And anybody could hold every connection. All three were listed in the limits, and none was fixed.

## The options

| option | why or why not |
|---|---|
| Take the places after the leaders have answered | It fixes streams alone, and each false token still costs a request to every shard |
| Remember false tokens | A flood uses a new one each time |
| Give the gateway the tokens' hashes | It would need an authority of its own to fetch them, which it has never had |
| **Ask one leader whether the token has the scope** | Chosen. It is one small request, `Authorize`, and a second shard is asked only after 100 ms |

The old check let a request in when nobody could be asked, so that a payroll would not be refused for it. That was a wrong guess about what
is at stake: if no leader of any shard answers, the payroll cannot be paid either. So it is now refused with a 503.

A yes for the `transfer` scope is remembered for 5 s, so that a run of batches does not pay a round trip each. A stream always asks. Large answers to reads,
which a `read` token could leave unread, are charged apart from batches, and so are those that need no token.
[Connections](dead-shards.md) are evicted when the gateway is full, unauthenticated ones first. They keep a quarter of the places, because a
real caller is unauthenticated too until its first answer.

Under the same flood, all 60 tries now succeed, and all 20 with one shard down. The replicas still spent 1.8 cores on it, against 2.1 before, in
one run each on a busy machine. So a flood costs CPU as it did, and no longer takes anybody's place.

A later review found one more place that a false token could take. A lookup that waits for a dead shard does so in the gateway, and the only
leader that would have checked its token was the dead one. It now asks another shard first.

## What it taught

The tests asked whether a false token is refused, and it always was. None asked what it holds until then. The order must be: check the
right, and then take the resource. The right is the scope that the resource exists for, and not merely a token that is genuine.

## The limits on connections without a valid token, in full

If the cluster has tokens, at most 1,024 connections are read on which none has succeeded yet. Others wait for their turn, which takes up to about a second during a flood, or up to about 30 s if meanwhile no shard has a leader.
While any wait, a connection that has sent no valid token within 500 ms of its handshake is closed. If no leader can check its token, its requests get 3 s more to finish.
With HTTP/1.1, one that has sent at most 4 KiB first gets 30 s to read an answer that has begun, such as a large cluster file. Beyond 1,024 of those, the one that has stalled for longest is closed.
With HTTP/2, such a connection counts once more for every 64 KiB that it sends before its first success, and then does not get those 3 s.
While a body over HTTP/2 waits for the check of its token, at most about 320 KiB more are read from its connection.
A connection on which a token has stopped succeeding has its last token checked every 60 s, and is closed if that is not valid. Its requests get 6 s to finish.

The token of an event stream, or of an answer over 4 KiB that is still being read, is checked every 10 s. If it has been revoked, the connection is closed.

The places for HTTP/2 requests beyond each connection's first are as many as there may be connections. Connections on which no token has succeeded in the last 10 s share a further quarter of that. If those places are taken, a request with a token waits in one of another quarter while a leader checks the token. A stream that finds no place is reset with `REFUSED_STREAM`
