# Bug 680: the clients dropped fields of events and answers

**Found by** an independent tester of the clients (a model). It was the third bug of its kind, after [644](bug-644-typescript-dropped-kept.md).

**How it showed.** Events were saved from TypeScript's `events({shard: 0})`. They lacked `filtered`, so `recover` took them for the whole stream and exited with 0, although a safe payment of shard 1 was gone. Its `opened` and `closed` events lacked `by` and `by_id`, and its `status()` lacked `advice`.

**Cause.** Each client lists the fields that it reads, and drops the rest. Nothing compared those lists with what a gateway sends. Python's events keep their `json`, but its `Outcome` lacked `term`, `shard`, `run`, `may_grow`, `leg_count` and a leg's `leg`, its `Hold` lacked `member` and `member_count`, and its `RowOutcome` lacked `row`.

**Fix.** TypeScript keeps every field at any depth, declared or not, so an old client saves a later release's events whole. Both clients declare every field of the OpenAPI document.

Calls that unwrap an answer still give only its content. Above all, `history` gives a page's events, without its two balances and `complete`. `balanceAt` and `balance_at` give those for either end of the period. The Python test lists each wrapper's fields, so a new one fails it.

A `json` on each of Python's answers would have kept unknown fields too. It would also have kept every parsed row of a large batch in memory, and nothing reads saved answers back.

**Tests.** `fields.test.ts` and `test_python_fields.py` read the document from a gateway. Each fails for an answer or an event that has no reader, and for a field that its reader lacks.

**Cost.** In TypeScript, the `to` and `amount` of a `run` event's `row` are now bigints, as all others are. Its type was `unknown`.
