# Bug 378: `up` lost the cluster, and kept moved folders

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a `shrink` that took under a second, a restarted gateway answered 503 for good, although its own server led. A moved replica's folder was never deleted. A machine without seats could not take a new address.

**Cause.** `up` asked only the seats in its own old file. It took files of markers, which are named by three numbers, for a stranger's. Only a replica's greeting spreads an address.

**Fix.** `up` merges its servers' saved copies when it starts, and once a second while none of its seats answers. It knows the markers' names.

While another machine's gateway shows an earlier address for a machine without seats, that machine's `up` greets a replica under its own replica certificate. The server turns it away as before, but takes that one entry, as it would from a machine with seats. A removal outranks any such entry. No format has changed, and a server of `288e0d4b` just ignores it. Letting `expand` publish the address was weighed too, but the documented steps would then still have failed in silence.

**Tests.** `a_machine_finds_the_cluster_although_only_its_server_has_heard_of_a_shrink` and `saved_markers_do_not_keep_a_folder`.
`test_a_machine_without_seats_can_take_a_new_address` shows the new address. `test_even_if_it_starts_empty_while_all_the_others_are_down` shows that such a machine then compares its address with the first peer that answers, as in [bug 396](bug-396-empty-machine-at-a-new-address.md).

An independent tester of the operator's tools (a model) found that a restart of `up` before any peer had answered lost that comparison for good. The empty file `cluster.uncompared` now records that it is due, and that test has a case with a restart.
