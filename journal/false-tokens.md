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
