# Bug 43: a cluster of 1,024 shards could no longer add or remove a machine

**How it showed.** With 1,024 shards of five, and half of the seats moved, the cluster file was larger than the 256 KiB of a call. A replica hung up on `Reconfigure`.

**Cause.** The request carried every seat with its seal, though the commands use it to change machines.

**Fix.** A file that does not fit is sent without its shards, and the replica fills in its own. The rest of the file is bounded so that it always fits.

**Tests.** `the_largest_cluster_can_still_change_its_machines_once_half_its_seats_have_moved` checks the size, and
`a_bad_file_changes_nothing_and_one_without_seats_changes_only_the_machines` that a replica takes such a request. No cluster of that size was run.

**Cost.** `Reconfigure` has this second form (protocol 13). On so large a cluster, a command no longer tells a lagging leader of moves, and it must hear of them from its peers.

**A second reading.** It checked the other ways that the largest file travels: replies, messages between replicas and the gateway's JSON all have room for it. A leader that has missed a move refuses the short form of a removal, because its own seats still name the machine. The command needs only one leader to take it.
