# Bugs 627 and 628: the last run guessed when the disaster had come

**Found by** an independent tester of the recovery's fixes (a model). No release has them.

**How they showed.**

- **627.** One machine outlived the others by 2 s. The last run put wallets that had never owed into debt, in four of six trials.
- **628.** Two shards lost their majorities 1.6 s apart, and the disaster came 12 s later. Both runs left out a debit that the store had, and exited with 0.

**Cause.** The last run treated a store's last 2.5 s either as old, and lent to them, or as recent, and dropped every debit without an end. It chose by whether a follower had shipped after its leader was gone. That takes only a second, and a follower with nothing to add ships nothing. No rule for each shard can do better, because a log ends in the same way whether its shard stops or its disks are lost.

**Fix.** The last run no longer chooses. In those seconds it applies all that has its money, guesses and names the missing ends, and lends nothing. That includes payments which only their payees have recorded, since they fund others. What is short is tried again until nothing more fits, as are [holds](bug-640-recent-hold-left-out.md) and [refunds](bug-641-recent-refund-left-out.md) since. A follower's late shipment now only makes an ordinary run exit with 3, if it has left something out.

**Cost.** The last run names more guesses.

**What is left.**

- If no follower had anything to ship, an ordinary run names such a debit and exits with 0. Its advice names `--past-gaps`.
- An outcome of those seconds whose money came from a lost commit is left out and named, however old it is.

**Test.** `the_last_run_applies_each_recent_payment_that_has_its_money_and_lends_to_none`, on seeded histories. It fails with either of the two old rules.
