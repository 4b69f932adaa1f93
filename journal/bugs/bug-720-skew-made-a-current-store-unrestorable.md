# Bug 720: with clocks that differed, a `current` store could not be restored

**Found by** an independent tester of the recovery (a model). `fc1cbfc0` has it too.

**How it showed.** One shard's clock differed from another's by 14 s. For that long after an attach, `store status` said `current`, but a restore found "no whole copy from that time or before", and no `--at` helped. For that long after a doubling, it said that the clocks disagreed and advised `--at`, which gave up all later payments.

**Cause.** A restore took the earliest end of all logs as one time for all shards. The fast shard's first books, or its doubling, were dated after that.

**Fix.** One time for all still comes first. If it falls before a shard's first books, among objects that are lost, or amid a doubling, each shard goes by the end of its own log. Receipts then pull the shards back until they agree, as always. Those ends are what the leaders' checks verify. `--at` never falls back. No one time names such a moment, so `restore --machine` finds it again as the store's latest, and compares its hash.

The status could have said `unverified` instead, but a disaster in that time would still have lost everything.

**Cost.** Such a restore does not keep the order of things that no receipt connects, as none does while clocks differ. It may have a debit of the last second without its payee's opening, which `recover` names. It searches each log a second time. If a shard has shipped nothing of a doubling that a slower clock's shard has finished, the restore can still ask for `--at`. That shard then lags, so the status says `current` for at most its usual 5 s.

**Tests.** `a_new_store_that_is_current_can_be_restored_although_the_shards_clocks_differ` and `a_store_can_be_restored_just_after_a_doubling_although_the_shards_clocks_differ`.
