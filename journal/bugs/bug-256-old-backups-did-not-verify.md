# Bug 256: a sound backup of format 6 failed its check

**How it showed.** In the second reading of [bug 239](bug-239-cursor-from-a-lost-history.md), whose fix caused it. Given a backup from `22038bf` or `56f1807`, `backup --verify` and `export --from` said
"shard 0's books are not those it cut". So an operator who checked the backup for an upgrade was told that it was damaged. A restore worked, since it does not compare digests.

**Cause.** The digest of a cut covers the first page of the books, which is encoded anew for that. That page had gained the starts of terms, and a marker before them even if there were none.

**Fix.** Books without starts of terms write no marker, so they have the very pages that they were read from. Books that have had a leader in this release are written as before.

**Test.** `such_books_keep_their_pages_and_so_their_digest` fails without the fix. Backups from both releases, in both layouts, were then verified, exported and restored.

**Cost.** None.

**Second reading.** It found no fault, by reading and by the tests of the pages and of backups. The table is empty only until a term begins, and nothing empties it again, so each state of the books still has just one encoding.
A page without the marker ends as those of format 6 did, with or without shared chains.
