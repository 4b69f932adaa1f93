# Bug 280: a server that knew of a removal still merged the removed machine's file

**How it showed.** It was found by reading the [file check](bug-31-cluster-file-believed-and-unbounded.md#the-file-check), and then by a test. A server returned from a partition, and the removed machine answered its check with a forged file.
Before the check ended, the news of the removal came by another way: from `up`, or from another process of the same machine. The server then merged the forged file, and passed its moves on to the others.
That broke the promise that a removed machine is not heard by a replica that knows of the removal.

**Cause.** A file was left out only if another file of the same check had removed its machine. A check keeps only the files that have news, and those of the machines that knew no longer had any.

**Fix.** A check also leaves out the files of machines that the server's own file has removed by its end, as it already did with their messages. That is safe, since the server would turn those machines away a moment later.

**Test.** `a_server_that_hears_of_a_removal_during_its_file_check_drops_the_removed_machines_answer` fails without the fix.

**Cost.** None.

**A second reading** found the same gap outside a file check. A server's sockets follow a new cluster file only at the end of a turn. So if `up` brought the news of a removal, whatever the removed machine had sent for that same turn was still believed.
A liar that floods the server could count on that. A message, a refusal or a newcomer is now dropped as soon as the server's own file has removed its machine, which only loses what the sockets would refuse a turn later.
`a_removed_machine_is_not_heard_in_the_turn_that_brings_the_news` fails without that. The reading found no way in which either change could drop the word of a member.

**A third reading** looked for harm to an honest move, `replace` or `shrink`, and found none. The former holder of a seat is heard as before unless its machine is removed, and a removal is final, so the sockets refuse all that is dropped.
The closer look at messages in a turn that changes the file begins no file check, since somebody has been heard in that turn. A removed machine still learns of its removal from a member's refusal. That was only read.
