# Bug 389: elections feed themselves on too few cores (open)

**Found by** an independent tester of the core (a model).

**How it showed.** `taskset -c 0,1 tollgate dev --secure --shards 64` runs 320 processes. On two busy cores their elections had not ended after a minute, in four runs of four, and in three of three at `d3b4137`.

The cause has not been traced, and no fix has been tried. It has no test, because it depends on the machine's speed and would starve the tests beside it.
