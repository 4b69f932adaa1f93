# Bug 548: reports about a store misled

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| After `store attach`, `tollgate set` named the former store | It printed the cluster file's URL, which `attach` does not change | It prints the store of each leader, and where that is from |
| A restore from the former store gave no warning | Nothing there said that the cluster had gone on | A leader's last objects name the next store, and whatever reads a store warns |
| With no leader, `store status` said that the shards name no store, and advised `store attach` | It took a shard that cannot tell for one that has another store | It says that only leaders know |
| Every 403 was blamed on the credentials, even one for a wrong clock | The answer's body was dropped, since it may quote the credentials | The body's code is kept. A refused `HEAD` has no body, so a `GET` follows it |
| A new leader reset the lag, which ended the page | The lag counted from that leader's start | A leader logs since when the store lags, once that is over 5 s, and logs its end |
| After a move, `files.csv` named the old place | It named whichever store answered first | It names the attached store if that has the volume, and is written again every 5 minutes while it names another |
| An unreadable store blocked `lost_after_ms`, and only the log said so | The replica knew only that it had no answer | Its status has the error, and the cluster's status warns |

`store fetch` also called a busy store damaged, which was fixed before.

A new leader could not learn the lag from the store, which is what is down. To report an unknown lag as infinite would have kept the page, and lost the number.

**Tests.** `tests/test_store_reports.py`, and `test_history_is_served_after_its_store_has_moved_twice` for `files.csv`.

**Cost.** The lag needs version 20, for `Op::StoreLag`. Opening a store for a restore reads one more object of each shard. A store that is down when it is given up cannot be told so.
