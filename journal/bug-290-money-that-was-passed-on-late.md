# Bug 290: money that was passed on can be spent again if the third shard takes it late, or returns late (open)

**How it showed.** In two variants of the story of [bug 281](bug-281-money-that-was-passed-on.md), in which Alice pays Bob 80 and he pays them to Carol.

1. Every volume of Alice's shard goes back while it cannot reach Bob's. Carol's answers, and only then does Bob pay her. His volumes go back too, and then answer.
2. Every volume of all three goes back, and Alice redeems the 80. The true volumes of the other two then return. Bob's shard stops with `books_disagree`, but Carol's serves.

In both, Alice and Carol redeem the same money.

**Cause.** A reconciliation compares only the receipts between two shards, and Alice and Carol have exchanged none.

**Tests.** `nor_if_it_is_passed_on_after_the_third_shard_has_answered` and `nor_if_the_third_shard_goes_back_too_and_then_returns` are expected to fail.
