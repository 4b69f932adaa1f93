# Bug 172: a machine without a replica could go on asking only the removed machine

**How it showed.** A second reading of [bug 158](bug-158-idle-gateway-missed-a-removal.md) found it, and then a test. Machine e had a gateway and no seat, and missed the removal of c.
Its `up` asked c for news once a second, and never heard of the removal, although all other machines were up and knew. So neither did its idle gateway, which would have shown its callers' tokens to c.

**Cause.** `up` asks one replica of its own, and one elsewhere for as long as that answers. It asks the others only if that one has news, so a removed machine need only keep quiet.

**Fix.** While no replica of its own answers, `up` asks the other machines in turn.

**Test.** `a_machine_without_a_replica_does_not_go_on_asking_only_the_removed_one`. Without the fix e never hears.

**Cost.** Such a machine keeps a connection to each other machine, where it kept one in all. It hears of a removal up to two seconds later for each machine that is silent, and a second later for each that keeps the news back.

**A second reading**, with no new run, found no fault. A removed machine cannot end the turns by offering news, since any news makes `up` ask all machines. The turns cover only machines that have seats in the local file, which rests on [bug 31](bug-31-cluster-file-believed-and-unbounded.md).
