# Bug 352: a new stream began in the past

**Found by** an independent tester of the event streams (a model).

**How it showed.** A stream without a cursor was opened while one shard was silent for 2 s. When the shard returned, the stream gave all 500 of its old payments as new. At the gateway beside a leader that had been cut off and replaced, a new stream began at that leader's stale end, and a mirror counted a payment twice.

**Cause.** "Now" was guessed in two ways. A leader answered a `Feed` without a cursor from its own books, with no read index. If no leader answered, the gateway took the furthest event of any replica, or event 0. `watch` and the cursor of a status made the same guess.

**Fix.** A `Feed` without a cursor passes a read index. A new stream, webhook or watch needs that answer from each of its shards, and is refused otherwise. A status gives a shard's end only if a majority in the same survey knew of no later term. Otherwise its cursor has no place on that shard, and gets `cursor_expired`. `furthest_event` is gone.

**Options that we rejected.**

- Ask a silent shard once it is back. It credits its waiting receipts in the moment of its return, so the reader would miss events that came after its stream had begun.
- Guess early, and drop events dated before the stream opened. That rests on two machines' clocks.
- Make the status's `cursor` null. The released TypeScript client would then fail on every status during an outage.

**Cost.** No new stream over all shards begins while one is unavailable. Opening or resuming a stream takes one more round trip within each shard.

**Tests.** The four in `crates/cli/tests/cluster/http/new_streams.rs`, each of which fails without the fix. Older tests that opened a stream without a cursor during an outage now resume one, or use `cursor=start`.

`nor_is_the_start_of_a_stream_while_that_shard_has_no_leader` failed once on a busy disk. It had killed the wiped replica about 2 s after the election, and that replica's next start still found its disk doubted, so the shard waited. The test now lets it catch up and sync a commit first.
