# Bug 287: a leader that was still in place served although its followers had promised a reconciliation

**How it showed.** By reading the fix of [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md), and then in a story. A leader of Alice's shard is replaced without hearing of it, and its successor pays Bob 80.
Both followers go back, and so do Bob's volumes, which answer their inquiry. While the two still wait for another shard, Bob's true disks return. His shard goes on, since her logs have only gone back and most of them will reconcile, and he redeems the 80.
Her followers then rejoin the leader that they had before. It serves on, and Alice redeems the same money. That leader must not step down meanwhile, which takes pauses or a long election timeout.

**Cause.** A majority's promise to reconcile binds only leaders that are elected later. Before the fix of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md) that did no harm, since one log had to hold the debit, and that log would have deposed the leader.

**Fix.** The answers of all a shard's replicas count only if each leader among them has an account that fits. An answer names a leader only once that has committed in its term, but its followers can let it serve sooner.
So until then such a leader gives no answer to a reconciliation.

**Why it is safe.** It only adds a condition and withholds an answer, so a shard waits wherever it did before. A replica that may not serve when it answers can serve only after a reconciliation, or on the word of a majority.
All the answers name the same processes, so that majority includes one which has made the promise, and a leader forgets what earlier processes told it.
The wait ends by itself. A leader that hears no majority steps down, and one that does commits, and then answers as a leader.

**Tests.** In `no_credit_comes_back_on_a_promise_that_does_not_bind_the_leader_in_place` both redemptions complete without the fix. `nor_if_that_leader_has_yet_to_commit_in_its_term` fails with only its first half.
Since the fix of [bug 288](bug-288-replaced-leader-reconciled-its-followers.md) that leader steps down first, so those two stories no longer reach these rules.

**Cost.** A rebooted shard can wait until such a leader has stepped down or committed, and then for its next question. No format changes.

**Second reading.** The rules are still needed. A leader that is not reconciled makes the promise itself, so one rebooted follower completes the majority, and the leader stays in place if an operator wrongly vouches for the other.
Both redemptions complete in `no_credit_comes_back_on_the_promise_of_a_leader_that_has_asked_already` without the first rule, and in `nor_on_that_of_one_whose_followers_have_let_it_serve` without the second.
