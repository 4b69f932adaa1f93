# Bug 474: an edit that `up` had refused stayed in the folder

**Found by** an independent tester (a model).

**How it showed.** An operator put an edit with a retention in the place of a machine's own `cluster.toml`. `up` refused it, and was started with the earlier file. The folder kept the retention, and the next revision began it everywhere.

**Cause.** A file without a checksum passed for one that `288e0d4b` had saved, and so for what the machine knew.

**The rest of its kind** came from reading what each command writes before its last check.

| what was left behind | now |
|---|---|
| Such an edit counted at the next start | Only a copy with its checksum counts. Otherwise `up` goes by its servers' copies and the other machines |
| Running servers and gateways took it up, although `up` had said that the folder was in use. So did one that restarted | They follow only a file with its checksum, if they were started with one. `up` writes the file again before it starts any |
| `cluster.given` and `cluster.uncompared` were written before the checks of ports, certificates and `--found`. The first was written for an ignored edit too | They are written once the start goes ahead, and only for an edit that was taken |
| `expand`, `shrink`, `move` and `replace` spread an edit in the operator's file before they had checked their arguments | It spreads only with their first change |
| `expand`, `move` and `replace` added their new machine, and made its certificates, before they found that they must refuse | They first try their plan on a copy |
| The warning about an old copy said that its addresses were ignored when they were taken | It names what is ignored |

`init`, `restore`, `set` and `upgrade finalize` were read too, and check before they write. A command that fails halfway is not refused, and says to run it again. An `expand` whose token is refused leaves unused certificates in the operator's own folder.

A second, private copy of the file was considered. The servers' copies already are one.

**Tests.** `crates/cli/tests/cluster/machines/refusals.rs`.

**The opposite mistake.** Those four commands rewrote the operator's file as they connected, so even a refused one erased an edit that had kept its revision. They now leave such a file alone until they go on, and then keep it as `cluster.toml.ignored` and say so. Keeping the edit in the rewritten file was not safe: a new machine would have started from it, and spread it as a tie.
