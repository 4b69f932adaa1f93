# Bug 176: the list of a shard's lots could be too large for a frame

**How it showed.** It was left over from [bug 157](bug-157-cut-larger-than-a-frame.md). A leader with 900,000 lots answered `Request::Lots` with more than 64 MiB, which no client takes.
Only the exposure drill sends that request, but any token with the read scope may.

**Cause.** The cap on pending value bounds the sum of the lots, and so admits millions of small ones.

**Fix.** Beyond 100,000 lots the request is refused. A checkpoint gives any number of them, in parts. A list that was cut short would have passed for the whole.

**Test.** `more_lots_than_a_frame_holds_are_not_listed`, which failed without the fix.

**Cost.** Lists of over 100,000 lots that would have fitted in a frame are refused too.

**Second reading.** The count and the list are taken from the same lots in the same turn, and no other path builds this reply. The test's lots have the longest keys, and the largest numbers would add only tens of bytes to each. Nothing was found.
