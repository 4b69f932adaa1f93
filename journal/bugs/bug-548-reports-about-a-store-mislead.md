# Bug 548: reports about a store mislead (open)

**Found by** an independent tester (a model).

| how it shows | cause |
|---|---|
| After `store attach`, `tollgate set` names the former store, and a restore from that one gives no warning | It prints the cluster file's URL, which `attach` does not change |
| With no leader, `store status` says that the shards name no store, and advises `store attach` | It takes a shard that cannot tell for one that has another store |
| Every 403 is blamed on the credentials, even one for a wrong clock | The answer's body is dropped |
| A new leader resets the lag, which ends the page | The lag counts from that leader's start |
| After a move, `files.csv` names the old place | It has the URL where each file was written |

`store fetch` also called a busy store damaged, which is fixed.

**Tests.** `test_set_does_not_name_a_store_that_was_given_up`, `test_the_status_does_not_deny_the_store_while_no_shard_has_a_leader`, `test_a_wrong_clock_is_not_blamed_on_the_credentials` in `tests/test_open_bugs.py`, expected failures. The lag and `files.csv` have none yet.
