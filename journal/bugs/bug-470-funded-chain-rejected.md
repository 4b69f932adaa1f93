# Bug 470: a funded payment in a chain was rejected

**Found by** independent testers (models).

**How it showed.** A batch had an overdraft of A, A to B, B to C, and a small payment of B. B to C was rejected for good in 19 batches of 20. In a chain of 24 single payments, each naming the one before, a link was rejected although its funding was waiting.

**Cause.** Shards guessed. Since [bug 418](bug-418-waiting-funding-was-ignored.md) they announced waiting payments to their payees, and since [bug 454](bug-454-kept-places-jammed-each-other.md) a spend gave up on those after a time. A named funding counted only while its own outlook was good, and an inner link's refusal was forgotten so that cycles would end.

**Fix.** The announcements, the outlooks and the giving up are gone.

- *In a batch*, a row's fundings are all earlier rows that pay its payer. While one is undecided, the row is sent on *trial*: it is paid if it has the money, and refused at once if it is short. A short row waits in the gateway. Each trial names the payer's row before it, and is refused unless that is decided, so many can be under way and none overtakes.
- *A named funding* counts until its ID is decided in the books or has expired, unless it is in flight to another payee. So an unused ID counts, and so does a rejection that has not committed. Payments that name each other get `funds_pending`. A spend does not wait for an unused ID beyond 20 ms, and keeps no place, or it would hold up its line as in bug 454.
- *Python and TypeScript* send 1,000 rows at a time. A row whose funding was left undecided by another request names itself, which the gateway takes for an undecided funding.

| what we considered | why not |
|---|---|
| Hold every row back until its fundings are answered | A batch among a few wallets would go one step at a time, and a dead shard would stop rows that have their money. We first wrote this for the clients' later requests. An existing TypeScript test forbids it |
| Put the fundings into `after` | That takes 8, and a funding may never reach its shard |
| One trial at a time for each payer | A round trip for each row |
| A new request for trials | A client does not learn a leader's version, and `f6c168bc` hangs up on what it cannot read. It refuses an `after` of 9 IDs as invalid, so a trial travels as that, and the row is then held back |
| Ignore an unused ID unless its leader remembers refusing it, or is under 2 s old | This was the first fix, because the manual said that such IDs are ignored. A tester broke it three ways on real processes: a handover, eight batches of 10,000 chained rows, which filled the memory of 56,000 refusals, and shedding in the server's queue, which never reaches the leader |
| Log refusals | Those of overload, of a shard without a leader and of a gateway cannot be logged |
| Use up the funding's ID before rejecting the spend | The funding's resend would then be rejected for good, and any token could burn another wallet's keys |

**Figures.** One run each, in a debug build on four cores of a busy machine, with four shards and a round trip of 10 ms. The loads of bug 454 had 64 callers on four wallets for 8 s, and give the payments answered and the longest wait. The random batches had 10 to 120 rows with splits, refunds and overdrafts, and were compared with paying the rows in order.

| load | `f6c168bc` | fixed |
|---|---|---|
| Random batches with a wrong row | 111 of 113 | 0 of 27 |
| Bug 454, naming nothing | 6,567, 0.22 s | 7,567, 0.24 s |
| Naming the last payment to the payer | 2,830, 0.51 s | 2,613, 0.55 s |
| The same, with amounts up to 4,000 | 1,606, 0.85 s | 1,369, 0.79 s |
| 10,000 funded rows among 20 wallets | 0.15 to 0.20 s | 0.21 to 0.26 s |

**What remains.**

- A funding that is neither acknowledged, named, nor in the batch is not waited for. That includes the unnamed rows of a gateway of `f6c168bc`, whose manual asks for `after`.
- An overdraft that names a mistyped ID is retried until its caller's deadline, and the refusal's text says to look at `after`. That breaks the old manual's "ignores other IDs", so the changelog has it as an upgrade step. It also tells a token whether a guessed ID is decided.
- A capture of an unknown hold is rejected, as the manual says, and a mistyped hold is too common to retry. It has the same guarantee only if it names the hold in `after`. The leader still remembers refused holds, as `f6c168bc` did, which spares most that do not.
- With leaders of `f6c168bc`, a row that has its money waits for its fundings too, so 10,000 rows among 20 wallets take more than one sending. So does one whose payer has a refund of an undecided row ahead of it.

**Tests.** `http/chains.rs` among the cluster tests, the stories in `undecided_funding.rs`, and one test in each HTTP client. The simulator's oracle now forbids the rejection of a spend that names a funding which is credited later, however late that is sent.
