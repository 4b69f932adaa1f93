# Bug 523: on XFS, a replica that had to drop a copy crashed for ever

**Found by** an independent tester (a model). No release has it.

**How it showed.** A replica with a process of its own was put back from a copy made before a doubling. It made its other half again, and then failed at each start with "File exists".

**Cause.** That half is dropped if its folder is taken. POSIX lets the renaming say so with either of two errors, and we knew only the one that ext4 gives.

**Test.** `a_taken_place_has_either_of_two_errors`. The tester's script showed it on a real XFS.
