# Lost packets

## The problem

50,000 transfers a second should be held with 0.1% of packets lost at a round trip of 30 ms, and with 1% at 2 ms. Neither was.

`dev --rtt` delays frames above TCP, which then repairs a loss in microseconds. So `compare/loss.py` joins five servers and a client by TUN devices that delay and drop real packets, with an MTU of 1,500. All figures are from it, on 32 cores: ten shards of five, TLS, four cores for each server, and the `wallet` mix for 5 s.
One build ran with and without each part, by the switches in [this patch](patches/lost-packets-switches.patch). Cells are the worst class's percentage on time, one for each run.

## What was chosen

Each socket in use asks the kernel ten times a second what it has lost. Nothing else happens until it has lost a packet, and everything ends a minute after the last.

| | 2 ms, 1% | 30 ms, 0.1% |
|---|---|---|
| as it was | 97.6, 96.3, 96.2, 89.3, 97.1 | 58.8, 37.0, 73.1, 65.8, 79.8 |
| only [a spare connection](spare-connection.md) between servers | 99.6, 99.5 | 87.9, 64.4 |
| BBR, and no spare between servers | not used there | 95.1, 95.1 |
| **as built** | **99.5, 97.7** | **99.5, 99.1, 99.6, 99.9, 98.8, 99.1** |
| the same, with BBR restarted every 0.5 s and not every 2 | | 99.5, 99.3 |

So 30 ms held in five runs of six, and 2 ms in one of two as built, with little to spare. One run at 2 ms without any loss missed too, at 97.5%, so that machine has noise of this size. Under loss a transfer takes 2.3 packets where it took 1.9, and 1.5 where it took 1.0.
Without loss it took 2.1 and 1.1 with and without the spare, and the same time.

**The spare** is the clients', with writes of up to 32 KiB. Whoever dialled the main connection dials it, and names that by a secret from its greeting. It counts as a client, so it is the first to give way.

**BBR.** We had expected the spare to be enough between regions, as a probe with 200 bytes a write had shown. But cubic's window, at about 38 segments, is less than a payroll's burst, and two connections that each carry every byte do not widen it. A probe with 600 bytes a millisecond, and 3,000 for a fifth of each second, gave these percentages over 5 ms late. It ran once, on a busy machine.

| | calm | burst |
|---|---|---|
| cubic, one connection and two | 47, 39 | 88, 74 |
| BBR, two | 17 | 12 |
| BBR restarted every 8 s, one and two | 6.7, 1.5 | 15, 2.3 |

We think that a settled BBR is late because it paces a burst at the average rate, and [pauses every ten seconds](packets-and-rounds.md). A fresh one sends at nearly three times the rate that it has seen, until the path is full. That is more pushy than either usual choice, and we have not measured it beside other traffic on a full link. A kernel without BBR stays with cubic.

**A write after a pause goes both ways at once**, and a client that sees loss opens its spare even if it is not busy. At 500 transfers a second, 2 ms and 1%, that took fast payments from 97.8% to 99.7% and instant ones from 97.9% to 98.6%, for 15% more packets, in one run each.

## What failed

- **Repeating every write that no other followed within 1.2 ms** gave 99.4 and 99.2 at 2 ms, where the spare alone had 99.6 and 99.5. Within 0.6 ms it gave 99.1 and 97.6, and without the servers' spare 96.6 and 89.8.
- **Keeping the servers' writes 2 ms apart with a spare**, and not 1 ms, gave 77 and 50 at 30 ms, against 84 and 35. Cubic hid any difference.
- **64 shards** missed on these four cores even without loss, and were not run with BBR.

## The second round

After [the sign of a loss had changed](queueing.md#late-packets-were-taken-for-lost-ones), 30 ms held in five loads of five, with 99.6, 99.8, 99.8, 99.8 and 99.2. But 2 ms held in one of five, with 96.1, 93.0, 92.4, 99.6 and 98.1, and mostly for safe payments.
Most seconds were 99.8% on time, and a few far worse. [A trace](patches/late-episodes.patch) put the late payments beside slow turns, slow syncs, bytes that the kernel had not sent, and packets that the test network delivered late. It showed two causes.

**The test network was late.** Its threads shared twelve cores with the load generator, and still waited for one, for 4 to 16 ms at a time. That happened without any loss too. Real-time priority alone moved the wait to the generator, which was then late by up to 2 ms at the p99.
The network now has that priority and cores of its own.

**Cubic's window was too small at 2 ms too.** We had reckoned with twelve packets, by the usual formula. But a window grows only while it is full, and every loss cuts it, so a stream that is mostly thin ends with three to seven. Up to 72 KB of a payroll then waited in the kernel.
BBR is now used from a round trip of 1 ms, and not 6. Its windows were 26 to 206 packets. Below 1 ms, four packets carry a burst, and BBR is untried.

These are the runs of `6728c968`, with the network on its own cores. Each had a fresh cluster, but the two with cubic shared one.

| | worst class, % on time | safe payments' p99, ms |
|---|---|---|
| 2 ms, 1% | 99.8, 99.9, 99.6 | 16, 15, 16 |
| the same with cubic | 99.8, 99.7 | 17, 18 |
| 30 ms, 0.1% | 99.8, 99.9, 99.9 | 133, 132, 133 |

**So the test network explains the misses, and cubic holds too on a punctual one.** BBR by itself gains about 2 ms of a safe payment's 20. With priority alone, that p99 was 16 to 18 ms in four loads with cubic, and 14 to 18 in six with BBR.
On the late network BBR missed all five of its loads. At 2 ms it has not been tried on real machines, nor at a higher rate. The first table of this page is from the late network too.

**What failed.** Sending every write both ways at once took 3.0 packets for a transfer, and not 2.2. It gave 97.3 and 93.7, on the late network. Restarting BBR every 0.5 s changed nothing at 30 ms.

**The simulator** loses whole messages, which is harsher than TCP, but it has no sockets. So the spare is tested by a property test of its stream, and on real sockets in `net/tests/lossy.rs`.

## What is left

A process for each replica gets no spare, since it has thousands of thin connections. Forty machines would get spares on all theirs, which is not measured. Gateways' HTTP connections get none of this.
