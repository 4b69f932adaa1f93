# Bug 18: one TLS handshake stopped a server for 13 s

**How it showed.** A caller showed a made-up chain of 400 certificates. The server's one network thread did nothing else for 13 s.

**Cause.** The TLS library searches the intermediate certificates for a path to the authority before it checks any signature. Six layers of eight
certificates with matching names use up its whole budget.

**Fix.** A cluster's authority signs every certificate itself, so the verifiers are given no intermediates. That holds for the end that dials as
well as for the end that accepts. The same handshake now takes about 10 ms in a debug build.

**Test.** `neither_end_looks_at_intermediate_certificates`, and `callers_with_tokens_are_served_under_every_attack_at_once`.

**Cost.** A certificate signed by an intermediate authority is refused. `tollgate init` has never made one.

**Second reading.** The reproduction passes, and both tests fail without the fix. Both verifiers of the native protocol are wrapped, and a gateway asks for no certificate.
It found no other way to a search.
