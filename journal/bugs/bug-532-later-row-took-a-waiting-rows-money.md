# Bug 532: a later row of a batch took a waiting row's money

**Found by** an independent tester who checked a record of requests against the promises (a model).

**How it showed.** A shop had 50. A batch paid it 50 more, and then had it pay 100, 1 and 40. If the row of 1 had been paid before, or stood twice, the 40 went first and the 100 was rejected for good.

**Cause.** Each row on [trial](bug-470-funded-chain-rejected.md) named only the row before it, and passed if that one was decided. A resent row is decided whatever waits ahead of it, so it broke the chain. And a trial that ended in `overloaded`, or in any other answer that decides nothing, did not stop its payer's later rows.

**Fix.** No trial relies on another. Each carries the sum of its payer's earlier rows that are on trial with it, and is paid only if the final balance covers those too. That is the rule of a wallet's line, and it holds whether those rows have arrived or not. A row that fails for that reason is tried again with a smaller sum.

- A sweep ends a round of trials. So does a second row that draws on one hold, or refunds one payment.
- Once a trial has an answer that decides nothing, the payer's later rows that are still held get `funds_pending`.
- The sum travels in `after`, in a form that a leader of `fc1cbfc0` refuses as invalid. With such a leader, rows are therefore tried one at a time. Leaders still honour the old form, for gateways of that release, which keep the bug until they are upgraded.

| what we considered | why not |
|---|---|
| One trial at a time for each payer | A commit for each row. In a batch of 10,000 rows among 20 wallets that is hundreds in a row, within a deadline of 4 s |
| Ask first which rows are decided, and chain only the others | Another request may decide one in between |
| Have the leader remember which trials have passed | A trial that is shed never reaches it, and an earlier batch may have left the same mark |

**Tests.** Two in `http/chains.rs` among the cluster tests, and a story in `undecided_funding.rs`.

**Cost.** A row that has been paid already is counted twice until its answer is back. So a payer that has exactly the money for its rows gets about half of them through in the first round, and 64 in each later one, for as long as a funding is undecided.

Random funded rows among 20 wallets, on four shards with a round trip of 10 ms, and four cores of a busy machine. The fixed build was a debug build, so its figures are upper bounds. Every row completed.

| batch | `fc1cbfc0`, release build | fixed | fixed gateway, leaders of `fc1cbfc0` |
|---|---|---|---|
| 10,000 rows, rich wallets, three runs | 0.17 to 0.24 s | 0.30 to 0.35 s | 14 to 18 s, in 4 or 5 sendings |
| 10,000 rows of up to 10, wallets of 350 | 0.65 s | 1.22 s | 14 s, in 4 sendings |
| 2,000 such rows, wallets of 50 | 0.64 s | 1.24 s | 3.0 s |

The last column is also about what one trial at a time would have cost for good.
