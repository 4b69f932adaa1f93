# Bug 421: a webhook waited for the body of each acceptance

**Found by** an independent tester of the clients (a model).

**How it showed.** A receiver answered 200 at once, with no `Content-Length`, and kept the connection open. It got four events a minute from each shard, and nothing was logged.

**Cause.** The webhook read each body to its end, so as to use the connection again, and waited its whole timeout for that.

**Fix.** It waits 100 ms, and then gives the connection up. Such a receiver gets ten events a second. An answer whose head is not valid HTTP is still no delivery, and is logged.

**Test.** `test_an_answer_whose_body_never_ends_holds_up_no_event`.
