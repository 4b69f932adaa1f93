# Bug 435: `shrink` and `replace` failed on healthy shards

**Found by** an outside check of the promises (a model), as a breach of D45. We had recorded it as a cost, and given it no number.

**How it shows.** While one shard is away, every other shard refuses to move a majority of its running replicas. The command fails, and names the shard to bring back. Nothing is lost, but D45 excuses only the shard that has no leader.
Two shards whose channel had halted refused such moves for good.

**Cause.** [Bug 43](bug-43-shards-lose-each-other.md)'s guard keeps a majority of a shard's seats where each other shard has said that it knows them. An absent shard says nothing, and a halted link drops the item that says it.
`288e0d4b` has the same guard, and a story that demands the refusal, so this is no regression.

**Fix for a halted channel.** Twice a second, a leader tells every seat of such a shard which of its moves it has heard of, and the digest of its cluster file. That bypasses the link, which no longer follows the other leader. The guard is unchanged. The message is new, so it waits for version 18.

**What failed for an absent shard.** We let the guard keep one known seat in place of a majority. The refused move then succeeded. But when each of two shards made two moves while the other was down, and then lost one replica, they never met again, although each had a majority. A payment stayed in escrow. With the guard, the same losses do no harm.

A shard cannot tell whether an absent one will make such moves, or come back at new addresses, and `shrink` also removes the gateways that could lead the way. So D45 and F8 cannot both hold in every case, and we keep the refusal, which running the command again ends.

**Fix while most shards are there.** We had thought that a third shard could not help, since it may be down when the absent one returns. But it need not be there then. A shard now moves freely once most shards *sponsor* it: each has sent it a cluster file with its present seats, and it has merged that file (`replica/src/sponsors.rs`).
Two shards that move so have a sponsor in common, so the later one has learnt where the other is, and calls it. Half the shards are enough if shard 0 is among them. It takes no new message, since a replica answers a wrong digest with its file.

Waiting for equal digests would have been simpler. But while many shards move, the file changes faster than they could agree on it.

**What remains** [has no fix](../no-fix.md#finding-the-cluster). With half the shards or more away, the rest may still be refused. In a cluster of two, that is shard 1 while shard 0 is away.

**Tests.** `shards_whose_channel_has_halted_can_leave_all_their_machines` halts a channel between real processes, and then runs `expand` and `shrink`. The stories `a_healthy_shard_moves_most_of_its_seats_while_another_is_away` and `two_shards_that_each_moved_every_seat_meet_without_their_sponsors` fail without sponsors. `a_healthy_shard_moves_most_of_its_seats_while_most_others_are_away` is expected to fail.
