# What real machines show

Event loops, the echo barrier and everything built since have run only as processes of one machine, with an imitated round trip.
That machine loses no packet, has one disk and one page cache, and cannot lose power. So these questions need real machines.

## The questions

1. In three regions 30 ms apart, is every class 99% on time against the budgets for that distance, with no loss and with 0.1% lost each way?
   An earlier build had 94% with that loss. Does losing a region at the peak stall no shard for over a second?
2. Does the first target hold on shared servers: 50,000 a second of the `wallet` mix, 40 million wallets, 64 shards of 5, TLS and a round trip of 2 ms, and then with loss?
3. How few machines of 8 cores hold the `national` mix at 100,000 a second?
4. With 62 million wallets on each server, does a cluster serve within 10 s after every machine has lost power, on disks of 125 MiB/s?
5. If time is left: does the first target hold on forty machines of 4 cores, also as 320 processes?

The smallest cluster that answers the first four is five servers of 8 cores, and a load machine in each region. It grows only if five miss.
