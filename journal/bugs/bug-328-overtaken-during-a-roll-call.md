# Bug 328: a funded spend was declined for what a later one took during its roll call

**How it showed.** One run of the `wallet` mix at 800,000/s, on 64 shards of five servers at `3c0a51c`, ended with one violation. Our script did not keep its text.
Reading for a cause found this bug. **That it was the same one is not shown.** About fifty runs without the fix, on 5 to 14 cores, did not bring the violation back. Some had overload, fewer relays, or a server that kept pausing.

**Cause.** A wallet is paid 100, and then 40 from another shard. It spends the 40 before their offer arrives, and has 60. Its spend of 100 is now short, so it reserves nothing and asks for a roll call.
Once the other shard has answered, that acknowledges another 50, and the wallet spends 50 of its 60. The answer arrives behind the 40, and the spend of 100 is rejected.
Each spend followed its own funding, so no order of the six transfers declines any. It takes three chains through one wallet while offers are held up, as they are under overload.

**Fix.** A line counts what is taken from its wallet. For each waiter, what later transfers have taken counts as still coming, though it reserves none of it.
So it is rejected only if it was short whenever its roll call was answered. Otherwise it waits for the money, and gets `funds_pending` if none comes.

**Cost.** On a wallet that money passes through quickly, a real overdraft can now get `funds_pending` where it was rejected. A second roll call would not end there either.

**Test.** `a_spend_is_not_declined_for_what_a_later_one_took_during_its_roll_call`, which fails without the fix.

## A second search for the lost violation

It did not come back, so its cause is still not shown.

**On 32 idle cores,** `3c0a51c` and `41a7352` took turns, with four fresh clusters each. A cluster ran the `wallet` mix at 800,000/s twice, `brief` at 2,000,000/s, `wallet` at 800,000 and 1,500,000/s, and then at 800,000/s until it was a minute old.
That made 43 runs without the fix and 44 with it, and none had a violation. This machine was slower than the first: it completed 237,000 to 350,000/s of 800,000, where that completed 597,000.
That matters, because each refused spend leaves its money in its relay, and a relay with money to spare is never short. We should have seen that before the runs, and chosen a rate that it only just carried.

**On four cores,** nine runs of `b2c68e3` and nine of `41a7352` had two relays to a shard. Six of each also had slow offers and servers that kept pausing. None had a violation.

**Random traffic does meet the bug.** `no_spend_of_acknowledged_money_is_declined_however_the_paths_stall` passes money through one wallet on each of four shards, as `bench` does, while each path stalls for up to 40 ms.
Its 2,000 seeds declined 27 of 356,212 spends without the fix, and none with it. With the fix, 16,000 seeds declined none of 2,813,044. It has replicas but no hosts, so its roll calls do not use the echo.

**What else counts as exactly one violation** is a failed audit, a transfer that never ends, or one read out of bounds. A payment that was lost or doubled would have counted twice, for its two wallets.
All declined spends of a run count as one. Reading the roll call, the echo, the audit and the bounds again found no other cause.

`bench --json` now also writes each violation to standard error, and names one of the declined spends.

## A third search

On 32 nearly idle cores, `d8df38c9` ran the `wallet` mix 21 times for 10 s, on three fresh clusters of 64 shards and five servers. The rate rose by 12% after each run that completed nine tenths of it, and fell otherwise.
So this time it stayed near what the machine carried: from 250,000 to 835,000 a second were offered, and up to 708,000 completed. Seven runs completed under nine tenths. None had a violation.
