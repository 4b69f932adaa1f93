# Bug 458: a power cut undid the end of `found`

**Found by** an independent tester of the core (a model), with real power cuts.

**How it showed.** After `found` had succeeded and the power was cut, `up` called the folder new. The cluster still started.

**Cause.** The folder was not synced after the last rename.

**Fix.** It is now.

**Test.** `founding_syncs_the_name_of_the_machines_cluster_file`.
