# Ten servers, doubled twice

**The question.** On ten real servers, `fc1cbfc0` filled five healthy disks in a `replace`, and could not restore from its store. Do the fixes of bugs 552 to 554 and 560 hold at that size? Ten servers with 160 million wallets need about 60 GB of disk and 90 GB of memory after doublings, and separate volumes that can each fill, so one machine cannot answer that.

**The plan.** Ten servers and one machine for the load and the store. Double twice under load, destroy a server and replace it, and then lose every disk and restore from the store. Check every answer throughout.

## What happened

The program was a plain release build of `344611dc`, and each step ran once. Each server had 8 cores, 32 GiB of memory and 24 GB of free disk, with TLS, five loops, `--memory 26GiB` and `copy_mib_per_s = 128`. The store was SeaweedFS on the load's machine. The machines were virtual, 3 ms apart, and their processors may differ by a factor of two.

We went beyond the plan, to 280 million wallets on ten shards of five. A doubling needs memory for twice the wallets, and was refused at 390 million. Of ours, 130 million were funded, so a server had only 5.4 GB of data, where the earlier run had 15 GB. **So the disks were far emptier in the repairs than when `fc1cbfc0` filled them.** No check of room had to refuse anything.

The load was `national` at 25,000 transfers a second, on 10 million wallets. `bench` checked every answer and every balance that it had touched. Beside it, eight HTTP callers made safe payments through all the steps, and kept a record.

| step | took | longest stall | the check |
|---|---|---|---|
| `reshard` to 20 shards, under load | 3.7 s | 1.2 s | No violation, refusal or timeout |
| `reshard` to 40, under load | 12.2 s | 1.0 s | The same |
| A server destroyed under load, and `replace` without a successor | 196 s, of which part waited for us to hand out certificates | 0.53 s | No violation. 373 of 3.75 million were refused with no effect, and 9 reverted. The five receivers then had 7.4 GB, and the others 6.1 |
| A second one destroyed, and `replace --with` a new machine | 126 s, with the machine's start | 0.37 s | No violation, and 8 reverts. The new machine took 8.0 GB, as its peers had |
| All nine killed under load, their folders deleted, and `init --restore` | 405 s | | 8.6 GB of memory and 14 GB of disk at most |
| `restore` on nine machines at once | 343 to 423 s | | 9.2 GB of memory and 20 GB of disk at most. The one that we looked at kept 12 GB |
| `recover`, and then `--past-gaps` | 143 and 157 s | | 24,868 outcomes recovered, 129 left out, and none refused |

Afterwards all 280,013,100 wallets were there, the audit balanced at the sum from before, and another 20 s of load had no violation. Of the HTTP callers' 93,522 answers, none had changed. The restored cluster lacked 26, the oldest from 0.58 s before the first kill. All 200 of their balances were right.

The steps from the disaster to serving took 19 minutes, against a target of an hour. No load held its budgets, which we did not expect of these machines.

## What it left open

- A restore needs far more disk than the cluster did. A machine whose replicas had 8 GB needed 20, and was left with 3.6 GB free. At the earlier run's 15 GB it would not have fitted.
- A restored machine kept 12 GB for about as many seats. We suppose that `init` spreads the halves of a shard over more machines than a doubling leaves them on, so each has more of the shared history. That was not traced.
- `init --restore` and `recover` print nothing for minutes.
- The store had 15.5 GB, for about 11 GB of history and books.
