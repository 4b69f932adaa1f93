# Bug 202: an export wrote over another in the same folder

**How it showed.** A second reading of [bug 192](bug-192-backup-wrote-over-another.md) found it, and then real processes, of which `strace` held one up for two seconds just after it had found the folder empty.
Both exports reported success, and the slower one replaced the files of the other. It does that one file at a time, so a failure between two would leave tables of different checkpoints side by side.

**Cause.** An export checked that the folder was empty, and only then made its scratch folder there, under a random name.

**Fix.** Having made its scratch folder, an export checks that nothing else is there.

**Test.** `an_export_takes_no_folder_in_which_another_runs_or_has_finished`.

**Cost.** Two exports that start on one folder at the same instant may both be refused. They leave it empty.

**Second reading.** Nothing was found. Three exports were started together on each of 40 folders, and each time exactly one succeeded and left its three files. An export from a live cluster, into `.` and into its own backup's folder still works.
