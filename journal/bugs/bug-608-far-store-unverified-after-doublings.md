# Bug 608: a slow store flapped to `unverified` after doublings

**Found by** an independent tester of the store's fixes (a model). No release has it.

**How it showed.** With 0.6 s for each request, and one shard doubled to eight, a sound store was not `current` in up to 10 of 60 looks.

**Cause.** Each listing, and each question about an absent object, asked the folders of all four generations in turn. So a check outlasted the 30 s for which the one before holds.

**Fix.** A listing asks all folders at once. A question about an object asks the shard's own folder, and then the others at once.

**Test.** `more_doublings_make_a_far_store_no_slower_to_search`.

**Cost.** A few more requests for an object that a parent has, since the older folders are asked too.
