# Bug 81: `status --check` passed while two followers could not reach each other

**How it showed.** In a shard of three, the path between the followers was cut. The check passed, although the shard could elect nobody once its leader's machine was stopped.

**The cause.** Each follower heard its leader, so neither had a trouble. [Bug 10](bug-10-healthy-with-hung-disks.md) had looked only at the links between shards.

**The fix.** Replicas already tell each other a digest of the cluster file every few seconds. A status now lists the peers that have not been heard for 12 s, or not since the start,
and a survey gives such a peer the trouble `unheard` if it answers. A replica that is asked for its status also sends that digest, so that the check soon sees a path that works again.

**The test** is `followers_that_cannot_reach_each_other_fail_the_health_check`, which failed without the fix.

**The cost.** The status has one more field (protocol 13). While somebody watches it, a replica sends each peer up to two more small messages a second. A cut takes up to 12 s to show.

**A second reading.** It looked for false alarms in twelve starts of clusters of three and five seats, in both layouts and on busy cores, and after 14 idle seconds. There was none. By reading, a replica that has just restarted may list a peer as silent in one status, which the 3 s of `--check` cover.
