# Bug 694: a moved replica's folder stayed for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A seat moved, and its old machine stopped just afterwards. The new holder saved a snapshot and restarted. The old folder was then never deleted, with a false warning that commits may have been lost.

**Cause.** The holder must say that it has applied the old log's last entry. Of earlier terms it knew only those that it had applied since its start.

**Fix.** It also looks in the books, which list the last entry of each of 4,096 earlier leaders.

**Test.** `the_books_prove_that_a_folder_of_an_earlier_term_is_needless`.

**Cost.** None.
