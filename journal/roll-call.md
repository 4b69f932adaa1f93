# An overdraft is rejected only after a roll call

**The problem.** A payee who is told of a payment can spend it before its shard has heard of it, and a
rejection is for good. The first remedy was to wait 62 ms. That was too long for a real overdraft, and too
short whenever a link stalled or the payer's leader changed. It was even too short with nothing wrong: a busy
leader may keep an offer or a receipt for four times `ride_along_ms`, which is 100 ms. Stories showed a
spend rejected after its funding had been acknowledged as instant, and as fast.

It also explains a stray `insufficient_funds` in a rolling restart. On a dev cluster of 4 shards of 3 with a round trip of
40 ms, 120,000 transfers of which 30% were meant as onward spends, and 18 rounds of restarts, 17 were rejected. With the roll call none was. At 2 ms neither run had any.

| option | verdict |
|---|---|
| Wait longer | Every overdraft is slower, and any fixed time is too short for some stall |
| Heartbeats on every link | 4,032 streams at 64 shards, paid for when nobody is short, and a heartbeat says nothing of when it was sent |
| The spend names its funding | Exact and cheap, but only for callers who know it and pass it on |
| **Ask every other leader, once a transfer is short** | Chosen. Links keep order, so the answer comes behind all that was acknowledged before the question |

**What keeps it cheap.** A shortfall first gets 20 ms to cure itself, so an ordinary onward spend causes no
call. One call serves all who arrived before it. After a call the leader pauses for a millisecond for each shard
called, so a flood of overdrafts costs it a thousand frames a second each way, however large the flood is. At 64 shards that
is a call each 63 ms, which an overdraft may then have to wait for. A lone one waits 20 ms and a round trip: over HTTP
on a dev cluster of 4 shards at 2 ms, the median of 21 went from 69 ms to 30. ([A hub](roll-call-hub.md) has since replaced the wait, and most of the direct calls.)

**Who may answer.** Only a leader within its [tenure](tenure.md). A replaced one would vouch for a shard
whose new leader has acknowledged more. A barrier would do as well without clocks, and would cost every shard a
round of consensus for each call.

**A shard that is down** would stop all others from rejecting. So one that has had no link, or owed an answer, for
four times `funds_wait_ms` is absent, and is not waited for until it answers again. That is a second by default, and
most failovers take less than half of it. What an absent shard has acknowledged can still be missed.

**A full queue** used to decide a shortfall at once, which made the answer depend on the load. It now refuses it as
`overloaded`, which leaves the key unused.
