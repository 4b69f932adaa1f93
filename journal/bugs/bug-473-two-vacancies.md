# Bug 473: a replica vacated one seat, and was vacated itself

**Found by** seed 1102517 of the simulator, on `57df3625`.

**How it showed.** With `lost_after_ms`, a replica's time for a silent seat ran out just as it was cut off. Its last reports were still recent, so it vacated that seat, and nobody heard. The other four then vacated *its* seat. When the cut ended, the shard had two vacancies, and beside those one rollback can lose a commit.

**Cause.** One replica decided alone, and a vacancy cannot be taken back.

**Fix.** A replica first gets a synced promise from each of the three other survivors. Nobody promises two seats at once, or one while any is vacant. The argument is in `recovery/promises.rs`.

| option | why it lost, or won |
|---|---|
| Demand fresher reports | It only narrows the race, since the cut can follow the last report at once |
| Ignore the vacancies that a vacant seat tells of | Two survivors can hear the two vacancies in different orders |
| Promises in memory | The case that matters is a power cut |
| Every survivor claims its seat above the lost one's first, so that only the lowest can be vacated | It needs no new message or record, and no rollback can undo it. But a survivor that never stopped would have to claim, which could outrank a twin that has its floor, or else give up its own floor |
| Promises from three of five | Two such groups may share one disk, and that may be the one which is rolled back |
| **Promises from all four survivors** | Chosen. The setting needs all four anyway, and two such groups share three disks |

**When a promise ends.** Never by time, since its vacancy may lie on a disk that is away. It ends when the seat's holder reaches the vacancy or passes it. That alone would leave a promise for ever if the seat returned with its mark, and so made no claim. So it also ends once all five hold a commit beyond the asker's log.

**An operator** needs no promise, and none stands in their way. A word that crosses an automatic vacancy gives what it would have given just after that one, which is two vacancies, of which the operator has asked for one.

**Upgrades.** `f6c168bc` can neither read nor keep a promise, so `lost_after_ms` does nothing until version 19 is active. Its own replicas still decide alone.

**The price.** One more round trip and sync. And if the asker dies for good after it has got a promise, and the silent seat returns, the shard waits for `tollgate lost`.

**Argued, and not tested.** A second vacancy still seems possible in one case. The asker must use its promises while a leader that it does not hear commits. It must then tell only one peer, which is cut off from then on, and its own disk must be rolled back.

**Tests.** `crates/consensus/tests/shard/vacancies.rs`, and the planted bug `two-promises-at-once`.
