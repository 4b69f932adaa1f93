# Bug 559: a void that raced a group was never answered

**Found by** an independent tester of the ledger's rules (a model).

**How it showed.** A group captured a hold and then made two more payments. A void of that hold, sent at the same moment, hung for 5 s and got a 503. Each such void kept its permit until the leader changed, and after 10,923 the shard opened no wallet.

**Cause.** The leader looked for the end of a hold in the last two events of an op. That is right for a capture and a takeover, but a group's later members add events of their own.

**Fix.** The leader knows the range of each op's events, and reads them all if a void is waiting and the op draws on a hold. Freezes, bounds and groups are answered by the op that they proposed, and guess nothing.

**Test.** `a_void_is_answered_when_an_early_member_of_a_group_ends_its_hold`, among the leader's tests.

**Cost.** One stored word for each op.
