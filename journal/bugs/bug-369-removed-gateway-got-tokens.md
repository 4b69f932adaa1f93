# Bug 369: a removed machine's key still got tokens

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `shrink` and `cert rotate`, a stand-in with the removed gateway's key and address was sent the token of every Python client that listed it.

**Cause.** A rotation refuses keys by their series, which only Tollgate's own TLS code knows. Any other client checks only the chain, and the authority stayed the same.

**Fix.** The steps after a removal, as the command prints them and in the manual, now replace the authority. Nothing else binds every HTTP client, since few check revocation lists. It costs handing out `ca.pem` twice. A plain rotation still comes first, because it protects the machines at once.

**Tests.** `the_steps_that_a_removal_names_shut_the_machine_out_of_any_http_client` runs the commands that `shrink` prints, and then dials the removed gateway with a plain HTTP client.
