# Supervising processes, and a dev cluster's ports

**Problem.** Every replica is a process, 320 of them in the largest dev cluster, and tests start many
clusters at once. None may outlive its supervisor, however that ends, and none may lose its port
while it is deliberately dead.

## No orphans

| option | why or why not |
|---|---|
| kill the children on exit | does nothing after SIGKILL |
| a pipe that each child watches | a paused child never reads it, and pausing is one of our faults |
| **Linux's parent-death signal** | the kernel kills the child, paused or not |

The signal follows the parent *thread*, not the process. So children are started from one thread
that exists for nothing else. Each child asks for the signal itself, which needs no `unsafe`, and
then checks that its parent is still the supervisor. Other systems poll for that; they are untested.

## Hangups

When a shell ends and leaves a stopped process in its group, the kernel sends SIGHUP and SIGCONT. Twice that
killed a replica which the check from outside had paused, and the run was repeated with no fix. A supervisor's
children were safe from it, each in a group of its own, but `up` itself died with its terminal, and took them along
undrained. `up`, `replica` and `gateway` now let the signal pass. Taking it as a request to drain was the other
choice, but a dropped login is no such request. `dev` still ends with its terminal, or it would keep its port unseen.

## Ports

Asking the kernel for any free port gives one from the range that outgoing connections use too, so
a client could take a killed replica's port. Dev ports therefore come from 16384 to 32767, in blocks
of 32, and listening on a block's first port claims the block. That needs no lock file, and ends
with the process. A cluster that resumes and finds a port taken chooses others, as a new revision
of its cluster file.

## Many replicas on few cores

We expected 320 replicas on two cores to depose their leaders without end at the default timeouts, then 50 and 250 ms.
Idle, they do not. One run each of 64 × 5, pinned to two cores of a busy machine, measured for 10 s
after a first start and again after resuming:

| heartbeat, election timeout | ready after (new, resumed) | idle CPU, of one core | needless elections |
|---|---|---|---|
| 50 ms, 250 ms | 11.1 s, 3.1 s | 48%, 42% | 0, 3 |
| **400 ms, 2 s** | 10.4 s, 4.3 s | 17%, 15% | 0, 0 |

`dev` still slows both down beyond eight replicas a core, and says so, for the CPU and for margin
under load, which this did not measure. The price is a longer stall when a leader is paused or cut off.

## Faults

A leader that is cut off is replaced in a fraction of a second, too soon for a person to send it a
payment. `--hold` has every replica of the shard put off the election. Without it, the election
happens as it would.

A full disk needs privileges to make, so the test limits the size of files instead, which fails the
same writes with another error. Once, by hand, a real one was filled for 8 s under 2,000 transfers a
second (2 × 3 on a 300 MB tmpfs). Both shards stopped, all was healthy 4.8 s after there was room,
and the checker found no violation in 54,087 transfers. The wait between restarts could then reach
5 s, which is half of what escrow has to resolve in, so its limit is now 2 s.

## Moving seats

A move is a revision of the cluster file ([why](seats.md)), so the command only has to keep the
shard serving. Three things were wrong at first:

- `replace` chose the least loaded machine, even a dead one, and waited for it for ever. A test
  found that. It now chooses among those that are up.
- A leader was fenced out with its tentative transfers. The test of "a move reverts nothing" passed
  all the same, because at a light load a leader seldom has any. Now it hands over first, and the
  test checks that order in its log.
- A revision that reached one replica, which then died, could be given again with other contents.
  The operator's file is now written first. This was found by reading, and has no test. Two
  operators with different files can still collide; the command looks for a rival just before it
  acts, which narrows that and does not close it.
