# Bug 430: any local program could inject faults into `dev --secure`

**Found by** an independent reader of the manual (a model), which admitted it on one page and denied it on another.

**Cause.** The gateway demanded the root token, and then passed the fault to a loopback port of the supervisor's, which demanded nothing.

**Fix.** The check has moved to the supervisor. The gateway passes the caller's token on.

**Test.** `test_the_supervisors_own_port_takes_no_fault_without_the_root_token`.
