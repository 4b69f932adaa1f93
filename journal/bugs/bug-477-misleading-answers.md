# Bug 477: answers that were true, and misled

**Found by** independent testers (models).

| What misled | Fix | Rejected |
|---|---|---|
| A voided hold looked up as `completed` | `hold_status`, also in a conflict. Python keeps `kind` | New values of `status`, since a terminal status must never change |
| A refused opening had opened other shards' wallets | `effect` and the detail say so, after every error. The command exits with 3, since sending it again cannot help | Reading the wallets first, which needs another scope and still races |
| A time in seconds gave a complete, empty past | The Rust client refuses it, and so the gateway does | The command line's rule of exactly 13 digits, which would refuse 2^64-1 as "for ever" |
| `audit` called shards unreachable for a read token, and gave zeros as JSON | It blames the token, and gives no sums that it does not know | |
| `wallet close` exited with 4 beside a refusal | The shard counts that refusal, so it is sure. Any refusal that still exits with 4 now says why | |
| TypeScript read options after returning | Each call copies them, also the two that are generators | |

**Tests.** `tests/test_plain_answers.py`, `a_refused_closing_is_sure_although_an_earlier_sending_was_in_doubt`, and `options.test.ts`.
