# Bug 56: just after a move, the status showed the old replica under the new machine's name

**How it showed.** For up to half a second after a seat moved, `/v1/status` could call its new machine healthy on the word of the old one.

**Cause.** The gateway keeps a survey of the replicas for 400 ms, and took the machines' names from its latest cluster file.

**Fix.** A survey keeps the cluster file by which it was made. If a seat moves while its replica is being asked, that answer is left out.

**Test.** `a_survey_from_before_a_move_is_not_shown_under_the_name_of_the_new_machine`, which failed without the fix.

**Cost.** A replica that has just moved can show as down in one survey.

**A second reading** looked for the same cause in the metrics. They take only the number of shards from the latest cluster file, which never changes.
