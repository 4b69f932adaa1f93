# Bug 383: long turns at the documented limits deposed leaders

**Found by** independent testers (models), with all servers on four cores.

| How it showed | Cause | Fix |
|---|---|---|
| With 250 weights from `tollgate set`, each status deposed leaders | All settings went through TOML once for each weight | Weights are put into their map directly, since [bug 349](bug-349-set-drops-a-weight.md) |
| With 9,000 tokens, each checkpoint did | A clone of the books copied every grant, limit and act, on every shard at once | Clones share them until one changes |
| A shard that returned to full windows of 100,000 lost leader after leader | A link opened with all its receipts in one frame, which the receiver took in one turn | They go in runs, each after a report of the last. All of a leader's peers together send about 8,192 at once |

All that follows on the link waits behind those receipts, so its order is as before, and the frames are those that `288e0d4b` reads. Reports go past them. A report that still waits for a return releases the next run too, or two shards with long backlogs would wait for each other.

With development builds on four cores of an overloaded host, the full windows cost no leader in five runs of six. In the other, beside a compilation, they cost five. `288e0d4b` lost 6 to 23 in three runs of four.

**Cost.** A long backlog takes one commit of the receiver for each run, so 700,000 receipts took 5.3 to 9.3 s, against 3.0 to 8.3 s before. The first change of a token after a checkpoint still copies the list once.

**Tests.** `a_link_opens_with_a_run_of_receipts_for_each_report_and_nothing_overtakes_them`, `a_clone_copies_no_tokens_and_no_acts`, and bug 349's test, which reads 1,000 weights. The other documented limits were not tried.
