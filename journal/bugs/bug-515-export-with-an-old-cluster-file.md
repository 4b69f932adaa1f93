# Bug 515: an export failed with a cluster file from before a doubling

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `reshard`, `export DIR --cluster FILE` always said that the shards had been doubled meanwhile, once some history was only in the store.

**Cause.** Taking the export's backup learnt of the doubling. The events on [the shelf](../shelf.md) were then read with the client from before that.

**Fix.** They are read with the current client.

**Test.** `test_answers_stay_the_same_through_forgetting_a_doubling_and_a_restore`.
