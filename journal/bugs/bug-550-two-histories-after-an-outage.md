# Bug 550: `restore` sees two histories after an outage of the store (open)

**Found by** an independent tester (a model).

**How it shows.** The store is down while leaders change, and then comes back for one machine after another. No commit is lost, but `restore` and `store fetch` see two histories, and ask for `--branch`.

**Cause.** A deposed leader still writes its last objects, and could take a higher number than the present leader. Readers still go by that number, where the books' lineage should decide.

**What is left.** Writers are now [numbered from their terms](../believing-the-store.md), and a running cluster mends such a store. The tester's case has since passed three times of three, while `fc1cbfc0` fails it. But that case leaves the cluster 6 s to mend the store, and a disaster right after the late write has not been tried.

**Test.** It has none yet. It needs several elections, and a disaster just after one late write.
