# Bug 549: history that a store has is not served (open)

**Found by** an independent tester (a model).

**How it shows.** A store's objects are copied, the copy is attached, and the original is deleted. Once a third store is attached, old statements fail, and `store fetch` says that older history is missing, although the copy is whole. History is also not served after `store detach`, and a new leader answers for it with a 503 until it has read up to a day of events.

**Cause.** A volume is sought in the attached store and at the URL where it was written. A store that had it only as a copy is neither. The causes of the other two cases have not been examined.

**Test.** `test_history_is_served_after_its_store_has_moved_twice` in `tests/test_open_bugs.py`, an expected failure. The other two cases have none yet.
