# Bug 519: a time in the stored history was called expired after a clock had jumped

**Found by** the simulator, in 2 of the first 1,500 seeds of `--shelf`.

**How it showed.** A shard's clock had jumped ahead and back. A statement for a time within the jump got a 410 `expired` once the events of the jump were forgotten, although the store had them.

**Cause.** A time falls where the clock first reached it. The search kept off [the shelf](../shelf.md) for every time after the horizon, although such a time had fallen before it.

**Fix.** It also uses the shelf if the step back that bounds the search is forgotten.

**Test.** `a_time_that_a_clock_had_jumped_past_is_found_on_the_shelf`.
