# Bug 22: large frames without a token kept new connections out

**How it showed.** 1,900 connections each kept a `Reconfigure` of 60 KB waiting, and `token revoke` timed out.

**Cause.** A frame is decoded before its token is looked at. Every step of a new connection waited in one queue behind all callers without a token.

**Fix.** A caller without a valid token is read 4 KiB at a time, and pays for every byte. Such callers wait in three queues, which get
equal shares of work: those that are greeting, newcomers, and those that have cost more than a newcomer needs to. So the sender of a large
frame has left the newcomers' queue before that frame is decoded. We do not close it, because a caller with a mistyped token should be told so.
We first tried a level for each doubling of a caller's work, but a newcomer then passed through the flooders' levels and waited in each.

**Test.** `a_newcomer_does_not_wait_for_every_flooder`, and `callers_with_tokens_are_served_under_every_attack_at_once`.

**Cost.** None for a caller with a token. A frame of up to 256 KiB is still decoded for anybody, one in a turn at most.
Flooders that keep making new connections stay in the newcomers' queue, and each step of a newcomer then waits for one small turn of each.

**Second reading.** The reproduction passes. The first test fails with one queue (202 turns) and without the queue for costly callers (102 turns), so it was not
weakened when it was made to send less: it asserts that the flood outlasts the newcomer's arrival. The test of all attacks is too small a flood to show this bug.
