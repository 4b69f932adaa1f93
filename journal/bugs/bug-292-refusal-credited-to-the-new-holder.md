# Bug 292: a refusal was credited to the new holder of the seat that had been dialled

**How it showed.** It was found by reading, and then by a test on real sockets. A shared server dialled a seat, and heard that the seat had moved before the old holder answered. The old holder turned it away and showed a forged cluster file.
The server took that file for the word of the new holder. So a removed machine could be heard although it was [in dispute](bug-31-cluster-file-believed-and-unbounded.md#two-machines-that-accuse-each-other), or could vote in a file check under its successor's name.

**Cause.** A refusal names the seat that was dialled, and the host looks up that seat's machine in its present file. A move closes a dial to a process of one replica, but not one to a shared server, which may hold other seats.

**Fix.** The file is dropped unless the server that was dialled still has that seat. That is safe, since it only loses a message. If the file had true news, the next dial to any seat of a machine that knows brings it again.

**Test.** `a_refusal_is_passed_on_only_if_its_server_still_has_the_seat_that_was_dialled` fails without the fix.

**Cost.** None beyond that further dial.

**A second reading** looked for an honest refusal that would now be lost for good, and found none. A server that has missed a move or its own removal still has the old holder in its file, so it gets the refusal as before.
If it learns during the dial that the other machine has another layout than it assumed, it loses that one refusal, and the next dial brings it. Those cases were only read. The test passed 4,907 runs on overloaded cores.
