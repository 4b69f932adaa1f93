# Bug 429: any `TOLLGATE_LOG` let callers fill a gateway's log

**Found by** an independent reader of the journal (a model). The manual warned of it.

**Cause.** The `h2` library warns of each mistake that a caller makes. The default filter left it out, and the variable replaced that filter whole.

**Fix.** It is left out of every filter, and the warning is gone.

**Test.** `more_detail_lets_no_caller_fill_the_log`.
