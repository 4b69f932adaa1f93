# Bug 682: a gateway refused a token that has only `force`

**Found by** an independent tester of the clients (a model).

**How it showed.** The leader that had acknowledged an instant chargeback was lost. The lookup with its ticket got a 403, "lacks the transfer scope", once it had waited for a second. A batch or a group of forced payments got the same.

**Cause.** A gateway checks the token itself before it gives a request a scarce place or much memory. It asked for `transfer`, whereas the replicas ask a forced payment only for `force`.

**Fix.** A lookup's scope comes from `Request::needs`, as on the replicas. A batch or a large body needs either scope, and the replicas judge each row.

**Tests.** `test_a_token_with_only_force_may_wait_with_its_ticket` and `test_a_token_with_only_force_may_send_a_batch_or_a_group`.

**Cost.** A batch from a token without `transfer` takes a further question to a leader.
