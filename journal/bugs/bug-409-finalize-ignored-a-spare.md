# Bug 409: finalizing ignored a machine without seats

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A spare of the old release was down, and `upgrade finalize` succeeded. Started again, the spare kept running and answered every request with a 503.

**Cause.** Finalizing asked only seats, and `up` checked the cluster's version only for a new folder.

**Fix.** Finalizing needs each spare's gateway to be connected to the replicas, which then report it if it is old. `--cut-off-clients` waives that. `up` checks the version on a spare too, though that of `288e0d4b` does not. A spare that is cut off delays the command by 3 s.

**Tests.** `finalizing_waits_for_a_machine_without_seats` and `a_machine_without_seats_does_not_start_on_its_folder_if_its_version_is_refused`.
