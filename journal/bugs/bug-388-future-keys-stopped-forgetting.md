# Bug 388: keys from a wrong clock stopped a shard from forgetting

**Found by** an independent tester of the core (a model).

**How it showed.** A client whose clock was ten years ahead made 1,025 payments before a retention was set. That shard then forgot nothing.

**Cause.** The books kept 1,024 such IDs by name. The next one dated all later history instead.

**Partial fix.** From version 18 the books keep 16,384 by name. Beyond that the bug remains, and a shard that had passed the old limit stays as it is.

**What failed.** We first refused further such keys. A tester (a model) showed that one in 16 hashes in a UUID's shape looks like one, so valid keys were refused for good on clusters without a retention. Keeping every name would take those clusters' memory without bound. Barring ranges of dates would refuse right keys when those dates came.

A second look built nothing. An ID whose event is forgotten must be kept by name, or else some right key is refused, so no summary of a fixed size will do. The names could stay on disk, if a leader wrote each such decision again as a new event before it forgot the old one. That takes a scan of the history in every retention, and a new kind of event that feeds, statements and exports must skip.

**Tests.** `thousands_of_keys_from_the_future_do_not_date_the_history`, and `nor_does_any_number_of_them`, which is expected to fail.
