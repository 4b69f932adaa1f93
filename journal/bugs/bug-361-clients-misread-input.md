# Bug 361: two clients misread what they did not understand

**Found by** an independent tester of the clients (a model).

**How it showed.** In TypeScript, `history(1, { from_ms })` gave the whole history, and `openWallets([2], "EUR")` gave the wallet the default asset for life. In Python, `open_wallets("789")` opened wallets 7, 8 and 9.

**Cause.** The TypeScript client checked payments and its constructor's options, but read only the call options that it knew. A Python string is iterable, and the gateway takes numbers as strings. For the same reason, `legs={"78": 500}` would pay 8 to wallet 7.

**Fix.** Each TypeScript call has a strict schema for its options. It is checked where the deadline is made, so no call can skip it. Python raises `TypeError` for a string or bytes in place of IDs or of a leg. A TypeScript program that passes extra fields as options must drop them.

**Tests.** `clients/typescript/test/options.test.ts` and `tests/test_python_input.py`.

Another such tester found that Python's `batch` resent a `Payment` without its `legs` or `after` if those were iterators, and suspected that it raised midway on a `Decimal`, which it did. A `Payment` now copies iterators, and `batch` encodes every row before it sends any. Both are in `tests/test_python_input.py`.
