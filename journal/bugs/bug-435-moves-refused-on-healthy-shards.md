# Bug 435: `shrink` and `replace` fail on healthy shards (open)

**Found by** an outside check of the promises (a model), as a breach of D45. We had recorded it as a cost, and given it no number.

**How it shows.** While one shard is away, every other shard refuses to move a majority of its running replicas. The command fails, and names the shard to bring back. Nothing is lost, but D45 excuses only the shard that has no leader.
Two shards whose channel had halted refused such moves for good.

**Cause.** [Bug 43](bug-43-shards-lose-each-other.md)'s guard keeps a majority of a shard's seats where each other shard has said that it knows them. An absent shard says nothing, and a halted link drops the item that says it.
`288e0d4b` has the same guard, and a story that demands the refusal, so this is no regression.

**Fix for a halted channel.** Twice a second, a leader tells every seat of such a shard which of its moves it has heard of, and the digest of its cluster file. That bypasses the link, which no longer follows the other leader. The guard is unchanged. The message is new, so it waits for version 18.

**What failed for an absent shard.** We let the guard keep one known seat in place of a majority. The refused move then succeeded. But when each of two shards made two moves while the other was down, and then lost one replica, they never met again, although each had a majority. A payment stayed in escrow. With the guard, the same losses do no harm.

A shard cannot tell whether an absent one will make such moves, or come back at new addresses, and `shrink` also removes the gateways that could lead the way. So D45 and F8 cannot both hold in every case, and we keep the refusal, which running the command again ends.
The guard is stricter than it need be where a third shard could lead the way. We did not try to use that, since the third may be down when the absent one returns.

**Tests.** `shards_whose_channel_has_halted_can_leave_all_their_machines` halts a channel between real processes, and then runs `expand` and `shrink`. The story `a_healthy_shard_moves_most_of_its_seats_while_another_is_away` is expected to fail.
