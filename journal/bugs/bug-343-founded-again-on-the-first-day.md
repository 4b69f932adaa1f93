# Bug 343: the start command founded a cluster again on its first day

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three machines ran the image's command, and rebooted onto empty folders within a day of `init`. They served an empty ledger, in which a wallet with 500 was `not_found`.

**Cause.** `up --found-if-new` guessed from the file's age, the marks and the peers. After such a reboot, all three are those of a first start. [The design](../one-start-command.md) knew that, and accepted it to save a step.

**Fix.** The guess is gone. `tollgate found` founds one machine's folder and exits, and the operator runs it once. It records the machine's name, since a tester found that it otherwise took another machine's founded folder for its own. `up` still accepts the old flag, so that released boot scripts start their machines, but it founds nothing.

A pod cannot be visited before it starts, so it waits in an init container, `await-founding`, until its folder is founded or a peer has seen an election. It is silent meanwhile, so no shard begins before every pod is founded.

| option | why not |
|---|---|
| Keep the flag, and use up a permit or leave a record beside the cluster file | A pod or a rebuilt machine gets that folder afresh at each boot |
| Found the replicas of a running `up` | It must stop and restart its servers, and one shard could begin while a machine that another needs is still unfounded |
| A Job for each volume | The claims do not exist before the StatefulSet does |

**Cost.** A new cluster takes one more command on each machine. Scripts that founded with the old flag must change.

**Tests.** `machines::boots::machines_that_all_reboot_onto_empty_folders_do_not_begin_afresh`, and the end of the first pod test in `tests/test_containers.py`, which empties every volume.
