# Bug 480: a refused closing made the wrong changes start over

**Found by** a review (a model).

**How it showed.** Some changes must be asked for twice, and a refused closing should cancel its wallet's first asking. A refused `CloseAfter` left that in place, and cancelled those for settings and joiners instead. So a closing that was held up could land after a refusal that the books do not count, such as `overloaded`. A stream of refused closings could also keep `tollgate set` asking.

**Cause.** The subject of an asking was derived from its request, in a match whose wildcard meant the whole shard. `CloseAfter` came later, and fell into it.

**Fix.** Each caller names the subject, so that match is gone.

**Test.** `a_refused_closing_makes_its_own_wallet_start_over_and_nothing_else`.
