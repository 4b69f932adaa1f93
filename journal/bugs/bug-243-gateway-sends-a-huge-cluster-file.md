# Bug 243: a gateway could make every `up` parse a 64 MiB cluster file

**How it showed.** It was found by reading the fix of [bug 43](bug-43-shards-lose-each-other.md#asking-the-gateways), since which every `up` fetches the cluster file of each gateway in turn.
A gateway is not trusted, yet it could answer with 64 MiB. A shard takes 13 bytes as JSON and about ten times that in memory, so each machine's supervisor could be made to allocate over half a gigabyte in every round. That figure is calculated, and was not measured.

**Cause.** A gateway's answers were bounded only by the size of a frame, and a cluster file can be checked only once it has been parsed.

**Fix.** A client reads at most 4 MiB of a gateway's cluster file. The bounds on its fields keep a true one below 2 MiB.

**Test.** `a_gateway_cannot_send_a_cluster_file_that_is_larger_than_any_cluster_has` fails without the fix.

**A second reading** built the largest file that passes its check: 1,024 shards of five moved seats and a joiner, the longest names, and nearly as many machines as fit. It takes 1.6 MB, and `the_largest_cluster_file_takes_less_than_2_mib_as_json` keeps it below half the limit.
The client and `up` both fetch the file by the one path that has the limit.

**Cost.** None. A replica can still answer with a whole frame, but that takes a machine's `replica.pem`.
