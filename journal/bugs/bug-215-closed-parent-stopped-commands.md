# Bug 215: commands failed in a working directory whose parent cannot be traversed

**How it showed.** While [bug 200](bug-200-new-folders-were-not-synced.md) was being checked, `init` failed for a user who had no right to pass through a folder above the working directory.
That is usual after `sudo -u tollgate` in another user's home. `up`, `restore` and `dev` did too. Nothing was lost, but `init` left its secrets behind, and refused a second try.

**Cause.** To find the folder to sync, five places made a relative path absolute, and `dev` did so with its whole folder. The absolute path leads through the closed folder.

**Fix.** They use the paths as they were given. `dev` still makes its path absolute if that leads to the working directory, since it prints paths for other shells.

**Test.** `commands_work_in_a_directory_that_cannot_be_reached_from_the_root`. No folder is closed to root, so the test uses a working directory whose path is too long.

**Cost.** None.

**A second reading** found nothing. No sync is given an empty path, even for `--dir .` or a bare file name, and no other place makes a path absolute. The test fails if the cluster file's path is made absolute again.
