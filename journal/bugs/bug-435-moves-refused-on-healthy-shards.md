# Bug 435: `shrink` and `replace` fail on healthy shards (open)

**Found by** an outside check of the promises (a model), as a breach of D45. We had recorded it as a cost, and given it no number.

**How it shows.** While one shard is away, every other shard refuses to move a majority of its running replicas. The command fails, and names the shard to bring back. Nothing is lost, but D45 excuses only the shard that has no leader.
By our reading of the code, two shards whose channel has halted refuse such moves for good.

**Cause.** [Bug 43](bug-43-shards-lose-each-other.md)'s guard keeps a majority of a shard's seats where each other shard has said that it knows them. An absent shard says nothing, and a halted link drops the item that says it.

**Fix.** None has been tried. Without the guard, two shards that miss each other's moves may never meet again.

**Test.** The story `a_healthy_shard_moves_most_of_its_seats_while_another_is_away` is expected to fail. The halted channel has no test, since the simulator counts every halt as a failure.
