# Bug 566: some advice was wrong, or too drastic

**Found by** independent testers (models).

**Cause.** Most of this advice went by whether a replica answers. One that is loading, has a full disk or was declared lost is as silent as one that has crashed.

| how it showed | fix |
|---|---|
| `lost` was offered for a machine that was still loading its wallets | The status and `up` ask that machine's gateway. If it answers, they say to wait |
| A server that had stopped on a full disk showed as "does not answer" | The gateway watches its machine's volume, and tells in `/healthz` |
| `trust-disk` was offered where `lost` is enough | A doubted disk gets no advice of its own if `lost` would do, and its remedy names `lost` first |
| After `lost`, the status said to start that machine | Replicas report vacant seats, and the status says to `replace` it |
| A wiped machine with old addresses was told to start replicas that ran | Its log names the cluster file too, and the status says that they are running |
| A `reshard` that lacked memory did not say to `expand` first | It does |
| The runbook's way to stop money left out `redeem` tokens | It names those, and `force` |

**Tests.** `tests/test_advice.py`. The last two are only words, and have none.

**Cost.** A status makes one request to the gateway of each machine that has a slow or silent replica, and takes up to 0.2 s longer if a machine is dead. `/healthz` tells anybody that the disk is full.

**What is left.** A machine that runs no gateway still looks missing while it loads.

**A probe was changed.** `shards_go_on_without_lost_machines_and_take_them_back` failed after this fix. Its power cut left the gateways of the lost machines running, so the status took those machines to have returned. It now ends those gateways too, and demands the same.
A second reader (a model) found it as strict, and named two more costs of the fix. If a server never starts while its gateway answers, the status says to wait until that machine is stopped. Until then it does not offer `lost` for a dead machine of the same shard either.
