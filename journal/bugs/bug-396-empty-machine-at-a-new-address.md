# Bug 396: an empty machine that starts first at a new address is turned away (open)

**Found by** an independent tester (a model).

**How it showed.** After a power cut, one machine of three started with an empty folder at a new address. The others started later, with the file that they had before. All replicas were up, and no shard had a leader after 20 s.

**Cause.** `up` takes an edited host for a move only by comparing the file with its saved copy or a peer's. This machine has neither, so its peers keep the old address and turn it away. Having rebooted, they also wait to hear from it.

**No fix has been tried.** The cluster is healthy within 4 s if the peers start first, or if they too start with the edited file.

**Test.** `test_an_empty_machine_at_a_new_address_can_start_first_after_a_power_cut` is expected to fail. It passes if the peers start first.
