# Bug 426: a server could end as moved without saving the file that said so

**Found by** a second reader (a model), from the code.

**How it showed.** Only in a unit test. The server would have had to hear of its move again after its restart.

**Cause.** A file that is read during a loan reaches the host after its poll, and only the next poll has it saved. The loop could end before that.

**Fix.** A loop saves its host's file as it ends.

**Test.** `a_file_that_ends_the_loop_is_saved_although_no_poll_has_announced_it`.
