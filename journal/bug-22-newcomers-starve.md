# Bug 22: large frames without a token kept new connections out

**How it showed.** 1,900 connections each kept a `Reconfigure` of 60 KB waiting, and `token revoke` timed out.

**Cause.** A frame is decoded before its token is looked at. Every step of a new connection waited in one queue behind all callers without a token.

**Fix.** That queue is now a multilevel feedback queue. A caller without a valid token sinks a level each time that its work doubles, and the
levels take turns. Since it pays for each 4 KiB as it is read, it has sunk before a large frame is decoded. A newcomer waits for one flooder of
each level. We do not close the sender of a large frame, because a caller with a mistyped token should be told so.

**Test.** `a_newcomer_does_not_wait_for_every_flooder`, and `callers_with_tokens_are_served_under_every_attack_at_once`.

**Cost.** None for a caller with a token. A frame of up to 256 KiB is still decoded for anybody, one in a turn at most.
