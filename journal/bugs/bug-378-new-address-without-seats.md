# Bug 378: a machine without seats cannot take a new address (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every documented step for a new address succeeded, but the other machines kept the old one in their cluster files.

**Cause.** Only a replica's greeting spreads an address, and this machine has no replica.

**No fix has been tried.**

**Test.** `test_a_machine_without_seats_can_take_a_new_address` is expected to fail. It passes if the machine has a seat.
