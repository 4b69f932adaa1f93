# Bug 455: the recorder could hang after its last step

**Found by** a run of `.ci/faults`, once, on a busy machine.

**How it showed.** The group `moves` printed its last step after 51 s, and was still there 13 minutes later. It was idle, with one connection open, and had stopped asking for the status.

**Cause.** It is a fault of the check. At the end the recorder cancels the tasks that hold streams open. Python 3.11's `wait_for` drops a cancellation that comes in the same turn as its result, here the head of a stream's response. That task then read its stream for ever.
A script of eight lines shows that `wait_for` does this and `asyncio.timeout` does not. That it did so in this run is inferred from the state of the process.

**Fix.** That wait uses `asyncio.timeout`. No test stages the race.
