# Bug 326: a webhook never tried the second address of its receiver's name

**How it showed.** A reader of the fix of bug 318 looked for what had been given a dialler since. A receiver had two IPv4 addresses, of which the first dropped packets. Every attempt timed out, and nothing was delivered. No event was lost.

**Cause.** `reqwest` races IPv6 against IPv4, but tries the addresses of one family in turn. Without a time limit for connecting, the first used up the whole attempt.

**Fix.** Connecting may take half of `--timeout`, which the library divides among the addresses. With two, a new connection then loses under 4 s by default.
The client's own dialler would lose 0.1 s, but `reqwest` cannot be given a socket.

**Test.** The probe `a_dead_first_address_does_not_hide_a_receiver` fails without the fix.
