# Bug 384: on a slow link a new disk never caught up

**Found by** an independent tester of the core (a model).

**How it showed.** At 40 Mbit/s, a machine was sent 449 MB in 90 s for a history of 33 MB, and no replica caught up.

**Cause.** A stream was given up if a piece took over a second. A piece was 8,192 events, which is 1.4 MB with long references, and each abandoned stream left a whole window on the link.

**Fix.**

- Slices, and so pieces, are bounded in bytes. That replaces the window's own limit in bytes.
- A piece that arrives after its stream was given up doubles the wait, up to 256 s. Silence alone does not, so a dead donor is still left after a second.
- While it waits, the asker answers every second, so the donor keeps its books frozen.
- The donor's window begins with 16 KiB, in pieces of 4 KiB. It grows only while they do not queue.

A first attempt began each stream with one full piece. That passed at 40 Mbit/s, but at 3 Mbit/s the abandoned first pieces filled the link faster than the waits grew, and nothing was copied in 300 s.

The messages are unchanged. The same case now takes 8 s and 37 MB.

A second attempt began with one piece of 32 KiB, which long references double. At 3 Mbit/s no replica had caught up after 900 s. A trace showed why. With four streams, one piece held up its connection's heartbeats for 0.7 s. Waiting replicas then thought their shards leaderless, called themselves needed, and took the turns of others, 25 times in 40 s. Two thirds of the pieces' bytes were for streams that had been dropped. With small pieces, that case takes 216 s and 81 MB, over half of which is not pieces.

**Cost.** A large copy takes about six more round trips. Once a path has proved slow, a dead donor is left later, until the copy ends. The link must still carry the shards' ordinary traffic, which here was about 1.5 Mbit/s. A joiner's pieces are still 32 KiB, since it is never needed.

**Tests.** `no_piece_holds_up_the_heartbeats_of_a_slow_path_for_long`, `the_copy_ends_although_each_piece_takes_longer_than_the_first_timeout`, `little_waits_on_a_slow_path_and_a_long_one_is_filled` and `events_with_long_references_do_not_overfill_a_connection`, in `replica`.
