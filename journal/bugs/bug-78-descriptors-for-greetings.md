# Bug 78: greetings could take the descriptors that are left for files

**How it showed.** A second reading of bug 44 found it, and it has not been staged. With a process for each of about 700 replicas or more, callers without a
token could fill every place for clients and greetings, and leave a server that is connected to all its peers no descriptor for its log or archive.

**Cause.** The fix of bug 44 made room for up to 1,024 greetings, but a server still raised its limit on descriptors for 256.

**Fix.** It reserves a descriptor for each greeting that it has room for.

**Test.** `greetings_cannot_take_the_descriptors_that_are_left_for_files`, which was seen to fail without the fix.

**Cost.** Such a process asks for up to 768 more descriptors, and takes that many fewer clients if it cannot have them.

**Second reading.** It checked that the limit on greetings and the reservation come from one function and one cluster file, and that spares count as clients. It found nothing more.
