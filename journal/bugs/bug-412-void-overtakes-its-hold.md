# Bug 412: a void that overtakes its hold does not stop it (open)

**Found by** a review of the limits that the manual states.

**How it showed.** A void that arrives before its authorisation gets a 404. The authorisation then holds the money, for seven days by default. Another void releases it.

**Cause.** The shard keeps no record of a void for a hold that it does not know.

**No fix has been tried.** The shard would have to log such a void, and remember it for as long as the hold's key is valid.

**Test.** `test_a_void_that_overtakes_its_hold_leaves_nothing_held` is expected to fail. It passes if the authorisation comes first.
