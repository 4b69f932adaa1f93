# Bug 259: `up` still deleted an operator's files that lay deeper in a moved seat's folder

**How it showed.** By a second reading of [bug 242](bug-242-move-deleted-other-files.md), and then in a test. A file in `archive/` went with the folder, although that is the part most likely to be a volume of its own.
So did a folder that had the name of a server's file, such as `order/`, and a file such as `log-2026`.

**Cause.** Only the names at the top were checked, and not whether they were files.

**Fix.** The check goes down into every folder. Only the archive's six folders may exist, and they may hold only its head, its tables and their drafts. A segment's number must have at least eight digits.

**Why that is safe.** It only keeps more folders, and `up` names the file. The check follows no link, and neither does the removal.

**Test.** `also_if_they_lie_deeper_or_are_named_much_like_a_servers` fails without the fix.

**Cost.** A marked folder's archive is listed at each sweep until the folder goes. An operator's file that has exactly the name of a server's cannot be told from one.

**Second reading.** It found no fault. With the fix undone, the test fails at `archive/notes`. Every name that the archive writes was compared with the list.
With real processes, 30 seats were moved, half in each layout, and each lost its folder within a few seconds, with no warning. The folders had 25 to 111 MiB, with merged runs, settled tables and undated keys, and in six of the moves a retention had deleted the first tables.
In each of the ten clusters one holder was killed again and again while it wrote a draft, and one joiner was killed in the middle of its copy and was later moved itself.
The check can fail for a moment if a merge deletes a file while it is listed. The next sweep checks again.
