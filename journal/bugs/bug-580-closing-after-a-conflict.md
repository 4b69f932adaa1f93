# Bug 580: a wallet was closed after a later closing had got `conflict`

**Found by** an independent tester of the core (a model).

**How it showed.** `DELETE ?close_version=1` was held up in a paused gateway. A later bare `DELETE` got a 409 `conflict`, and its caller left the wallet open. The gateway woke, and closed it.

**Cause.** [Bug 424](bug-424-late-closing.md) had each refusal counted, except the one that only tells the count.

**Fix.** A `CloseAfter` that names another number is logged and counted too, and is told the new count. A gateway sends it at once, where it used to ask with `Close` first. That stays uncounted, since it is only the first step of a client that will confirm, and an earlier release's gateway could otherwise never close such a wallet.

Counting alone would let two callers spoil each other's numbers for ever. So for a second after a caller has been told a count, other outdated closings of that wallet are told to ask again. They then find it closed.

**Cost.** A `conflict` takes a commit, and up to a second if it follows another. A confirmed closing saves a round trip. No format changes, but the fix needs both the gateway and the leader to be of this release.

**Tests.** `a_closing_that_was_held_up_does_not_land_after_a_later_one_got_a_conflict` and `a_caller_has_time_to_confirm_its_closing_before_another_spoils_its_number`.
