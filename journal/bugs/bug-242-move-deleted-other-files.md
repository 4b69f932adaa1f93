# Bug 242: `up` deleted an operator's files together with a moved seat's folder

**How it showed.** By a second reading of [bug 218](bug-218-founding-deleted-too-much.md), and then in a test. A replica's folder may be a volume with other uses, or a link to one, or an operator may have put a copy in it.
Once its seat had moved, `up` emptied it whole.

**Cause.** The new holder's answer proves only that the replica's own data is needless. The sweep kept a folder for two kinds of file, and removed it with any other.

**Fix.** The rule is turned round. A folder goes only if every name in it is one that a sound replica or its server writes. Otherwise it stays whole, and `up` names the file.
So it now also stays if it is marked as damaged, or if a cut of its archive is pending.

**Test.** `or_files_that_no_server_has_written`. `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` fails if a server comes to write a file that the list lacks.

**Cost.** A folder with any other file, even a volume's `lost+found`, stays until an operator deletes it.

**Second reading.** Only the top of the folder was checked, which is [bug 259](bug-259-move-deleted-files-in-the-archive.md). Every place that makes a file was compared with the list, and a sound replica writes no name that it lacks.
The others are `damaged`, `damaged-log`, `aside`, `archive-cut`, `lost-events-*` and drafts of the last two, which follow only damage or lost commits. Process logs, the lock and the newcomer's file lie outside the folder.
Two tests show that a link in the folder goes without its target, and that a folder which is itself a link is judged by its target's files. So an archive behind a link is left for the operator to delete.
