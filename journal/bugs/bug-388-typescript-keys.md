# Bug 388: TypeScript's keys kept a wrong date

**Found by** an independent tester of the clients (a model).

**The TypeScript client.** `newKey` called `v7()` of the `uuid` package, whose date never goes back. After a clock that was two hours ahead had been corrected, every new key still got `invalid_key`. It now passes the clock's time, so keys of one millisecond are in no order, as in Rust and Python. The test is `clients/typescript/test/keys.test.ts`.
