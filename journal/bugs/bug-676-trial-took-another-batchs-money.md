# Bug 676: a row was paid with the money of a later batch's row (partly open)

**Found by** an independent tester of the core (a model).

**How it showed.** Six callers each sent chains of four rows through four empty clearing wallets, with no fault. In 1% to 4% of the chains a row was rejected, although the row before it had brought all its money.

**Cause.** An earlier batch's row took that money, while its own was still to come. There were two ways:

- It was paid on trial, so its funding was still in its gateway, where no roll call sees it.
- It was paid once its funding was acknowledged, but the later row's roll call had ended before that.

**Fix.** A trial leaves what all other places in its line reserve, if a newer batch has one there. And a waiting payment needs a new roll call once a row ahead of it has been paid. One chain of 1,071 was then rejected, on a crowded machine.

**Tests.** Two stories in `undecided_funding.rs`.

**Still open.** A trial can take money that arrives before the later batch's row has reached its shard. That is the likely cause of the one rejection, which we did not trace. To close it, a gateway would have to await each row's place before it sends that row's funding, which is a round trip for every batch with a chain. `a_trial_leaves_a_later_batchs_money_although_that_batchs_row_is_late` is expected to fail.
