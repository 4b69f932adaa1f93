# Bug 569: a few lost packets cause a minute of warnings (open)

**Found by** an independent tester (a model).

**How it shows.** For 3 s, 5% of the packets of an idle cluster with TLS are lost. Its servers then warn for a minute that connections were turned away. Those lines also count against the 60 complaints that a server logs in a minute.

**Cause.** After a loss, the connections that `up` and the gateways hold without a token ask for a spare every 10 s. A caller without a token can never have one.

**Test.** It has none yet. It needs packets to be dropped with `nft`, which `tests/install` does not provide.
