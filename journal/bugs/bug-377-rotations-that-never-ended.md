# Bug 377: two rotations never ended

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On running machines with expired certificates, `cert rotate --new-authority` waited its whole timeout with "has another ca.pem". So did a rotation during which a seat moved, and it blamed a healthy machine.

**Cause.** A process loads `ca.pem` only with a valid certificate, and the command issued none until all had loaded it. It also kept dialling the seats that it had known at its start.

**Fix.** The first step does not wait for a process whose certificate has expired, since nobody can connect to it anyway. When a port does not show its certificate, the command asks where the seats are now.

**Tests.** `the_authority_is_replaced_on_running_machines_whose_certificates_have_expired` and `a_rotation_follows_a_seat_that_moves_meanwhile`.

An independent tester of this fix (a model) ran `expand` during a rotation, which then succeeded and locked the new machines out. It now fails if it learns of other members.
Another (a model) found that it still waited for a machine that had been removed, because it compared only those that the new file lists. It now compares those of both files. `a_rotation_gives_up_once_a_machine_has_been_removed_or_added` shows both cases.

**An added machine without seats.** An independent tester of the operator's tools (a model) added a machine during a rotation, and started it late. The rotation succeeded and locked it out, because it compared the members only once a port was silent. It now does so after every step. The test is `a_rotation_notices_an_added_machine_that_has_no_seat_yet`.
