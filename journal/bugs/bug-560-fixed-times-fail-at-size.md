# Bug 560: fixed times fail at size (open)

**Found by** an independent tester (a model).

| how it shows | cause |
|---|---|
| With 3.5 million holds, every audit and backup times out | A checkpoint takes over 10 s to sum the holds, in `crates/ledger/src/format/digest.rs` |
| With 900,000 large holds, a snapshot makes the cluster `degraded`, and the status blames the disk | The snapshot rests so as to write 5 MiB a second, in `crates/storage/src/background.rs`, and the alarm comes after 30 s |
| Under a retention, `export --until` without `--since` fails, as in bug 374 | Later shards forget while the earlier ones are read |

A deadline should bound silence, and never size.

**Test.** It has none yet. The first two need minutes and gigabytes, and the third is a race.
