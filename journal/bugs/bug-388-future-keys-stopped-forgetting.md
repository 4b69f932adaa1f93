# Bug 388: keys from a wrong clock stopped a shard from forgetting

**Found by** an independent tester of the core (a model).

**How it showed.** A client whose clock was ten years ahead made 1,025 payments before a retention was set. That shard then forgot nothing.

**Cause.** The books kept 1,024 such IDs by name. The next one dated all later history instead.

**Fix.** From version 18 the books keep all of them by name. The leader bounds that, by refusing further ones once there are 16,384, or 1,024 before version 18.
We rejected barring whole ranges of dates, since right keys would be refused when those dates came.

**Cost.** A client whose clock stays over a day ahead is refused in the end, even without a retention. A shard that had passed the old limit stays as it is, because it has not kept the names.

**Test.** `keys_from_the_future_never_date_the_history_and_are_refused_before_they_fill_the_memory`.

**The TypeScript client.** `newKey` called `v7()` of the `uuid` package, whose date never goes back. After a clock that was two hours ahead had been corrected, every new key still got `invalid_key`. It now passes the clock's time, so keys of one millisecond are in no order, as in Rust and Python. The test is `clients/typescript/test/keys.test.ts`.
