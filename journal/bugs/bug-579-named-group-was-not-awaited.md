# Bug 579: a spend that named a waiting group was rejected

**Found by** an independent tester of the core (a model).

**How it showed.** A spend named a group by its ID, which is its first member's. The second member paid the spender. The spend was rejected for good while the group waited for its own funds.

**Cause.** A named ID counted while it was unused, but once its transfer had arrived, only if that very transfer paid the spender.

**Fix.** A named ID counts until its decision has committed, whomever it pays. A group commits as a whole, so all its money is on its way by then. On the spender's own shard it is enough that the decision has been made. A payment still does not wait for itself.

**Tests.** One in `http/chains.rs` among the cluster tests, and three stories in `undecided_funding.rs`. A story in `funding.rs` had expected the old behaviour, against the manual, and was changed.

**Cost.** An overdraft that names an unrelated payment is rejected only once that is decided.
