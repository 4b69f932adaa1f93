# Bug 312: a leader whose machine was suspended kept its lease

**How it showed.** A leader was cut off and suspended for two seconds. Its successor cancelled a payment. When the old leader woke up, it answered `tentative` to an instant resend of that payment. No money moved.

**Cause.** The server gave its replicas `Instant::now()`, which on Linux is `CLOCK_MONOTONIC`. That clock stands still during a suspend, so the lease had not run out by it.
For the same reason a server that had been suspended saw no silence, and made no file check before it believed a machine that might have been removed meanwhile.

**Fix.** `tollgate_wire::clock::now()` reads `CLOCK_BOOTTIME`, and gives it as an `Instant`. The server reads no other monotonic clock, and the replicas read none of their own, so every lease, timeout and age in them now counts suspended time.
The two clocks differ after a suspend, and a mixed comparison would be wrong by that much, so `crates/server/clippy.toml` forbids `Instant::now` and `elapsed` in the whole crate.
The gateway's two caches go by the same clock: the tokens that it has lately checked, and its last survey of the cluster.

**Options.** A type of our own for instants would let the compiler find every mixed use. But it would change every file of the core, which reads no clock at all. The clock is read through the C library, and not by `rustix`, which goes round it:
a preloaded library is the only way to imitate a suspend, and the test would otherwise pass with either clock.

**Test.** `a_leader_that_was_suspended_has_lost_its_lease` fails without the fix. Its first version did not, because the client sent its cancellation to the paused leader too.

**What is left.** A hypervisor that freezes a guest and hides the gap from all its clocks still leaves a window of 250 ms. Nothing inside the guest can see that.
