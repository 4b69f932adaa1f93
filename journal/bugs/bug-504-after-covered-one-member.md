# Bug 504: a group's `after` covered only the member that named it

**Found by** an independent tester (a model).

**How it showed.** A purchase from two wallets named the wage that it needed on its first member. The second member was the one that was short, so the group was rejected for good, and the wage arrived afterwards.

**Cause.** Each member waited in its own line, with its own list. The caller cannot know which member will be short, since earlier members pay later ones.

**Fix.** Every member awaits all that any member names. That is up to 128 IDs, and the budget for waiting is charged for each copy. A limit of 8 for the whole group was the other option, but 16 captures may each have to name their hold.

**Tests.** `test_what_one_member_names_in_after_is_awaited_for_them_all`. The oracle now holds every member to the whole list.
