# Home regions

## The problem

Leaders were spread over all machines with no regard to where their wallets' users are. In three regions, two payments of three
therefore crossed to another region, and an instant one took a round trip there. [The budget between regions](real-machines.md#three-regions) was 35 ms for that reason.

## The rule

A caller must be able to tell a wallet's home without asking, and to choose it when it numbers the wallet.

1. **A home for each shard, in the cluster file.** It is the most flexible. But a caller would need the shard count, which a doubling changes, and the
   shard's entry has a frozen stored form that released programs read by position.
2. **The home is wherever seat 0 is.** That needs no new field, and the leader already returns to seat 0. But nothing would remember the home once
   `shrink` had moved that seat, and a plan cannot always put seat 0 where it wants: two seats cannot trade machines without sharing one.
3. **A short list, taken in turn:** `homes[wallet % len]`, with shards a multiple of `len`. Shard `s + n` then has the home of shard `s` with no code at all,
   and so does every family. It is a setting, so it is stored by name, is merged like the others, and is left out where it is empty, as `f6c168bc` needs.

The third was built. Regions of unequal size list a name twice. Zones are the regions, since a second level would need a new field on the wire, and
with five replicas there is no seat left to spread within a region.

The helper for numbering first took `places[owner % count]` and `owner * len`. With a name listed twice, that ties the place to the owner's parity, and leaves half of
that home's shards empty. It divides the owner by the count first.

## Seats

A shard of five has two seats at home, and one of three has one. That is the most short of a majority, and a commit needs one round trip either way. The second is seat 1, which stands first when seat 0 dies.

Taking the least loaded machines at home failed the test of even leaders on 4, 3 and 3 machines. Seats of other homes count in that load, and only seats at home can lead. Those are now counted by themselves.

A cluster with only zones gets a warning if a zone has a majority. With homes, `init` and every move refuse. Where the plan's order would give one a majority on the way,
the shard already kept its seat 0 instead. That costs nothing now, because the leader goes by zones and not by the number of its seat.

## Leaders

The leader prefers seat 0 if that is at home, and otherwise any seat there. So an edit of `homes` moves leaders by handovers alone, wherever each shard has a seat in its new home.

Balancing would have undone this: a strain of 2 ms was reason enough to move to a machine 30 ms away, for two minutes or more. A leader now rebalances only within its home. It leaves only if no seat there will do, and
its disk is three times slower than a round to the other regions, or its strain exceeds 50 ms. That last figure is argued, and not measured.

## `dev`

With homes, `--rtt` delays only what crosses regions. One client cannot be in three regions, so it is taken to be in the home of whichever shard it asks. Its answers are
late exactly while that shard is led elsewhere. Placing it in the first region would have been simpler, but two wallets of three would then never show what a home gives.

## The simulator

`--regions` loses a region by a cut, a power cut or a kill, demands a leader elsewhere within a second, and forbids any revert while the leaders go home. Other faults follow.
It keeps the seed's standing loss, of up to 1% of messages. Three planted bugs show that it and the stories notice a leader in the wrong place.
Its first version failed 25 seeds of 70 with repeated events. That was the scenario's fault: it began the workload three times, and so had three readers on each feed.

## Measured

`compare/regions.py --accounts 300000` ran three times on 32 cores, with `03131876`. It has six servers, twelve shards of five, TLS, real packets with a round trip of 30 ms between regions, and the `wallet` mix at 50,000/s.
Its one client is near to every region. No answer was wrong, and `tollgate check` accepted all six histories. The host took 54 s of CPU from the first run, and at most 3 s from the others.

| in ms, one for each run | instant, median | instant, p99 | fast, median | fast, p99 |
|---|---|---|---|---|
| no loss, 6 s | 1.1, 0.5, 0.5 | **16.2, 16.1, 16.0** | 36.6, 34.6, 34.6 | **44.3**, 38.9, **41.5** |
| 0.1% lost, 6 s | 0.9, 0.5, 0.6 | 15.8, 39.7, 15.7 | 35.3, 33.5, 33.5 | 43.5, 72.7, 39.7 |
| 14 s in which a region returns and its leaders go home | 0.6, 0.6, 0.6 | 27.9, 38.7, 48.1 | 34.0, 33.8, 33.8 | 58.6, 74.2, 80.4 |

| | each run |
|---|---|
| longest stall when a region is cut off | 504, 498, 506 ms |
| payments reverted by that | 10, 30, 32 |
| from its return until all leaders are home | 6.2, 6.4, 6.1 s |
| longest stall meanwhile | 107, 106, 113 ms |
| reverted, refused or timed out meanwhile | none |
| instant payments downgraded meanwhile, by a handover or for want of an allowance | 1,950, 1,754, 1,471 |

That did not show the targets for the tails, 5 and 40 ms, so we looked at each.

## The instant tail is money that has not crossed yet

A tenth of the mix's transfers are onward spends. This client sends one the moment that its funding is acknowledged, and it is near to every region. So a spend can reach its payer's region 15 ms before the offer does, which no real client's news could.
Those are about 2% of the instant tier, and so they alone set its p99. `bench` now reports them apart, as `instant_funded`, and the mix is unchanged. Cells are the median and p99 in ms, with `c7ade73d` and 5 s for each run.

| | all instant | funded at home | funded from afar | fast |
|---|---|---|---|---|
| three runs | 0.6 / 16.0 to 16.1 | 0.5 / 2.6, 4.7, 2.9 | 16.4 / 17.9 to 18.0 | 34.6 / 37.6, 39.2, 37.6 |
| one run of `6728c968`, whose test network has its own cores | 0.5 / 16.1 | 0.5 / 1.1 | 16.3 / 17.7 | 34.6 / 36.9 |
| `--onward 0`, one run | 0.5 / 1.9 | | none | 34.3 / 36.9 |

Two of the three runs went on to lose a region. They stalled for 531 and 522 ms, and all leaders were home 6.0 and 6.5 s after its return. Both histories of each were accepted.
Over those 14 s of return, the p99 was 6.8 and 12 ms for instant payments at home, and 40 and 44 for fast ones.

A spend from afar thus waits for the crossing and at most 3 ms more. A ticket that the payee's shard could check would save that wait, but only for a client that outruns the offer. It was not built.

## Where a fast payment's 34.6 ms go

The round trip is 30, and an instant payment shows that the client's part is 0.5. Writes between distant servers are [2 ms apart](fewer-packets.md), which costs 1 ms each way on average. By arithmetic, the wait for a round costs 0.7 more. That leaves 1.4 for the follower's turn and sync.
We suspected cubic's window during the payroll, and tried these with [switches](patches/late-episodes.patch), once each:

| | instant at home, p99 | fast |
|---|---|---|
| as built | 2.6 | 34.6 / 37.6 |
| no salaries | 2.6 | 34.3 / 38.7 |
| Reno, which has no early end to its slow start | 1.9 | 34.3 / 36.9 |
| writes 0.5 ms apart | 4.2 | 32.6 / 37.1 |
| the same with Reno, and with BBR | 6.8, 4.4 | 33.0 / 43.8, 32.8 / 36.9 |
| the same with Reno and 64 rounds in flight | 3.8 | 32.5 / 36.1 |

**The window is not the cause.** Closer writes gain 2 ms at the median and nothing at the p99, and allow four times the packets, which are [what real machines run out of](where-the-time-goes.md). So the gap stays.
The fast tail rose and fell with that of a bare ping to the leaders. Much of that was [the test network waiting for a core](lost-packets.md#the-second-round).

## What is left

- A handover downgrades instant payments, and so refuses those that forbid a downgrade.
- A move that is made with the command is checked against the homes, but the shard itself does not check it.
- While a region returns, the tails are longer. Each leader's handover stalls its shard for about 100 ms, and we have not separated that from catching up.
- On real machines in three regions, a leader that balancing moved stalled its shard for 145 to 290 ms. The strain that is worth a move does not grow with the distance, and perhaps should.
- A decline takes 70 ms here.
