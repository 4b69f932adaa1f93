# Bug 552: `recover` and `init --restore` held everything in memory

**Found by** an independent tester of the system's limits (a model).

**How it showed.** `recover URL` took 2 kB for each payment, and each Ctrl-C left its copy of the history in `TMPDIR`. `init --restore URL` held the wallets of 16 shards at once.

**Cause.** All events were read into one map, and all outcomes into one plan. Nothing caught a signal. Shards were replayed on every thread, whatever their size.

**Fix.** The events are [sorted on disk and read twice](../recovery-prefix.md). SIGINT and SIGTERM remove the replay's folder. The first shard is replayed alone, and its size says how many others go together: a quarter of the ledger, but from 256 MiB to 4 GiB of books. With 10 million wallets on four shards, `init --restore` takes 314 MiB, where one server takes 1,046.

**Tests.** `test_an_interrupted_recovery_leaves_no_scratch`, `large_shards_take_turns`, and the test of `recover/spool.rs`. None of them measures memory.

**Cost.** A restore from a store takes one shard's replay longer, and up to four times as long if it has few shards and millions of wallets. SIGKILL still leaves the replay's folder.
