# Bug 154: an unbalanced backup of the last release was still restored in silence

**How it showed.** By reading, and then in a test. The manifest of such a backup names no flaw, and each machine may have only the files of its own shards.
So no step added the books up, and the new cluster began with money that was never issued, as in [bug 134](bug-134-restore-of-an-unbalanced-backup.md).

**Cause.** `restore` skips its check if some books are missing, and `init --restore` read only the manifest.

**Fix.** `init --restore`, which runs once for each new cluster, adds up the books of all shards. It refuses a backup that is unbalanced or that lacks some books, unless it is given `--unbalanced`.

**Test.** `halted::nor_is_one_that_an_earlier_release_has_taken`, in which `init` exits with 0 without the fix.

**Cost.** `init --restore` needs every `.books` file, and reads them once. It still needs no events. The cluster file must be made by this release, as the folders are.

**A second reading** gave `init --restore` backups that the last release took under load, with money in escrow, with a retention and without. It refused none.
