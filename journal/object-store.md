# Continuous backup in an object store

**The problem.** A disaster lost everything since the last backup, unless the operator had saved a stream of events. The target is to lose at most 5 s, for at most 5% of the main job, and a store that fails may delay no payment.

**The decision.** Each leader ships its committed log every second. Now and then it ships a *base*: the books, and the events that the store lacks. A restore picks one place in each shard's log, replays to it, and writes an ordinary backup's folder. So `restore`, `init --restore` and `export --from` needed no second path. [The guide](../docs/store.md) and [the format](../docs/formats.md#an-object-store) say what users see.

## The log

**Where it comes from.** Reading it back from the server's log would pin that log, which all of a server's replicas share, for as long as the store is down. So every replica copies the entries that it applies into a tail of eight slices, of a second each (`replica/src/log_tail.rs`). Followers keep one too, so that a new leader can ship the second that the old one had not. Without that, each failover would leave a gap until new books were up, which for a large shard takes far longer than 5 s.

**Names.** The first design put the range, term, nonce and hash into each name. A reader would then have to list years of objects to find the last, and guess the chain. Instead each leader has a folder, and numbers its objects. That gives one writer for each name, a missing object has a name that can be printed, `--at` is a binary search, and the end is found with three short listings. A retry writes the same bytes, so a put that lands late does no harm. Conditional puts were never an option: racing ones took 9 s on SeaweedFS, measured beforehand.

**Two histories.** A restore follows the highest term. It refuses if another of the last eight writers came later with a lower term, has the same term with another nonce, or has shipped an index that the chosen leader had reached itself. None of these can happen unless commits were lost or a copy has run, and none reads a clock. A deposed leader would look like the first case, so one that finds a higher term waits 5 s, and writes only if it still leads.

**Idle shards** were to ship a heartbeat every second. For 64 shards that is 5.5 million puts a day. So at first a shard said only once that it was idle. A tester then broke an idle shard's shipping, paid there, and got a restore that claimed a time 20 s into the outage. Now an idle shard writes every 4 s, which is 1.4 million puts a day for 64, and a restore believed that for 7 s. That was [still a guess](bugs/bug-501-502-a-shard-that-lags-in-the-store.md). Now it writes every 2 s, and is believed no further than it says.

## The cut

An experiment beforehand cut the real logs of 16 shards, with 100 sets of delays:

| cut | balanced | has escrow to a wallet that is not open yet |
|---|---|---|
| each shard's latest entry | 0 | 57 |
| one time, by clocks up to 20 ms apart | 0 | 30 |
| that, pulled back by the logged `Witness` ops | 100 | 5 |

So a restore takes the third. Its time is 250 ms before the end of the slowest busy shard, so that the store has the end of what was in escrow then. No shard's log may end before that time. `recover` goes on past one that is over 2 s behind, or one dead shard would cost all the others their last hour. Each header lists the commits of other shards that the books recorded at its start, so the cut is found from the last few objects, with no books. `init --restore` writes the time and a hash of the cut into the cluster file, and each machine then fetches only its own shards.

`recover` at first fed in all that was shipped after the cut, but for payments with no known end. That saved half a second, and was wrong. The shards' logs end at different times, and a tester got a payroll's rows back without their run, so it could be paid again. No `Witness` ties the two. Now only the ends of earlier transfers are taken from after the slowest shard's time. For the same reason a shard that was idle ships its first entry at once, since no cut waits for it. That takes up to 100 ms and one put, so it relies on a put taking under 150 ms.

`recover` also read only from the latest base. Under a retention that had forgotten the escrow of an `--at`, and a later damaged object stopped it. It now reads only as far beyond the moment as the escrow takes to end, and follows segments back past the horizon for an older backup.

**Wrong guesses.**

- `store attach` returned once every shard had a base. A test then broke the store at once, and nothing could be restored: one shard's base rested on commits that another had yet to ship. A first base now counts only after 2.5 s, when every idle shard has written again.
- Every replica objected to a doubling while it knew of a store. A follower that had yet to apply the detachment then refused wrongly. Only leaders object.
- The index that tells two histories apart was the one at which a leader began to ship, up to 100 ms into its term. A clone that paid sooner hid a short rival, and the test for that failed in one run of nine. It is now the first index of the term.
- Servers checked that a folder exists only when they opened it. A tester unmounted its volume, and they created the path again on the root disk, and called the store current. Each write now checks for a marker file, before and after.
- A new leader continued from the store's last writer, even if that was a copy's, so `--branch` with `--at` led into the other history. It now passes over leaders that its books do not list.
- The status named the URL and not the key, so a change of key was called current at once. And after `--at`, a returned payment made `recover` close a wallet that was still open at that time.
- A replay seemed to need no history. But refunds, superseded attempts and runs look earlier events up, and so may any later op. It gets a whole archive, which is why a restore needs disk for the history twice.

## The key

The design had a symmetric key on every machine. Then `attach` would have to deliver a secret, to later machines too, or keep it in the books and so in every unencrypted backup. With X25519 the cluster holds only a public key, which can stand in the cluster file, and a stolen machine cannot read the store. The price is that whoever can write to the bucket can forge a ledger, as with a backup's folder. Headers are in the clear, because a new leader must read its predecessor's. They hold positions and times.

The URL is in the books (`Op::Store`), and overrides the cluster file's. As a setting alone, an operator's next edit of an older copy would have detached the store without a word.

`object_store`'s own HTTP client brings a second `reqwest`, and `aws-lc-rs` or a provider that the process must install. It gets the webhooks' client instead, in 45 lines. It asks the machine's metadata address whenever it finds no credentials, so that now takes `?credentials=instance`.

## What it costs

A release build ran the `wallet` mix at 10,000/s for 12 s, on three servers with six shards and an encrypted folder, in turns with and without the store. `snapshot_bytes` was 1 MB, so each shard shipped a base in each run. The four cores were shared with other work.

| µs of the servers' CPU for a transfer | nine runs |
|---|---|
| without a store | 91, 98, 96, 124, 119, 113, 148, 181, 177 |
| with one | 103, 99, 111, 119, 116, 95, 170, 160, 180 |
| of that, the thread for the log | 0.36 to 0.43 |
| and the thread for bases and events | 0.72 to 0.95 |

The totals differ by 0.4%, and single pairs by -16% to +16%, so they cannot resolve 5%. The store's own threads take 1.1 to 1.3 µs, or about 1%, and 2% of the 64 µs of the best layout. The loops' copy of each entry was not measured apart. The cost with S3's signatures and TLS was not measured either, and the held rate only [later](an-hour-with-a-store.md#what-a-store-costs-the-main-job). A transfer took 86 to 89 bytes of log, and about 75 of events.

Nothing is compressed. zstd would leave 55%, measured beforehand, and the history is meant to become Parquet.

## Disasters

A script ran the `market` mix at 1,500/s, with groups, refunds and payments to new wallets beside it. That was before `recover` gave up the last second. It attached a store, killed every process, restored and recovered, and compared each outcome with what the old disks gave.

| before the disaster | runs | the oldest payment lost, ms | outcomes changed |
|---|---|---|---|
| nothing | 3 | 909, 500, 171 | 0 |
| a server died up to 4 s earlier | 3 | 521, 918, 573 | 0 |
| nothing, restored with `--at` | 3 | none before that time, and none kept after it | 0 |
| every shard lost its majority 8 s earlier | 1 | 8,781 | 0 |
| one shard did | 2 | 8,285, 8,925 | 0, 2 |
| one shard did, with the salvage | 4 | 8,044, 1,029, 8,019, 819 | 0 |

Since `recover` has given up the last second, one run of each of the first two rows lost 1,266 and 1,173 ms. One of the last row lost 1,026 ms, and refunded one completed payment, made just as the shard died.

**The salvage.** Only leaders shipped at first, so a shard without a majority lacked its last second for as long as it had none. Two completed payments came back `refunded`, because their payees' openings were in that second. Now a follower that has had no leader for a second ships what it has applied, as one object, if that continues the store's log. Its folder is named by its last index, so two followers never write different histories under one name. What is left are [the commits that no survivor knew to be committed](bugs/bug-501-last-commits-without-a-majority.md), here the last 20 to 50 ms. If another shard has witnessed one of those, the cut goes back to it on all shards, `restore` warns, and `recover` brings back the rest.

## How the next step fits

**History from the store** has since been built, in [another way](shelf.md) than was planned here.

## A doubling

A shard's folder names the number of shards, so the halves begin folders of their own. At first they copied the inherited history again, and the store lagged until they had, so a doubling was refused while a store was attached.

| Option | Why not, or why |
|---|---|
| A half inherits only `events/`, and ships new books | Until those are up, a disaster loses all since the doubling, and `--at` has a hole there |
| Each name in a header says which folder it is in | It changes the format, and every reader must carry it along |
| **A half's folder also shows its ancestors' objects** | Chosen. A parent has committed only what both halves have, and names have terms and hashes. So a half's first leader is just the next leader: it continues the log, on the parent's base. The price is one more listing for each doubling |

A restore cuts the latest shards' logs at one time, as ever. If no half had been halved by then, it keeps the lower ones, which are the parents. If some had, it halves the others too, since they were paused and drained. So `--of-shards` is gone.

A server that doubles does not wait for the store. What its leaders had not shipped, the halves ship from the log that they replay. If that begins too late, the log has a gap, as after any restart.

`recover` gives each half's outcomes to the restored shard that it descends from. It merges the halves by their times, and keeps the order within each. An upper half's numbers begin wherever its parent's were, which no event says. But both halves begin with the start of a term under one number, so a missing beginning still shows as a gap. Two things are lost in the merging: a return is no longer inferred from a channel's order, and a payment between the halves with no known end is refused, since one shard has no escrow.

**One run.** The `market` mix ran at 800/s through two doublings, from 2 shards to 8, in a development build on three crowded cores. The store had no gap, and no half shipped books. A backup from before both took 13,014 outcomes in 3.4 s, from the store or from an export, and had every balance and hold of the original. An export from the middle of the load had three outcomes refused for a missing leg or end, which the last export then brought.
