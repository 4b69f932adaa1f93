# A busy client writes on two connections in turns

## The problem

An instant transfer has 5 ms, of which the round trip takes about 2.3. With 0.1% of packets lost each way, we
expected to lose 0.2% of transfers. On five machines at 7,800/s a shard we lost more, and switching the loss off
showed how much: 99.14, 98.95 and 99.02% on time became 99.44, 99.54 and 99.60%. That is half of all that may be late.

TCP delivers in order. A client that writes every 0.5 ms learns of a loss after a round trip and two more packets,
and everything written meanwhile waits for the repair. By that reasoning each loss makes about three writes late, not one.

## The options

| | |
|---|---|
| Shorter timers | They are at the kernel's floor already, and a thick stream is repaired without them |
| Stripe writes over several connections | A stripe is thinner, so its repair is slower, and as many writes queue behind it. Calls would also overtake each other |
| Datagrams, each repeating the last | The cure that games use. It needs a second transport, with its own encryption and congestion control |
| Send everything twice | Twice the packets, and packets are [what runs out](packets-and-rounds.md) |
| **Two connections in turns, each write repeating the one before** | The same cure as datagrams, on TCP and TLS as they are. Twice the bytes, and no more packets |

Only the last was built. Our first sketch had two equal halves, and a handshake to agree where in the stream the second
joined. It became simple once they were unequal: the main connection carries every byte as it always did, and the spare
only copies, each marked with its place. Then the spare can be late, refused or lost, and nothing needs to know.

## Results

Five machines, 62,500/s, one write to each leader every 0.5 ms, in turns. Runs are 6 s.

| | instant on time | fast | packets a second, each machine |
|---|---|---|---|
| one connection | 98.78%, 98.87% | 99.13%, 98.87% | 9,150, 9,130 |
| with a spare | **99.17%, 99.09%** | 99.13%, 98.92% | 9,140, 9,290 |

That is most of what the loss had cost the instant tier, for about three points of the load machines' CPU. The fast
tier gains nothing that we can see: its budget goes on waiting for a round.

**What failed.** We reasoned that a stream of 146 writes a second, as in a threefold burst, should gain as much, and
`984f970` gave those a spare too. In three pairs of runs it was on time for 98.5, 99.1 and 98.9% against 99.3, 99.3 and
98.6% without, for 7% more packets: on half as dense a connection, fewer acknowledgments find a write to ride on. So
a spare is opened from 250 writes a second.

## Spacing writes

The gap of 0.5 ms used to be a flag of the load generator, which no real client would have set. A fixed gap would ruin
a caller that waits for each answer on a quick network. So the client spaces its writes only while three are unanswered,
which cannot happen to such a caller, and needs no estimate of the round trip. A gap of 0.75 ms saved 7% of the servers'
packets and moved lateness from the instant tier to the fast one (99.36% and 98.73%), and 1 ms was worse for both.

## Measured again, on shared servers

Runs one after the other differed by more than the spare could gain. So we gave two of four load machines a spare and two none, in the same run, and then swapped them. On fairly quiet hosts,
three machines had 0.2, 0.7 and 1.6 more of every hundred instant payments on time with a spare. The fourth lost a fifth of its CPU in one run. On busy hosts the differences were -3, 0, +3 and +10.
That is weak evidence, but it points the same way as before, and a few tenths decide whether a rate is held. The spare stays.
