# Bug 331: a light weight let pending value overflow, and the leader panicked

**How it showed.** By reading. `caps.total` and `caps.incoming` must be below 2^60, and that alone keeps every sum of pending value within 64 bits.
With a weight of 1, a cap admits a million times as many units. It takes a cap above 10^12, so no default was at risk.

**Cause.** Weights changed what the caps count, and the sums still count units.

**Fix.** A leader raises each weight until no cap admits more than 2^60 units. `the_lightest_assets_under_the_widest_caps_overflow_no_sum` panicked before the fix. No release had weights.

**What was not done.** Refusing such settings would make a rule across two of them. Overrides are applied and checked one at a time in the order of their names, so a valid set of them could then lose one silently.
