# Bug 192: a backup wrote over one that had finished in the same folder

**How it showed.** By reading, and then in a test. Two backups were started on one folder, as two runs of one job may be, and both found it empty. One finished, read its files back and reported its ID.
The slower one then emptied those files and wrote its own. So the backup that had been confirmed was gone, and if the slower one failed or was killed, the folder held no backup at all.

**Cause.** A backup looked at the folder only when it began, which may be minutes before its first write, and it opened its files with truncation.

**Fix.** Just before its first write, a backup creates its first file exclusively. One that finds the file there fails, and has written nothing. This needs no lock, which a folder on NFS could not give.

**Test.** `a_backup_does_not_write_over_one_that_has_overtaken_it`.

**Cost.** None.

**A second reading**, with no new run, found no fault. The slower backup fails before its first write, and removes nothing.

**A third reading** found that a killed backup blocks no more than before: the claim is the file that it would have made next, and a folder with any file was always refused.
`export` had the same race, which is [bug 202](bug-202-export-wrote-over-another.md).
