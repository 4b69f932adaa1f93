# Bug 100: `shrink` waits behind one of its own machines whose archive is stuck (open)

**How it showed.** In a second reading of bug 83. To see it again, make a named pipe at `archive/events/current.draft` of seat 2, run `bench` until the status shows `archive_behind`, and shrink all three machines.
The command began with seat 0, copied all of it, and then waited until its timeout of 25 s. It exited with 1, and nothing was lost.

**Cause.** A leader moves a seat only while the others could take over, which a replica whose archive is behind cannot. The command takes that replica for a sound one, and so does not move it first.

**Why it is open.** A sound replica under heavy load shows the same trouble for a moment, and one that counts as down moves without a copy beforehand. A fix must tell the two apart,
for example by having the trouble say how long the archive has written nothing. That changes the protocol, and has not been tried.

**Test.** `a_replica_whose_archive_is_stuck_counts_as_down` in `local`, which is expected to fail. It covers only the command's rule, since the whole case needs a heavy load.
