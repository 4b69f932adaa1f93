# Bug 300: a key that a copy had given up hid its later decision in the same batch

**How it showed.** By reading the fixes of bugs [286](bug-286-given-up-key-hid-a-later-one.md) and [291](bug-291-joined-behind-forgotten-events.md) together, and then in a test of the archive on disk. It needs a shard that has lost commits, and a retention.
A copy gave up some events of a lost history that were still in the batch that takes events. The donor's later decision of one of their keys went into the same batch, and the archive then did not find the key.
By reading, a replica that had caught up by the log and been elected before that batch left memory would have paid a resend again. That has not been staged.

**Cause.** The fix of bug 291. Until then every skip began a new batch, so no batch had a key twice, and a batch gave the first event that it found. The random copies use the archive in memory, which keeps only the latest.

**Fix.** A batch gives the latest event with the key, as the index on disk does.

**Why it is safe.** Within one history no two events share a mark and an ID, so no other answer changes.

**Test.** `a_key_that_a_skip_within_the_archive_gave_up_does_not_hide_its_later_decision` in `storage` fails without the fix. It tries dated and undated keys, in memory and after one write that has both decisions.

**Cost.** The search for a key that is found goes on to the next free slot, as that for a new key always did.

**Second reading.** Nothing was found. `a_key_leads_to_its_latest_decision_through_skips_cuts_merges_and_crashes` in `storage` compares the archive on disk with a plain map.
It mixes both kinds of skip, cuts, stalled writes, merges, a retention and crashes, and decides given-up keys again. Its crashes drop the archive's memory, and lose nothing that reached a file.
It passed on 1,200 more seeds. Its first seed fails without this fix, and also without that of bug 286.
