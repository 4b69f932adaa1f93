# Bug 505: a cancelled member lacked `group` in its event

**Found by** an independent tester (a model).

**How it showed.** A member was cancelled before its group was decided. The others' events had `group` and `member_count`, so a reader that collects a group's events waited for one more for ever.

**Cause.** A cancel has the body of a lone payment, and the leader recorded just that.

**Fix.** If the member has a place in its payer's line, where it waits or which is kept for its resend, the rejection records that group. The group is rejected when it is sent again, as before. Rejecting it whole at once was the other option, but a kept place does not lead to the other members.

**What is left, with no fix.** A cancel may come before the shard has seen the group, or after it has refused the group without keeping a place, or to a later leader. Its event is then committed while nobody knows of a group, and events never change. The other members name it in `caused_by`. A second event for the same ID would break the promise that an ID is decided once. A new call that cancels a whole group could name it, but would not mend a lone cancel, and was not built.

It gives no wrong answer. A resent group takes such a member for cancelled by its ID, with or without `group`, and is rejected. `recover` joins only accepted members, so it brings each rejection back by itself.

**Test.** `test_a_member_that_is_cancelled_while_its_group_waits_names_that_group`.
