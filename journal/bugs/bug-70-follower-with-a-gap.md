# Bug 70: a follower that lacked part of its history looked healthy, and lent its books

**How it showed.** By reading, and then in two tests. With a retention, the override can leave a replica whose archive has dropped events that its books still need.
[Bug 8](bug-08-op-depended-on-archive.md)'s fix keeps it from leading, but its status showed nothing, so an operator could have emptied the last whole copy.
It also sent its books to a peer whose archive was from a lost history. That peer kept its wrong events, and as leader would have paid resends again.

**Cause.** Only a new leader asked whether its archive had such a gap. A donor proves its history by the last event that both sides should have, and one that has dropped that event proves nothing.

**Fix.** Such a replica lends nothing, and reports the new trouble `missing_history`, which fails `tollgate status --check`.

**Tests.** The two that begin with `a_follower_that_has_dropped_events` in `replica`. Both fail without the fix.

**Cost.** A replica that is catching up beside a trimmed archive cannot be a donor until it has caught up.

**A second reading** checked that leading, lending and the status all ask the same question, and found no fault. It ran nothing new.
