# Bug 79: a garbled claim set off a storm of reports

**How it showed.** Seed 174 of the simulator's `--fuzz` run never ended, and took 26 GB.

**Cause.** A garbled message gave a seat the highest possible claim. That seat's starting replica could not outbid it. So it claimed again in answer to each report, and each time greeted every peer.

**Fix.** A message with a claim above any honest one is ignored, as one with such a term already was.

**Test.** `a_claim_that_cannot_be_outbid_is_not_believed` in `crates/consensus`, and that seed.

**Cost.** None.

**Second reading.** A claim just below the limit is still believed. The seat outbids it once and is then ignored, so it is silent and makes no storm. Only a garbled message can bear such a claim.
