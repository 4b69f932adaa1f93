# Bug 525: the guide's trial balance counted rows twice in a copied store

**Found by** an independent tester (a model). No release has it, and the ledger's own answers were right.

**How it showed.** A store that had seen a doubling was copied, and attached at its new place. The guide's SQL then counted the older rows twice. If the store had been moved, it failed.

**Cause.** `files.csv` names whole paths. A retired shard never rewrites its own, so one volume had two names.

**Fix.** The query takes each volume once, by its own name, and prefers the place that it is reading.

**Test.** `test_the_guide_counts_a_volume_once_although_a_retired_shard_names_its_old_place`.
