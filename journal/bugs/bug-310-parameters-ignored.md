# Bug 310: `?dry_run=true` was ignored, and the payment was made

**How it showed.** `POST /v1/transfers?dry_run=true` paid, `DELETE /v1/wallets/77?dry_run=true` closed the wallet, and `GET /v1/wallets/1?at_ms=1` gave today's balance. The guide promised a refusal.

**Cause.** Only the three handlers that take parameters looked at the query. Likewise a handler that takes no body never looked at one, so `DELETE` with `{"dry_run": true}` closed too.

**Options.** An empty query type on each handler is the least code, but the next route can forget it, which is how this bug arose. So the check is made from the OpenAPI document, before any handler runs: `contract.rs`.
A parameter that the document does not list cannot be used at all, which also keeps the document complete.

**What still passes.** An empty query and the body `{}` ask for nothing. Unknown headers pass, since proxies add their own. The dashboard's files are no operations, and links to a page often carry parameters.

**Test.** `every_operation_refuses_a_parameter_or_a_field_that_it_does_not_know` walks the served document, and was seen to fail without the fix.
