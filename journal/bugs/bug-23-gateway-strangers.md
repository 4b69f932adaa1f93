# Bug 23: callers without a token held up a gateway in three ways

**How it showed.** A false token on `/v1/checkpoints` made the gateway ask every shard. One connection that read nothing made `/v1/cluster` a 429 on a
cluster of 512 shards. Eleven such connections left a real caller's new connection one stream of HTTP/2.

**Cause.** The audit began before the token was checked. Each answer had its own copy of the cluster file, charged to a budget that anybody could
use up. New connections shared their places for streams with strangers, who could keep them for 30 s.

**Fix.** The token is checked first. The file is serialised once and shared, and that budget is gone. When the places for new connections are
taken, a request with a token waits in a third pool while a leader checks the token, and then takes a place for authenticated callers or is
reset. A stranger cannot draw that wait out. Keeping places for each connection would have multiplied the memory that strangers can hold.

**Test.** `a_false_token_starts_no_audit`, `answers_that_are_left_unread_do_not_keep_a_large_cluster_file_from_others` and
`a_new_connection_with_a_valid_token_gets_places_though_a_flood_holds_those_for_newcomers`.

**Cost.** One more round trip for a checkpoint, and for a new connection's first streams during a flood. A flood of false tokens that outruns
the leaders can still fill the third pool, and a new connection then has one stream until its first answer.

**Second reading.** The three reproductions pass, and each test fails without its fix. It read every route for work that a false token starts before it is checked,
and found none beyond one request to one shard.
