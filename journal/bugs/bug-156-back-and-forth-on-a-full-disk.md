# Bug 156: going back to the last release on a full disk, and upgrading again, looked like damage

**How it showed.** By reading, and then in a test. This release wrote a folder. The last release then ran it, failed at least twice to write the archive's head, and merged those tries with older runs. This release then called the archive damaged.
A shard of one replica did not start, and a replica of a larger one set its files aside.

**Cause.** Both releases took the same folders, but had different rules for them. The fix of [bug 140](bug-140-upgrade-after-a-full-disk.md) let an index be far ahead only of a head that the last release had written.
To accept more would have brought [bug 108](bug-108-two-lives-of-one-archive.md) back, since an old copy that is put over the folder leaves the same head and the same names of runs.

**Fix.** That of [bug 155](bug-155-tables-of-the-last-release.md). The folder has format 11, so each release refuses the other's folders without touching them.

**Test.** `format_10_is_refused` in `storage`, and `versions::another_version_of_the_protocol_or_of_the_folder_is_named` for what a server does with another format.

**Cost.** There is no way back to the last release with the same folders. Keep its folders, or restore a backup with it.
