# Bug 183: a witness left out a snapshot that it had fetched, and entries that it had relayed

**How it showed.** It was found in a second reading of [bug 175](bug-175-witness-dropped-a-credit-from-its-log.md), whose fix covers only what has been in the log. A credit can be held in two more places.

- A replica of Bob's shard had fetched a snapshot with a credit of 80, and was still saving it. Its peers' volumes and all of Alice's went back across a reboot. All three answered without the credit, and her shard went on without the debit.
- A replica that is far behind passes a better log on to a peer, and does not put it in its own. The source can then lose its unsynced entries in a power cut, and all three answer while the copy is on its way.

**Fix.** An answer covers fetched books too. Relayed entries are searched like those that leave the log.

**Tests.** The story `a_witness_tells_of_a_snapshot_that_it_has_yet_to_install`. Before the fix of [bug 181](bug-181-witness-without-its-disks.md) a replica rejoined without a commit in it, and with that fix alone Alice's shard is not told of the commit.
`entries_that_are_only_relayed_are_kept_for_the_caller` fails without the fix too. The loss by way of a relay was not staged.

**Cost.** A relay decodes the entries that it passes on, once.

**Second reading.** Fetched books are dropped only before their saving has begun, and are never lent. Relayed entries are searched by any answer before the next poll, and by that poll otherwise. Nothing was found.
