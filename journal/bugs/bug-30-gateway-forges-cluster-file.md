# Bug 30: a gateway's certificate was enough to fake a revocation and end the cluster

**How it showed.** A program with `gateway.pem` answered `GET /v1/cluster` with a forged file. `token revoke root` revoked the hash in that
file and said "revoked". `move` merged the forged addresses into the replicas' own files with the operator's token.

**Cause.** `Client::connect` kept the gateway's copy as its own, though a gateway is not trusted with the file.

**Fix.** With TLS, the gateway's copy only says where to find replicas. A client without a token asks one on each machine for its file, and
the real client starts from that answer alone. It takes the first that is as late as the gateway's, and otherwise the latest.

**Test.** `nothing_that_a_gateway_says_of_the_cluster_is_kept`.

**Cost.** `Client::connect`, and so each command without `--cluster`, makes one more round of TLS handshakes, and fails if no replica answers by the deadline.
The first version of the fix failed at once while every replica was restarting: `a_client_that_connects_while_every_replica_is_down_waits_for_one`.

**A second reading.** It tried a gateway's file that has no TLS, that names another cluster, or that points at the gateway itself, all by reading. The first is refused because a CA was given, and the others because only a replica's certificate has the name that is dialled. A gateway can still point a client at a removed machine, which has such a certificate, and docs/security.md says so.
