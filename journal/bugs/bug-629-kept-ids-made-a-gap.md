# Bug 629: IDs that a retention wrote again made a gap in a complete export

**Found by** an independent tester of the recovery's fixes (a model). `fc1cbfc0` warns of the same gap, but goes past it.

**How it showed.** A shard had 18,000 keys that were dated far ahead, and a retention. `recover` said that a complete export lacked 1,616 events, and left out the 20 payments after them until the last run.

**Cause.** A retention writes such IDs again as events, which have numbers. Exports and streams left those out as being of no interest.

**Fix.** Exports and an unfiltered `watch --json` have a line of type `kept` for each. The unfiltered HTTP stream has it inside a `cursor` message, which its readers know already. `recover` reads both.

**Cost.** One line for each such ID in each retention.

**What is left.** Files that `fc1cbfc0` wrote still have that gap, and need the last run. So do a webhook's deliveries.

**Tests.** `assert_has_no_gap` in `crates/cli/tests/cluster/http/retention.rs` checks a real export, and `test_a_key_that_was_written_again_leaves_no_gap` the reading.
