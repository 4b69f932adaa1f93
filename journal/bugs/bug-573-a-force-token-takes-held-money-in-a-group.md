# Bug 573: a token with only `force` captured and placed holds through a group

**Found by** an independent tester of the clients (a model).

**How it showed.** With one forced member of 1 unit, `tollgate group` captured a merchant's hold of 600 for a third wallet, and placed a new hold.

**Cause.** A request could need only one scope, so a group with a forced member needed `force` in place of `transfer`.

**Fix.** A group with both kinds of member needs both scopes. No other request has parts with different scopes: a group has no issues or redemptions, a forced payment cannot capture, and one request cannot change both a freeze and the bounds.

**Test.** `test_each_member_of_a_group_needs_its_own_scope` in `tests/test_tokens.py`.

**Cost.** A token that sends such groups through the command line or the Rust client now needs `transfer` too, as it did over HTTP.
