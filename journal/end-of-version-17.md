# The end of version 17

**Problem.** Leaders, replicas, clients and the simulator's oracle each had a second way of working for version 17, and the documents had some thirty caveats that began "until version 18 is finalized". Five known issues existed only there. Yet every folder of every release must open, finalized or not.

**What stays.** The books keep every gate, because an old log is replayed by its own rules. So do the readers of old snapshots, indexes, frames and tickets. An old `Ack` is still read, and grants no lease: `f6c168bc` sends it after a restart, until it has replayed its log up to the upgrade.

**How old books get to 18.** Their first leader commits `Setbacks` and `Upgrade(18)`, and serves only afterwards.

- *In the term's first entry.* The first prototype did this, and opened every sample. It is wrong. A new leader's books can be behind its log, as after a power cut. It would take a finalized shard with an old snapshot for an unfinalized one, and overwrite the record of the clock's steps back with an older one.
- *In a second entry, once the first is applied.* The books are then exact. This costs one more commit, once. We chose it. Only a shard with an empty log still upgrades in its first entry.

**The two guards.** The step skips the phase in which every seat accepts the version, so no program that could serve at 17 may take part, and it cannot be undone.

- `up` and `server` refuse a folder of format 13 or 14 without `--leave-version-17`, before they change anything. The format alone is no proof. Earlier releases left a machine without seats at format 14 for good, so a folder without replicas passes, and so does a cluster that was founded at 18.
- With the flag, a server greets other servers as speaking only 19, and demands the same. Clients of `f6c168bc` still connect.
- The check of the folder misses an empty machine that joins a cluster at 17, and a half-finalized one. Such a replica may follow, since its books replay anything. It stops if it would have to lead.

We considered recording the consent as format 16. That would survive a restart without the flag, but would close the way back to `f6c168bc` while `upgrade status` still promised it.

**What we left.** The key index is still made again beside the old one, so that `288e0d4b` could take over meanwhile. That is no longer needed, but it is also what makes a crash during that step harmless.
