# Bug 574: `opened` and `closed` events named no token

**Found by** an independent tester of the clients (a model).

**How it showed.** Neither the stream nor an export said which token had closed a wallet for good, although F35 promises that.

**Cause.** The books counted both events among the steps that shards take by themselves, and the leader did not log the token before their ops.

**Fix.** The leader logs the token, and from version 20 the books put it in both events. Older entries replay as they did.

**Tests.** `test_openings_and_closings_name_their_token` in `tests/test_tokens.py`, and `openings_and_closings_name_their_token_from_version_20` among the golden tests.

**Cost.** A token's ID in each such event on a cluster with tokens. Earlier events still name no token.
