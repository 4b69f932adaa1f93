# Bug 556: a doubling stopped every server, or gave two halves one history

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With a replica's folder on a volume of its own, the doubling was decided, and every server then failed at each start with "Invalid cross-device link". With `archive` as a symbolic link, both halves got that link, and wrote over each other's events.

**Cause.** The check before the pause looked at none of this on a shared server, and a failure to stage the links only logged a warning. The fork then insisted on renaming its stage, and linked whatever was not a folder.

**Fix.**

- Before it agrees, a server walks each replica's folders. It refuses a symbolic link, another mount, and a folder that already has a copy's name. A failure to stage the links is a refusal too.
- A server that was away has had no vote. Its fork discards a stage that it cannot rename, follows symbolic links, and copies what it cannot link.
- A replica that finds its history shared with another shard's folder does not run. It sets that link aside and is rebuilt, once a majority of its peers can supply it.

The same reading found that an empty folder with a copy's name passed for a finished copy. It no longer does.

**Tests.** `a_linked_history_is_refused_and_halves_that_already_share_one_are_rebuilt`, `the_halves_get_histories_of_their_own_whatever_is_a_symbolic_link_or_on_another_volume` and `an_empty_folder_with_the_name_of_a_copy_does_not_pass_for_one`.

**Cost.** A file system without hard links can no longer be doubled once a history has a full table. Before, it copied every history while payments waited.
