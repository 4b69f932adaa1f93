# Bug 396: an empty machine that started first at a new address was turned away

**Found by** an independent tester (a model).

**How it showed.** After a power cut, one machine of three started with an empty folder at a new address. The others started later, with the file that they had before. All replicas were up, and no shard had a leader after 20 s.

**Cause.** `up` takes an edited host for a move only by comparing the file with its saved copy or a peer's. This machine had neither, so its peers kept the old address and turned it away. Having rebooted, they also waited to hear from it.

**Fix.** While none of its replicas knows of a term, `up` makes that comparison with each other machine twice a second, and raises its own version if one has it elsewhere. That also holds after a restart of `up`.
A machine that has taken part does not, since an old copy could then take the address back.

**Cost.** An empty machine that is started at a wrong address now takes its name there whenever its peers start, as it already did if they were running.

**Test.** `test_an_empty_machine_at_a_new_address_can_start_first_after_a_power_cut`, which was expected to fail.
