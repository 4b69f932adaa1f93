# Bug 159: a start missed a removal if the seats that it asked had moved

**How it showed.** A second reading of [bug 31](bug-31-cluster-file-believed-and-unbounded.md) found it. Machine b started with a file from before c was removed.
Machine a was up and knew of the removal, but had kept only one of the eight seats that this file gave it. In most starts, b ran its servers with c still in their file.

**Cause.** `up`, and the commands that move seats, asked three random seats of each machine. If all three had left it, the machine was not heard at all.
The older the file, the likelier that was.

**Fix.** A seat that does not answer gives its turn to another of the same machine, until three have answered or the time is up.

**Test.** `a_machine_hears_of_a_removal_from_one_that_has_kept_a_single_seat`. It starts b four times, so without the fix it fails in about 98 runs of 100.

**Cost.** Every seat of a machine that refuses connections is now dialled, three at a time. The limits of one second for `up` and two for a command stay.
So a machine is still not heard if it has kept none of its seats, or if a firewall silently drops the dials to the ports that it has given up.

**A second reading** found no fault. A running `up` no longer adds the replica that had the news to its sample, so news that only this replica has can take some more seconds to be believed.
