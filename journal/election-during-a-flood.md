# Can a flood of reads depose a leader?

Once, on `06f4610`, the probe `readers_do_not_crowd_out_payments` saw a leader replaced. One turn of its server had taken 1.8 s, with an election timeout of 1.5 s, on a machine with a load average over 140.
It passed again with no fix. The question is whether the flood made that turn long, or the machine did not run the server. We found no bug.

**By reading.** A server sends its heartbeats at the end of each turn, so a flood could starve them only by making one turn long. Each turn first reads its peers, and then at most 512 units of work from all clients together.
A request with a large answer counts for half of that. A leader then takes steps of reads until they have cost 64 KiB, reads of the disk run on other threads, and a poll that has taken 2 ms leaves its other replicas for the next.
What remains are passes over the requests that wait, which their budgets bound to some hundred thousand, and over the 2,048 connections. None of this depends on how fast requests are offered.

A second reading looked for a way to starve one leader without any long turn, and found none. A server's replicas wait for their turns in one queue, those that a poll leaves out stay at its front, and the first always runs.
A replica whose timer is due joins that queue whether or not it has input. Peers are read before any client, and every connection with something due is written in each turn. A server that has a leader never syncs its log on the main thread.

**By staging.** Four shards of three ran on one core, in both layouts, from a build with little optimisation and with the probe's election timeout. The callers had three other cores.
The floods were the probe's million reads a second for 15 s, and then 800 requests at a time for 5 s each of histories, new streams, lookups, statuses, audits, bulk openings and closings.
No term changed. No turn of a shared server took over 25 ms, and with twelve processes on that core the longest took 26 ms.
Pausing one server for 2.5 s during the first flood did bring an election in both layouts. With a process for each replica it also left the same line about a slow turn in the log, since that line counts time on the wall.

So the old record is what a starved machine leaves, and the flood's own work is about 70 times too little to explain it. That run's use of the cores was not recorded, so this is no proof of what happened in it.
A leader that gets no core for a whole election timeout must be replaced, whoever has taken the cores. The flood of audits did show [bug 233](bugs/bug-233-overtaken-audit-got-a-503.md).
