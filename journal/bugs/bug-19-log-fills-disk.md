# Bug 19: greetings from a stranger filled the data disk

**How it showed.** Greetings with a cluster ID of 41 KB made `server.log` grow by 200 GB a day. A full disk stops the server.

**Cause.** The reason for a refusal quoted the ID, and was logged whole, ten times a second. A log was rotated only when its process started.

**Fix.** A server logs at most 60 such complaints a minute, each cut to 320 bytes and without control characters, and then how many it left out.
That is under 40 MB a day. The supervisor looks at each log every second, and copies and truncates one that is over 16 MiB, so no source of
lines can fill the disk.

**Test.** `a_stranger_adds_only_a_few_short_lines_to_the_log` and `a_long_log_is_rotated_while_its_process_runs`.

**Cost.** A stranger can crowd real complaints about connections out of the log. A line written between the copy and the truncation is lost.
A server that is not started by `up` or `dev` logs to its standard error, which its owner must rotate.

**Second reading.** The reproduction passes, and both tests fail without their fixes. It went through every line that a caller can have logged, by us or by a library,
and found the same hole at a gateway: [bug 61](bug-61-gateway-log-flood.md).
