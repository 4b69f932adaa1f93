# Bug 66: refused streams of HTTP/2 still took a gateway's memory

**How it showed.** A second reading of bug 20 sent the smallest requests in place of the largest. Each connection sent 255 requests of 12 bytes, with no
token, and all arrived at once. 500 connections took the gateway to 407 MB, and 9,000 took it to 2.6 GB.

**Cause.** The HTTP library starts a task for every stream, also for one that we have refused, and that task has room for a whole request's work.
Every connection that is ready is read before those tasks run, so they pile up. The places for streams did not bound them.

**Fix.** A refusal is queued at once by the connection's own task. Only a stream that has a place gets a task. The same attacks now reach 121 MB
and 895 MB. What remains is the library's record of each stream, and the streams that have places.

**Test.** `a_stream_that_is_refused_takes_no_task`, which was seen to fail without the fix.

**Cost.** One small allocation for each connection.

**Second reading.** It followed each way of refusing a stream. The flag is set for every request just before the library hands over that request's task, and a stream that waits for the check of its token already holds a place. It found nothing more.
