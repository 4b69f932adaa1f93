# Bug 406: a webhook lost a cluster that had moved

**Found by** an independent tester of the clients (a model).

**How it showed.** While a receiver was down, all three machines were replaced. The webhook then delivered nothing more and did not exit, although its `--url`, a balancer, still worked.

**Cause.** The Rust client learns of moves from the replicas that it asks, and a webhook that waits for its receiver asks nothing. The URL was used only at the start. Any idle Rust client was lost in the same way.

**Fix.** A client from `Client::connect` asks its URL again, at most once a second, while a shard answers at none of its addresses. With TLS the file still comes from a replica. The URL may name a machine that is gone too, so the webhook also asks the replicas for the file every 2 s. That costs it a connection to each machine.

A client still cannot find the cluster if both its URL and every replica that it knows go away between two of its requests.

**Tests.** `the_gateway_is_asked_again_once_every_replica_has_moved` in `crates/client/tests/sockets.rs`. The last test in `tests/test_webhook.py` replaces three real machines, one of which has the URL.

**With a cluster file.** The same kind of tester paused a webhook that had `--cluster` while every seat moved, and it waited for ever. So did a gateway with its own copy of the file. While a shard cannot be found, both now ask one of their machines' gateways each second, and a command also reads its file again.
The tests are `a_lost_client_asks_the_gateways_in_its_file` and `a_lost_client_reads_its_file_again`.
