# Bug 544: a restore left out a folder that it could not read

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** One folder of the log gave an I/O error. `store fetch`, `restore` and `recover` exited with 0, and all that the last leader had committed was missing.

**Cause.** `object_store` drops each listed entry that it cannot stat.

**Fix.** Tollgate reads folders itself. A listing looks at no entry, and only "not found" inside a store's folder that exists is an absence. The end of a log is also asked for by name, in case a listing lags. A range that S3 fails to serve is no longer taken for a short object.

**Tests.** `what_cannot_be_read_in_a_folder_is_not_taken_for_absent`.

**Cost.** One more request for the end of each log.
