# Bug 193: a log record with the highest index made a start panic

**How it showed.** `a_frame_with_right_checksums_may_hold_anything` draws fresh edits on every run, and failed once in CI with an overflow. It had forged a frame with right checksums, in which an entry's index was 2^64 - 1.
A disk does not produce that by chance, so the harm was a test that failed now and then.

**What caused it.** Recovery took any index that it could decode, and added one to it to see whether the next entry followed.

**How it was fixed.** A record whose index is 2^63 or more counts as damage, as one that cannot be decoded does. The replica is then rebuilt from its peers. It costs nothing.

**The test.** `a_record_with_an_index_that_no_log_can_reach_is_damage` panics without the fix. With the fix, each of the three random tests beside it passed 60,000 fresh cases.

**Second reading.** The check covers entries, resets and skips, and no honest log comes near the limit. Nothing was found.
