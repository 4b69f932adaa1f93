# Bug 454: wallets that pay each other stopped paying

**Found by** the simulator, at seed 298 with `--cancels`.

**How it showed.** A leader stayed on a slow machine, because no shard committed enough to measure its strain. Sixteen wallets paid each other about 300 times a second, with some overdrafts. After three seconds almost nothing completed, and about 230 a second got `funds_pending` for as long as the load lasted.

**Cause.** Two fixes met. Since [bug 418](bug-418-waiting-funding-was-ignored.md), a payment that only waits for its turn counts as coming to its payee, so an overdraft there is refused and not rejected. Since the last fix of [bug 339](bug-339-later-payment-takes-the-money.md), a refused payment keeps its place for 1.25 s. That held up its wallet's next payments, which then counted as coming to further overdrafts. No release had this.

**Fix.** A payment keeps no place if it needs money that is itself only waiting for its turn. Nobody has acknowledged that money. The same seed now completes 250 to 300 payments in each second.

**Cost.** A later payment can pass such a refused one, unless that names its funding in `after`.

**Tests.** The story `no_place_is_kept_for_money_that_is_itself_waiting_for_its_turn` and that seed both fail without the fix.

**On real processes**, sixteen wallets paid each other 300 times a second, each naming its latest funding, and one server was paused for 0.6 s. Ten seconds later about 40 payments a second were accepted without the fix, and 240 with it, in one run each. About 60 a second still got `funds_pending` while that load lasted, where `288e0d4b` gave almost none and accepted 210. Without `after`, that run did not jam.

## They still crawled

An independent tester of the core (a model) had 24 callers pay between four wallets, often more than those had, and resend after each 429. With no fault, 1,770 payments were begun in 30 s, and the longest waited 7.9 s. `288e0d4b` began 26,009, and `2918563e` 207. With 64 callers one waited 29.5 s.

**Cause.** Waits formed cycles. A's overdraft waited for a payment from B, which waited behind B's overdraft, which waited for a payment behind A's. Only `funds_wait_ms` ended that, and the resends built it again. Refused payments also went on counting as coming for 2 s.

| what we tried | result |
|---|---|
| Count no delayed payment | As fast as `288e0d4b`, which proves the cause. But only 14 to 18 of 50 batches of bug 418 were paid across shards |
| Forbid cycles by the order of announcements, and withdraw refused payments | Good on loopback. With a round trip of 40 ms, the chains outlasted `funds_wait_ms`, and one payment waited 23 s |
| The same with earlier roll calls, or with fewer announcements | 25 s, and 5.6 s |
| A spend that holds up a funded payment ignores delayed ones | Fast, but by reading it brings bug 418 back for any wallet with a second payment |
| **Such a spend waits for twice its own roll call** | Chosen. All 50 batches are paid, with or without a second payment |

**Fix.** A spend that needs delayed payments gives up on them if it holds up a funded payment, or one that names it. It does so after twice the time of its roll call, at least 20 ms and at most `funds_wait_ms`, but not while a funding that it names may come. Its rejection still takes the roll call, so acknowledged money is never overlooked.
An announced spend waits only while something that was heard of before it is left, so spends cannot keep each other up. A refused or cancelled payment is withdrawn. A spend that was already waiting for it, and holds up nobody, is refused too.

**A wrong guess.** The first version looked only at the spend's own line. When callers named fundings that were not answered yet, the cycle ran through `after`, and went on for as long as they resent. It also rejected the end of a fully named chain whose start was refused.

**Figures.** These are payments answered, and the longest wait, in one run of 10 s each. Four wallets on four shards began with 1,000, and paid up to 1,000 at random tiers, on five cores. A 429 was resent after 20 ms. The last row's fixed figure is from a debug build, as twice the median of 16 runs of 5 s. The others are from release builds, before the change for named spends.

| callers, round trip | `288e0d4b` | `4d6c4269` | fixed |
|---|---|---|---|
| 24, loopback | 15,475, 0.06 s | 9,314, 2.8 s | 14,390, 0.07 s |
| 64, loopback | 16,211, 0.16 s | 3,830, 6.0 s | 15,541, 0.16 s |
| 64, 10 ms | 9,950, 0.40 s | 1,810, 5.7 s | 7,389, 0.27 s |
| 64, 10 ms, resending after 1 s | 9,741, 1.3 s | 966, 13 s | 7,067, 0.22 s |
| 256, 10 ms | 14,004, 0.85 s | 2,976, 7.6 s | 13,717, 0.48 s |
| 64, 40 ms | 2,802, 1.2 s | 776, 13 s | 1,989, 0.97 s |
| 64, 10 ms, up to 4,000, each naming the last payment sent to its payer | 7,795, 0.65 s | 185, 12 s | 2,620, 1.2 s |

**Cost.** A spend that holds up another is rejected if it does not name its funding, and that stays unacknowledged for longer than this wait. In `288e0d4b` no funding waited behind an overdraft, so it would have paid such a spend. The last row stays three times slower, since `after` now waits for fundings that are themselves waiting.

**Tests.** `two_overdrafts_do_not_wait_for_what_each_holds_up` and the four stories after it, `a_spend_that_names_such_a_payment_is_told_to_try_again_too`, and `an_overdraft_does_not_wait_for_a_payment_that_was_refused`. Each fails without its part of the fix. No story covers the withdrawal after a cancel.

[Bug 470](bug-470-funded-chain-rejected.md) has since replaced this fix.
