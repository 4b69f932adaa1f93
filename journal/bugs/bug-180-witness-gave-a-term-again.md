# Bug 180: a witness that gave a term again credited a frame from a lost history

**How it showed.** It was an untested assumption of [bug 149](bug-149-late-frame-from-a-lost-history.md). Alice's leader opened a link to the leader of term 2 in Bob's shard, and its first frame, with a receipt for 80, was held up.
Every volume of both shards went back across a reboot. Bob's shard answered before it had a leader, and then elected one in term 2 again. That leader took the frame. Alice kept her 80, and Bob got 80 too.
Between real servers, the frame would have to outlast both reboots at a relay.

**Cause.** Only a leader that answered raised a fence. A later one relied on its term being new, and a shard whose volumes have all gone back cannot know that.

**Fix.** A leader's first fence is random, and a frame must name the fence exactly. A knock carries it, so a link opens as quickly as before.

**Test.** The story `a_witness_that_gives_a_term_again_takes_no_frame_that_was_sent_to_its_namesake`. Without the fix, 80 are created.

**Cost.** Six more bytes in a frame and in a knock, within protocol 14. A link that is first found through relays may have to be opened twice, and so may one that gets a late message with an old fence.

**Second reading.** Fences are only compared for equality, so they may wrap. A frame with a wrong fence is answered by a probe or a new link, either of which bears the right one, and opening a link changes no fence. So two leaders agree after a round trip.
A process begins each of its terms at the same number, but no frame names a term before its leader has knocked or sent a route. Nothing was found.
