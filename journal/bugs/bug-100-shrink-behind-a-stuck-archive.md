# Bug 100: `shrink` waits behind one of its own machines whose archive is stuck

**How it showed.** In a second reading of bug 83. To see it again, make a named pipe at `archive/events/current.draft` of seat 2, run `bench` until the status shows `archive_behind`, and shrink all three machines.
The command began with seat 0, copied all of it, and then waited until its timeout of 25 s. It exited with 1, and nothing was lost.

**Cause.** A leader moves a seat only while the others could take over, which a replica whose archive is behind cannot. The command takes that replica for a sound one, and so does not move it first.

**Fix.** A move already looks once a second at the seats that are to follow it. It now also gives way to one that shows any trouble at ten looks in a row, while most of the shard shows none.
That tells a stuck archive from a moment of heavy load without a change to the protocol, and it covers a snapshot that hangs or a copy that never ends as well. A leader that only waits for its followers does not count.

**Test.** `shrink_moves_a_replica_whose_archive_is_stuck_first` stages the whole case, and was seen to time out with the new rule turned off.
It replaces an expected failure that asked for `archive_behind` to count as down at once, which would have moved sound replicas without a copy.

**Cost.** The command loses about 10 s, and the copy that it had begun. The stuck seat moves without a copy beforehand, as a dead one does. So does one that was only slow for that long.

**A second reading** looked for two stuck seats that give way to each other for ever, and for a move without a copy that leaves a shard short of a majority. The first ends once the new machine is up, since a stuck seat then moves within the ten looks.
The leader refuses the second, whatever the command asks. This was by reading alone.
