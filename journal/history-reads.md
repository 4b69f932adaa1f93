# Reading a wallet's history

**The problem.** A leader gave 70,000 events of history a second. The time was not on the leader's thread, but on the archive's one reader. An ordinary wallet has one event in each of many blocks.
For each, the reader decoded all 1,024 offsets of the table, opened the table twice, and put 3 KB into the cache.

The figures are of one replica with 20,000 wallets and up to 1.8 million events in files in memory, and 16 readers of pages of 100, on three cores of a busy machine.

| | µs of the reader's CPU for an event | events a second, in the quietest run |
|---|---|---|
| before | 7.3, 11.5, 10.2 | 111,000 |
| one opening, no decoding of offsets, and steps of 32 events and not 16 | 6.1, in one run | 129,000 |
| also past the cache, through one buffer, with the table kept open for a step | 3.8, 4.7, 4.8 | 168,000 |

The first and last rows ran in turns. A merchant's page, which is in memory, is served at 2.1 to 2.3 million events a second either way.

**What is left.** Most of the reader's time is now the kernel's, finding and copying a cold block of 3 KB, which must be read whole for its checksum. Only smaller blocks would change that, and they are a released format.
The leader's own thread takes 1.7 µs or more for an event. We take most of that for waking, since it hands over 128 events at a time and waits for them. A test of floods bounds that number.

**Not built.** A cache of open tables would spare a sparse history one `open` for each event. But a long history has thousands of tables, and a server counts its descriptors.
