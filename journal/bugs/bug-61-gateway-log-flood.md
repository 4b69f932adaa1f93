# Bug 61: a caller without a token wrote a gateway's log without limit

**How it showed.** A second reading of bug 19 looked for lines that libraries log. One connection of HTTP/2 sent 5,000 acknowledgments of pings that
the gateway had never sent, 17 bytes each, and the gateway logged 5,000 lines. A gateway that `up` has not started has no rotation either.

**Cause.** The default filter lets the warnings of every library through, and `h2` warns of each such frame and keeps the connection open.

**Fix.** The default filter leaves `h2` out. All four of its warnings are about a caller's mistakes. No other library that serves a caller logs one.

**Test.** `a_caller_that_breaks_the_rules_of_http2_adds_nothing_to_a_gateways_log`, and `callers_with_tokens_are_served_under_every_attack_at_once`,
which now makes this attack and counts the gateway's log. Both were seen to fail without the fix.

**Cost.** `TOLLGATE_LOG` replaces the default filter, so whoever sets it should add `h2=off`.

**Second reading.** It searched every library of the binary for warnings. Those of `hyper` and `rustls` are not compiled in, and the gateway itself logs nothing for a request. It found nothing more.
