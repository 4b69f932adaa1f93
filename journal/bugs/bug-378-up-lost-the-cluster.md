# Bug 378: `up` lost the cluster, and kept moved folders

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a `shrink` that took under a second, a restarted gateway answered 503 for good, although its own server led. A moved replica's folder was never deleted. A machine without seats could not take a new address.

**Cause.** `up` asked only the seats in its own old file. It took files of markers, which are named by three numbers, for a stranger's. Only a replica's greeting spreads an address.

**Fix.** `up` merges its servers' saved copies when it starts, and once a second while none of its seats answers. It knows the markers' names. **The new address is still open**: a machine without seats has no way to prove itself to the others, and no fix has been tried.

**Tests.** `a_machine_finds_the_cluster_although_only_its_server_has_heard_of_a_shrink` and `saved_markers_do_not_keep_a_folder`.
`test_a_machine_without_seats_can_take_a_new_address` is expected to fail.
