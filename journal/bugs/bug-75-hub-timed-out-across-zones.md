# Bug 75: across zones, a hub timed out on every poll

**How it showed.** By reading the fix of [bug 58](bug-58-roll-call-trusted-the-lease.md), which caused it, and then in a test with a round trip of 30 ms.
A decline took 172 ms, because each shard was called again directly. Behind a halted channel or a dead path, which only a hub can bridge, declines stopped for good.

**Cause.** A reply now takes two round trips, one of them for the read index. The hub still waited only 50 ms.

**Fix.** A hub waits three times as long as its own last read index took, but at least 50 ms and at most 100. Within one zone nothing changes.
A fixed 100 ms was tried first, and made three stories miss their deadlines.

**Tests.** `across_zones_a_decline_needs_no_second_call` and `nor_does_it_across_zones`, which failed without the fix.

**Cost.** Across zones, or just after a slow read index, a lost reply is noticed up to 50 ms later. Beyond a round trip of 50 ms a hub is of no use, as it was before bug 58.

**Second reading.** The code was read for a very slow and a very quick read index. The wait stays between its bounds, and it decides only when a shard is called directly. Nothing was found.
