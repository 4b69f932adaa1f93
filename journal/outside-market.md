# Holds, refunds, assets, statements and tokens in the check from outside

## The problem

Holds were only probed from outside, and the other four were not checked there at all. A probe meets one or two faults. The recorded load meets all of them, but its judge took every event for a step of a plain transfer.

## What was chosen

| question | choice | why |
|---|---|---|
| Separate wallets and a separate judge, or one load? | One load. Captures and refunds are transfers, and only holds have lines of their own | Every older rule then covers them too |
| How is a statement judged? | Complete periods must join up into the wallet's replayed events, and must read the same at the end | That needs no model of a shard's clock |
| How are increments reached? | Each shard has 5,000 wallets that are seldom paid | With only busy wallets, every snapshot would be whole, and a later increment would hide a change that an earlier one had missed. After one run, 14 of 15 snapshots had increments |
| How is `by` checked? | Each sending picks one of four tokens at random | Resends then differ in their token. That happened to 84 events in 30 s |

## What it cost

There are 19 new forgeries. With a copy of the record for each, CI's first run took 171 s on two busy cores, of which the recording took 46 s. With a fork for each, judging and forging the same record took 26 s.
The two times are not comparable, since the second may have had six cores. It took 75 s of CPU.

## Wrong guesses

- The rule for tokens expected no `by` on a `counted` event, because the guide's table left that event out. The guide was corrected.
- A probe expected a restored statement to equal the original. But `by` becomes the ID of the old root token, which is by design. The guide now says so.
- The test bed's native greeting still had one version, so the faults about tokens could not run.

## Overload

The fault `overload_leader` throttles a leader's server, floods it with reads and then kills it. Reads move no money, so the record stays whole.
At first the server refused 300,000 to 700,000 reads each time, and none of the recorder's payments, because each connection has its own queue and is always allowed 32 KiB.
So the bursts now take one gateway, go to one shard, and have references of 128 bytes. The server then refused 1,900 to 2,500 of 12,000 payments.

## Two tests that were read again

`damage_to_any_file_of_a_small_archive_is_found_on_opening` demands what it did of every file but the markers, and has an exact expectation for those. A marker's hash covers its wallet, number, balance and event.

The expected failure of [bug 41](bugs/bug-41-start-on-a-slow-disk.md) keeps its limit, its number of wallets and its disk. It now adds up the books' pages and a quarter, where it measured a saved file. So it would not notice a change in the file's own form.
