# Bug 635: a late first byte gave a request's head a second minute

**Found by** an independent tester of the changes for speed (a model). It was never released.

**How it showed.** A caller connected, waited for 50 s and sent one byte. The gateway closed the connection after 110 s, and `fc1cbfc0` after 60.

**Cause.** The limit on idle connections stops counting once a connection is known to speak HTTP/1.1, whose library has a timer of its own. The new detection of the version said so at the first byte, and that timer only began then.

**Fix.** It says so at the first whole head, as before.

**Test.** `a_late_first_byte_gives_a_head_no_more_time`.
