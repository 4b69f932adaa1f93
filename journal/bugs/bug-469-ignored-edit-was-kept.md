# Bug 469: an ignored edit was kept

**Found by** an independent tester of the core (a model).

**How it showed.** `up` got a copy of the cluster file from before a move, with the same revision and a retention added. It said that it ignored the edit, but saved a retention in that machine's file. The next revision made from that file began the retention everywhere. No release had this.

**Cause.** Since the last fix of [bug 341](bug-341-replicas-on-different-settings.md), merging joins the settings of equal revisions. An outdated copy was merged with its edit still in it.

**Fix.** The edit is taken out first.

**Test.** `nor_does_one_with_the_same_revision`.
