# Bug 679: a webhook that was stopped forgot a message that had arrived

**Found by** `test_a_webhook_that_has_missed_a_restore_skips_what_it_had_delivered`, once, on a crowded machine.

**How it showed.** A receiver counted one payment of the last release twice.

**Cause.** We did not have that run's folder, so this is by reading. SIGTERM ended the webhook before the receiver's answer had come, so the message was sent again after the restore. [An event from before version 20](bug-547-webhook-after-a-restore.md) then has another ID.

**Fix.** A stop waits up to 3 s for the answers to the messages that are under way. A crash, or a receiver that takes longer, can still cause that repeat.

**Test.** `test_a_stop_waits_for_the_answer_to_a_message_that_is_under_way`.
