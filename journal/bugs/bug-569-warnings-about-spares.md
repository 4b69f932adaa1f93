# Bug 569: a few lost packets caused a minute of warnings

**Found by** an independent tester (a model).

**How it showed.** For 3 s, 5% of the packets of an idle cluster with TLS were lost. Its servers then warned for a minute that connections were turned away. Those lines also counted against the 60 complaints that a server logs in a minute.

**Cause.** After a loss, the connections that `up` and the gateways hold without a token ask for a spare every 10 s. A caller without a token can never have one, and each refusal was logged as a failure.

**Fix.** A spare or a trunk is a favour that a server may always refuse, so neither end logs a refusal above `debug`.

**Test.** `a_spare_or_a_trunk_that_is_refused_is_no_cause_for_a_warning`.
