# Bug 545: work on a slow link never ended

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** After an outage, 16 leaders put their backlogs through 20 Mbit/s at once. Each put was dropped after 32 s and begun again, for ever. A restore at 50 Mbit/s failed each time with "no answer in 30 s".

**Cause.** Each object had a fixed time, however many shared the link.

**Fix.** A call fails only after a time in which none of its bytes moved. Large uploads take turns, 16 MiB at a time. Since buffers hide an upload's progress, it may be silent once more for each MiB that it has handed over. See [the design](../believing-the-store.md).

**Tests.** `calls_that_share_a_slow_link_all_end_but_one_that_hangs_fails_soon`, and `the_bytes_of_a_request_to_s3_and_of_its_answer_count_as_progress`.

**Cost.** A store that hangs after it has taken 8 MiB is noticed after 18 s for the log, and after 270 s for books and history. The lag shows it after 5 s.
