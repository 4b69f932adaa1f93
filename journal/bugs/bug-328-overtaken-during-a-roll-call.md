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
