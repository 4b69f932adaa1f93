# Loss on thin streams

## The problem

TCP repairs a loss within a round trip if a later packet reveals it. Between two shards there may be
only a few packets a second, so nothing does, and the sender waits 200 ms: ten times the safe tier's
whole budget. Linux 6.15 lets a socket shorten that timer, and `wire::tcp` does. Many machines are older.

## The candidates

| | what it is | needs |
|---|---|---|
| plain | TCP as an older kernel gives it | |
| **tuned** | `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at 5 ms, which this kernel's ticks make 8 | Linux 6.15 |
| route | `rto_min 5ms quickack 1` on the route | an operator with root |
| nudged | an empty frame 3 ms after a write that is still unacknowledged, and another 12 ms later | nothing |
| QUIC | quinn, with acknowledgments delayed by 5 ms at most | a second transport |

Nudges were built into the server and the client in `e946bfa`, and `efd3746` has the script that ran them all.
QUIC was built only as far as the echo below.

`compare/thin_streams.py` makes five machines and a client out of network namespaces, each dropping 1% of
the packets that reach it. A filter on system calls imitates the old kernel. All use cubic. There is no added
delay, data is in memory, and the machine was busy with other work, which is what the tails without loss show.
Figures are medians of three alternating runs of 10 s. Times are in ms.

## A bare stream

A hundred connections with TLS, each with ten echoes of 256 bytes a second. Packets and the server's CPU are for one echo, without loss.

| | p99 at 1% loss | p99.9 | packets | CPU, µs |
|---|---|---|---|---|
| plain | 210 | 226 | 3.1 | 51 (46-64) |
| tuned | 17 | 23 | 3.2 | 47 (47-55) |
| route | 15 | 20 | 4.2 | 62 (53-66) |
| nudged | **4.3** | **6.2** | 3.8 | 84 (81-85) |
| QUIC | 10 | 22 | 3.1 | 103 (97-120) |

On this alone we would have chosen nudges.

## The real cluster

8 shards of 5 with TLS, 6,250 transfers a second in the usual mix from eight client threads: the target's load on each
shard. Packets and the servers' CPU are for one transfer, without loss.

| | p99 at 1% loss: instant / fast / safe | p99.9 | p99 without loss | packets | CPU, µs |
|---|---|---|---|---|---|
| plain | 16 / 16 / 24 | **195 / 198 / 173** | 2.9 / 3.9 / 4.5 | 4.6 | 211 (209-225) |
| **tuned** | 9.2 / 9.9 / 13 | 21 / 22 / 27 | 3.3 / 4.5 / 5.6 | 5.5 | 212 (210-218) |
| route | 8.8 / 9.2 / 13 | 18 / 19 / 19 | 2.3 / 3.4 / 4.2 | 8.5 | 219 (218-224) |
| nudged | 18 / 17 / 19 | **187 / 186 / 178** | 4.0 / 5.2 / 6.5 | 7.6 | 285 (254-291) |
| tuned and nudged | 3.8 / 4.3 / 4.7 | 7.4 / 7.3 / 14 | 1.5 / 2.6 / 3.7 | 7.7 | 284 (276-304) |

Nudged p99 under loss ranged from 4 to 26 ms between runs; tuned's from 9 to 14. An earlier set of three runs had the
same p99.9 and packets to within about a fifth, with plain's safe p99 at 52 ms in its worst run.

**Why nudges fail here.** `ss` showed each stalled connection that we looked at in the same state: `cwnd:1 ssthresh:2
retrans:1`, with data waiting unsent. Steady loss has shrunk the congestion window, the repair has been lost as well, and
the kernel will send nothing more, nudge or not, until its 200 ms are up. That is rare, but on a stream of a hundred
requests a second everything queues behind it. An echo has no queue, and so hides it.

## The choice

**Tuned TCP.** It costs a fifth more packets than plain and no CPU that we could measure, and it removes the long stalls.

**On an older kernel, the route.** It is as quick and takes no code, for 55% more packets than tuned. `tollgate up` warns when the
kernel refuses the options, and [the operations guide](../docs/operations.md#kernels-before-linux-615) has the command.

**Nudges are removed.** As a fallback they leave the stalls in. On top of tuning they more than halve p99 at 1% loss, but for a third more CPU
and 40% more packets on every network, lossy or not: the last message of each exchange is never answered, so it draws a nudge.
Packets and wake-ups are what limits the held rate, and tuned is well within the 50 ms that we allow at 1% loss.

**QUIC** repairs a little sooner than tuned TCP, for twice the CPU on the very traffic that we have most of. That did not justify building
the cluster on it.

## Wrong turns, and doubts

- QUIC's p99.9 was at first 250 ms. The echo had opened all its connections at once, so the queue of handshakes presumably passed for the
  network's round trip. Dialled one at a time, it was 22.
- The client tuned its socket after connecting, when the handshake has already fixed the first timeout at 200 ms. It now tunes first.
- The old kernel is only imitated. The route's two options are many years old, but were not tried on a real one.
- With eight shards, the streams between shards are thicker than with 64, which flatters plain TCP.
