# Bug 342: the saved cluster file had no checksum

**Found by** an independent tester of the core (a model).

**How it showed.** One flipped bit in `server/cluster.toml` turned a retention of 720 hours into 320, and the next move carried that to every machine. Another kept the server from starting.

**Cause.** Only a copy that did not parse was passed over. The same went for the copy of `up`, which also stayed down if its copy was unreadable or no UTF-8, or if a bit had flipped in `machine`.

**Fix.** Both copies begin with a checksum, in a comment, so `288e0d4b` still reads them. A server passes a damaged copy over and learns from its peers, and `up` asks the other machines. `up` also repairs its copy before it starts any process with it. A tester then showed that damage could wait in a running machine's copy until an operator edited that, so `up` checks it every second too. That check leaves a file alone whose time has changed, since it may be an edit. The machine's name is kept twice. A webhook's cursor and the storage's files had checksums already.

A file given as `--cluster` is the operator's, and its checksum is not checked at a start, since the guide says to edit a copy of a machine's. A dev cluster's only file is its user's too.

**Cost.** A copy that an earlier release wrote cannot be checked, and gets its checksum at the first start.

**Tests.** `any_flipped_bit_of_a_sealed_copy_is_noticed_or_harmless` in `wire`, and `machines::damaged_files` on real processes.
