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

**A regression**, found by an independent tester (a model). With 32 shards a run was 256 receipts even if only one peer had a backlog. So 99,000 needed 387 round trips and commits, which took 13.8 s at `--rtt 15ms`, against under 0.1 s in `288e0d4b`. A run is now at least a hundredth of the backlog that the link opened with, and that case took 3.7 s, twice. A larger floor would have lengthened turns at the default window too, and a sender cannot know which other peers have a backlog. The cost is that each peer with a full window of 100,000 sends 1,000 at once, so more than eight of them exceed the 8,192. Seven took 5.3 to 6.4 s in three runs, and cost no leader. Fifteen cost none either, but their 1,500,000 receipts took 11.1 s on four cores (14.3 s before; one run each), which is still over the 10 s. More were not tried. The test is `only_a_long_backlog_goes_in_longer_runs`.

## The rest of the full windows

**How it showed.** With fifteen full windows, the senders still had turns of up to 160 ms. And an independent tester (a model) found that 26,000 receipts took 12.5 s at `--rtt 60ms`.

**Cause.** A link copied its whole backlog each time that it opened, and moved the rest of it for each run. One number bounded both the receiver's turn and what was in flight, so each could be mended only at the other's cost.

**Fix.** A sender copies one short run from the books in each turn. It keeps 8,192 receipts in flight, or an eighth of the backlog if that is more. The receiver bounds its own turn: after 8,192 items, long frames wait in a line for each peer, and the peers take turns.
A frame that waits has not been looked at, so terms and fences treat it as one that the network has delayed. The frames are still those that `288e0d4b` reads.

| Release builds on four cores of a busy host | Before | Now |
|---|---|---|
| 26,000 receipts at `--rtt 60ms` | 12.3 and 12.7 s | 0.4 s |
| 99,000 at `--rtt 15ms` | 3.7 s | 0.2 s |
| Seven full windows | 5.3 to 6.4 s | 4.0 s, twice |
| Fifteen | 7.7 s | 7.3 and 8.6 s |

None of those runs cost a leader. With fifteen, the returning leader's longest turns were 65 and 114 ms, and one of its followers had one of 391 ms, which was not explained. The 48 processes shared the four cores.

**Cost.** A receiver may hold up to 12,500 waiting receipts for each peer. The time still grows with the sum of the backlogs, by about 5 s for each million on those cores.

**Tests.** `many_backlogs_are_taken_in_short_turns_and_in_order_while_other_peers_pass`, and `a_backlog_goes_in_short_runs_and_few_round_trips`, which replaces `only_a_long_backlog_goes_in_longer_runs`.
