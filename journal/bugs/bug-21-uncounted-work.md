# Bug 21: key updates and long greetings stalled a server into elections

**How it showed.** 256 connections sent 15 MB of TLS key updates, and one turn outlasted the election timeout. On a cluster of 1,024 shards, so did eight
greetings that each claimed 50,000 seats.

**Cause.** A read that completed no frame counted as 4 of a turn's 512 units of work, whatever it had cost. One that ended in an error counted as
nothing. A greeting had room for every seat of the cluster whoever sent it, and each claim copied the caller's entry for its machine.

**Fix.** Every 32 bytes of TLS's own count as a unit, and so do every 32 bytes from a caller without a valid token, who is read 4 KiB at a time.
A read that fails ends the turn. Without a certificate a greeting is at most 1 KiB, and with the wrong one only its first claim is judged.
Sockets that say nothing no longer displace a handshake that is under way.

**Test.** `key_updates_count_as_work_with_a_token_and_without`, `only_a_caller_with_a_certificate_has_room_for_a_list_of_seats`,
`a_frame_that_cannot_be_read_counts_as_work` and `silent_connections_do_not_displace_a_handshake_under_way`.

**Cost.** A new client's first calls take a turn or two longer, until its token has been checked.

**Second reading.** Both reproductions pass, the second once it allows for being hung up on, and each of the four tests fails without its fix.
It read every path of a caller's turn for work that is not counted, and found none that is large.

**The case, run again.** The server now hangs up on the long greetings, so the case ignores failed writes, and checks that the server still answers afterwards. It still stalls the build with the bug for 3.2 s, and this one logs no slow turn.
