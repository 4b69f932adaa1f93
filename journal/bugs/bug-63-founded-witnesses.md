# Bug 63: `up --found` could still begin a shard afresh beside a disk that knew better

**How it showed.** It was found by reading the fix of bug 5, in two forms. Each served empty books in place of lost ones.

1. A shard lost every disk, and the other shards lost two of three, as when they share machines. All were founded again. The two empty disks of each other shard
   made the majority that said that the shard had never run, and their survivor was not waited for.
2. One replica was cut off just after its first vote, so it knew of no start but its own. Later one peer was founded again while the other was down.
   The founded disk heard that a seat had taken part, and so took the shard for an old one, whose disks may be trusted under `strict = false` or after `vouch`.

**Cause.** A founded disk was believed: as a witness in the first form, and as a sound disk in the second.

**Fix.** A witness says whether its disk is sound, which means that it has taken part and nothing speaks against it. A first start needs, from every other shard,
a majority of sound witnesses or all its replicas. And a founded disk keeps to the rules of a first start until it has itself taken part, whatever its peers have done.

**Tests.** The story `nor_on_the_word_of_witnesses_that_have_been_founded_again_themselves`, and
`a_disk_that_is_founded_again_is_not_trusted_beside_a_peer_that_never_saw_its_seat_start` in `crates/consensus`. Both failed without the fix.

**Cost.** A cluster's first start, also after a restore, now needs every replica of every shard, and each replica asks all of them. A testimony has one more field on the wire.

**Second reading.** Mixtures of founded, empty and surviving disks were read, and showed no way to begin a shard afresh. Real clusters were founded machine by machine, expanded at once, and restored,
and `dev` started 64 shards on five servers. While one machine was missing, the status named replicas on it as the ones awaited.
