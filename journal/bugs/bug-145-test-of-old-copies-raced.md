# Bug 145: the test of old copies failed by chance

**How it showed.** `old_copies_of_most_folders_wait_for_the_operator::shared` failed once on a busy machine. It wanted `trust-disk` to name replica 0.0, and the command named only 0.1.

**Cause.** The test was wrong. Each server looks for orders five times a second. The logs show that 0.1 read the override first, which ended the doubt about the majority,
and that 0.0 was leading 66 ms before it read its own. So it no longer waited, and the command was right not to name it.

**Fix.** The test accepts whichever replica is named, and now also demands that all three catch up. The product is unchanged.

**Test.** The same one.

**A second reading** agreed. Two other tests still demand that the command names the right replica. This one now also demands that all three still wait after the command has refused to run without `--yes`.
