# Suspicions, and what became of them

Independent readers (models) went through the manual and the journal of `288e0d4b` for admitted faults, and testers left leads that they had not shown. Each is here with its verdict. *Read* means that the verdict comes from the code alone.

## Real, and fixed

| suspicion | bug |
|---|---|
| A payroll pays a cancelled row under a new key, and its advice to rename a key pays again | 416 |
| Setting a retention makes payments with undated keys unrefundable at once | 415, from version 18 |
| A shard that only receives never begins to forget | 414 |
| A backup of many shards fails under a retention. It was tried with 64 afterwards | 400 |
| Marker drafts are never deleted | 422 |
| An incremental backup never checks its base's events | 423 |
| A loop ends before it has saved its cluster file, and the socket thread swallows a wake-up. Only unit tests showed these | 425, 426 |
| A failover records an act that never happened | 427 |
| Copies that never end hold up others, and a joiner with a stale copy never gets its seat | in 42 |
| Elections storm with 320 processes on few cores | 389 |
| `shrink` plans onto dead machines, and two `replace`s cross | in 387 |
| A proxy's 500 or 408 ends a stream | 405, 358 |
| A webhook hangs on an unusual 200 | 421 |
| `after` ignores a funding that is itself waiting | 418 |
| A refused payment keeps its place for less time than `Retry-After` says. A capture behind a refused authorisation is rejected for good | in 339 |
| A closing lands after its resend was refused | 424 |
| Any `TOLLGATE_LOG` lets callers fill the log | 429 |
| Any local program can inject faults into `dev --secure` | 430 |
| A power cut just after a move leaves a shard waiting for its old replica | 445 |
| A leader hands over with no strain, and stays away | 443 |
| A wallet with thousands of stale lots stalls its shard | 446 |
| `bench` reports wrong balances under a short retention. The ledger was right | 460 |

## Real, and open

| suspicion | bug |
|---|---|
| A shard that missed 4,000 elections of another stops with a false `books_disagree` | 431 |
| `shrink` and `replace` fail on healthy shards while another is away | 435 |
| Only the leader checks a refund's limit and a hold's expiry | 351 |

## Real, and no design can fix it

| suspicion | why |
|---|---|
| Most seats return to earlier disks that kept their marks, and commits are lost | They look exactly as if their copies had never run. See [no-fix](no-fix.md) |
| Another shard's record does not prevent a lost commit if its only disk is away | Likewise. No money is created |
| A lagging replica gives a revoked token the status | It cannot tell that token from a valid one. It gives nothing else |
| A replaced leader with a slow clock acknowledges a revoked token's instant payment | An instant answer asks nobody, so [only the lease](no-fix.md) says that it still leads. With its clock 500 times too slow, a leader that was cut off said `tentative` after the revocation. The ticket ended `reverted`, and no money moved. With a right clock the answer was a 503 |
| `chown -R` without a mark makes sound disks doubted (read) | An old copy that was written in place leaves the same metadata |
| After most clocks ran ahead, periods read complete and empty (read) | They were answered as complete, and a complete period never changes |
| With most clocks wrong, far keys are taken or right ones refused | [Bug 213](bugs/bug-213-most-clocks-wrong.md) |
| A period around a clock's step under `d3b4137` divides at the wrong time (read) | That release recorded no steps. No event is missed or repeated |
| A server stops if it can neither update nor remove its mark (read) | A stale mark would vouch for an old disk |
| `bench --replay` funds a reordered folder of `d3b4137` again (read) | The old key cannot be worked out |

## Real, within the promises, and unchanged

| suspicion | why it breaks none |
|---|---|
| A checkpoint or backup can need a second copy of the wallets | That is still a bound, and the manual gives it. With `--memory 1GiB`, ten million wallets peaked at 858 MiB through a backup and a restart, in one run. The worst case was not run |
| A replica that briefly heard of a longer log is trusted without it (read) | A loss needs a rollback together with `vouch` or `strict = false` |
| A replica that has a lost event only in its history does not stop (read) | It needs an override that has already lost commits. The events are cut off, and saved for the operator |
| A refused payment keeps no place across a failover | `a_refused_payment_is_new_to_the_next_leader` shows it. P8 protects a payment while it waits, and this one has been answered. Its resend is a new request, as the limits say |
| A leader with a stuck archive can win an election | In a story it had handed over after 3.4 s |
| A move never ends on a path that is slower than the shard's writes (read) | The old replica keeps its seat |
| A seat is moved to a machine as that is removed | The command fails and names the seat, and a rerun moves it |
| A stream from `start` expires if its shard is away for half the retention (read) | The reader is told, and nothing is skipped |
| An admin can push its acts out of the audit log, or grant a dropped token again (read) | The guide promises the last 10,000 acts, and an admin can make any token |
| A revoked token keeps its connections for a while | Its stream ended within 2 s, and showed nothing from after the revocation |
| A tied token sees totals, and the payer's key, hold and token in its events (read) | Those are events of its own wallet. The guide names them |
| A spend is rejected after its funding was acknowledged | That happens if the funding was only `tentative`, and was lost with its leader. Staged so, the funding read `reverted`, and without the loss the spend completed. In 1.3 million payments under kills and wipes, 18 spends were rejected that acknowledged money would have covered, and each time that money had been reverted. The records of one early case, and of two that `bench` counted in a further run with reverts, were not kept |
| A wallet's history has rejections from before it was opened | They are payments from that very number, which need a token that may spend from it, and they have used up keys that its owner may try. A token that was tied elsewhere got `forbidden`, and its rejected payment to the number left nothing there |
| Rotating a log loses lines, and a second damage replaces the files in `aside/` (read) | Neither holds data of the ledger |
| A shard's live `escrow` and `pending` add up assets | The guide says so. Checkpoints are by asset |
| The kubelet gets every machine's key (read) | Any one replica's key is as powerful |
| Backups are neither encrypted nor proof against tampering | Neither is promised |
| Cancelling over 20 unread HTTP/2 requests closes the connection (read) | Its requests can be sent again. The limits say so |

## Not real

- **One loop on a hung read stops payments.** With one of two loops hung for 40 s, the longest safe payment took 2.0 s.
- **A wiped replica that catches up causes false declines.** `bench` once counted three. Twenty wipes of followers under 3,000 payments a second caused none. Twenty of any machine caused three, each of a spend whose funding was lost with a killed leader. The first run's record was not kept.
- **`bench --via http` hangs while machines are killed.** With bug 439 fixed, seven runs over both versions of HTTP had 130 kills of one or two machines. Each ended within 0.3 s of its time, with every transfer decided.
- **A rotation of certificates causes elections.** Twelve rotations of five shared servers under 3,000 payments a second caused none. The earlier ones whose logs were read were handovers, with 40 processes on two cores.
- **Exchanged disks create money.** The 540 stories of bug 279 were not kept. In 750 new ones, no served balance showed money created or destroyed. None of the 150 with one bad seat a shard lost a commit. Of the 600 with any disks exchanged, 99 did.

## Not settled

- The one violation under overload.
- Runs whose records were not kept: two openings of wallets that hung, two probes' errors, and five seeds in which a leader stayed on a slow machine.
- Stalls of 300 to 500 ms without a fault, and the drills' missed times. They need quiet machines to tell from a busy host. The longest stall during those rotations was 21 ms, at a far lower rate.
