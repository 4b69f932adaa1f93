# Bug 217: a new folder's name was not synced in a parent that can be written but not read

**How it showed.** It was left over from [bug 200](bug-200-new-folders-were-not-synced.md). A drop box for backups is such a parent. A power cut could take a confirmed backup from it, as far as POSIX promises. No loss was observed.

**Cause.** A folder is synced through a descriptor, and opening one takes the right to read it. So that folder was skipped.

**Fix.** A command that has made a name in such a folder syncs the whole file system, with `syncfs`. It does not for a closed folder further up, such as `/home` on some systems, where it has made no name.

**Test.** `a_name_in_such_a_parent_is_synced_with_its_whole_file_system`.

**Cost.** In that one case the command waits for all that others have written to the file system.

**A second reading** found nothing. Every command that makes a folder goes through `create_folder`, and none writes straight into a folder that it cannot read. The test fails with a binary from before the fix.
