# Bug 670: `dev` hung where its ports were ephemeral ones

**Found by** an independent tester (a model), once. It was listed as unexplained.

**How it showed.** With ephemeral ports from 16384 to 32767, `dev` never became ready. With 64 shards of five, `fc1cbfc0` lost a replica's port in three starts of three.

**Cause.** `dev` takes its ports from that same range. A replica that had started dialled out from the port of one that had not, which then failed at every restart.

**Fix.** `dev` keeps a socket bound to each port, and Linux gives no bound port to an outgoing connection. That also covers the common range of 1024 to 65535, which no choice of other ports would. Three starts of three then worked.

**Test.** `an_outgoing_connection_cannot_have_a_claimed_port_and_a_replica_can`.

**Cost.** A descriptor for each replica.
