# Bug 650: a test of the store failed on a crowded machine (open)

**Found by** a run of the tests, whose output was not kept.

**How it showed.** `test_a_store_that_hangs_or_refuses_loses_nothing_and_a_cluster_is_restored_from_it` failed once. It then passed 24 times of 24, eight at a time on four cores. With its processes frozen at random for 1.05 to 1.3 s, it failed 6 times of 12. Each time, the load had a few answers `funds_pending`.

**Likely cause.** The test has a race of its own. Its settings let a server be silent for 1.5 s without an election. But a payment waits only four times `funds_wait_ms` for a silent shard, which is 1 s by default. It then gets `funds_pending`, as promised, and the test allows no refusal.

**A change that was undone.** With `funds_wait_ms` at 2,000, the test passed 7 times of 7 under those freezes. But a second reader (a model) objected that it would then also pass if the store stalled payments for a second, which is what it checks. So it has its old settings.

**What is left.** This is the likeliest cause, but nothing proves that the first failure had it. Freezes of up to 3 s cause elections, and once failed the count of its payments, probably by a revert. The tests of upgrades run the same load with the default wait.
