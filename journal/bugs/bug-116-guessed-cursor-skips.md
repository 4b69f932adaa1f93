# Bug 116: a stream skipped events in silence after the retention was raised

**How it showed.** By reading, and then with real processes. A stream was opened while a shard was gone, and its reader went away before the shard was back. A credit came, and was forgotten under the retention.
The operator then raised the retention. The reader resumed, and got the later events with no `cursor_expired`, so it never learnt that it had missed the credit (D32).

**Cause.** Such a cursor is a guess, and may pass over forgotten events if it is younger than half the retention. The gateway went by the present setting, which says nothing of what an earlier one has forgotten.
With the setting removed, a guess of any age could skip.

**Fix.** The gateway also asks the shard whether its horizon has passed the time of the guess, by looking up a key with that date. If it has, the stream ends with `cursor_expired`.

**Test.** `such_a_stream_skips_nothing_in_silence_when_it_resumes_under_a_longer_retention`, which failed without the fix.

**Cost.** One lookup when such a stream first reaches its shard.

**Second reading.** Both checks believed the clock of the gateway that had guessed, and that did leave a silent skip, even under a constant retention. That is [bug 139](bug-139-guess-dated-by-one-clock.md).
The simulator has gained the mode `--streams`, whose readers follow one wallet each in small pages, pause and reconnect. It found no event skipped or repeated, and no pending payment that never ended. A leader that keeps withdrawals from such readers fails 13 of 300 seeds.
With real processes, nine such streams equalled their wallets' histories after 32 faults of leaders and of the gateway, and 229 reconnections.
