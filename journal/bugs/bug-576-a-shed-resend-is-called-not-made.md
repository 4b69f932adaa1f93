# Bug 576: the command line said "was not made" of a transfer that it had not looked for

**Found by** an independent tester of the clients (a model), by reading.

**How it showed.** By the code, if an overloaded server shed the resend of a paid transfer, `tollgate transfer` printed that it "was not made". A person might then pay again under a new key. Two tries under load did not get such a resend shed, since a new connection has a queue of its own.

**Cause.** The command took "this request had no effect" to mean that no earlier one had.

**Fix.** It says "was not made" only of a transfer that is invalid, capped or still waiting for funds. After any other refusal it says that it cannot tell. The exit codes are as before.

**Test.** `an_overloaded_server_has_not_ruled_out_an_earlier_sending`.

**Cost.** None.
