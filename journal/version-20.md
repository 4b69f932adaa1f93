# Version 20, and what its testers left open

`fc1cbfc0` was released with version 19. [Formats](../docs/formats.md#what-version-20-changes) lists what version 20 changes.

## Leaving version 18

The gates that let version 18's programs run beside ours are gone. A folder at version 17 or 18 is lifted to 19 in one op, with the operator's word. Such a server talks to none that speaks only up to 19, because that one could still be serving at 18, and would get receipts that it has not accepted.
No test now runs a live cluster of version 17 beside this program. Its folders are still opened, from samples and in place.

## How the fixes were checked

Each group of fixes went to a new independent tester (a model) for 20 to 30 minutes. Every one of them found more, and several finds were caused by the fixes: 590, 591, 594, 596, 599, 605, 606, and 611 to 613.

An outside recorder and checker judged three runs of 60 s under faults and doublings, in both layouts, one with a store and a retention. None broke a rule. A rolling upgrade from `fc1cbfc0` with a store broke one, which was bug 529 in its second second, before any machine had been upgraded.
One tester staged 99 random disasters, 25 of them on S3. None lost or changed a whole outcome older than 5 s, or paid an ID twice. None had clock skew.

Seed 402 with `--streams` failed, as a capture waited for ever. Its client had given up a refused hold, and such a capture waits by design, as it did in `fc1cbfc0`. To forget the refusal after a time would let a timer reject a payment. So the simulated client now resends the hold. A second reader (a model) agreed that the test was wrong, and had the resend narrowed to holds that were given up without a decision.
A first form of that change shifted other seeds, and its seed 1560 failed: beside a bare majority, two new holds got `funds_pending` for 10 s. That looks like the known wait of new holds while clocks differ, which is still open, but it was not traced. The present form changes a seed only once a capture is stuck.

The last fixes, 600 to 608 and 610 to 616, and that of 596, have had no tester of their own.

## Checks that second readers found weaker

- `a_refused_closing_makes_its_own_wallet_start_over_and_nothing_else` would now pass without `forget_askings_about`, since a conflict is counted. It needs a refusal that is not.
- The oracle's rule for [withdrawn cover](oracle-and-withdrawn-cover.md) counts pending value as lost once it is uncredited, without seeing it withdrawn. No seed has been seen to fail on that rule.
- `outside/probes/stores.py` and `backup_escrow.rs` accept slightly more since the recovery stops at its first flaw.
- The test of contradicting events lost its debit without an end, which is the shape of bug 617.
- No seed sends a trial that must leave money for earlier rows. Only a story does.

## Leads that nobody had time for

- After a handover under a retention of 5 s, a batch's rows with old keys were decided 2.5 s late, and a later forced row passed them. It was seen once, before bug 577's fix.
- Under contention, 36 resent rows were once rejected after their payer's later rows had been paid.
- By reading, a batch's chain of places also breaks at a row that is forbidden or overloaded, and a resend after a gateway's crash inherits the old places' expiry.
- By reading, `Jobs::resume` may reorder a payer's rows after a pause that was called off. A cancel leaves its payment's place behind. A group's members ignore `downgrade: false`. Stale offers of another asset count towards a sweep.
- A batch through a capped wallet once failed with `payee_limit`, although it fits in order. A lost sweep that was resent, and then paid more, once had a ticket that said `superseded`.
- A run whose `hold_for_ms` is below the round trip kept taking holds for over a minute.
- A webhook compares only the count of restores, so the cursor of a sibling's descendant could skip events.
- One `--at` was refused after kills.
- A recycled segment's time of change was 134 ms after its time of writing, against 20 ms of slack. A power cut just then could get a sound disk doubted.
- `drop_history` removes only the link of an archive that is a symbolic link. `shrink` can go by a reading of free space that is a second old.
- `move`, `expand` and `replace` are untried with a cluster file from before a doubling. A wiped machine with outdated addresses is told to start replicas that are running.
