# Bug 349: `set` dropped an earlier weight

**Found by** an independent tester (a model), who set one asset's weight and then a thousand others. Every command succeeded, and the first weight was gone.

**Cause.** The leader checked each change by itself against the limit of 1,000 weights, so a request could take the books past it. The overrides were then read in the order of their names, and those that did not fit were passed over.

**Fix.** The leader checks the result of the whole request, and takes one request at a time. Reading never passes over a weight, so the limit now counts the file's weights and the overrides apart. With one limit for both, a later file could have pushed an override out in the same way.

**Cost.** A `set` waits for the commit of the one before it.

**Test.** `weights_that_do_not_fit_are_refused_even_while_others_are_uncommitted`.
