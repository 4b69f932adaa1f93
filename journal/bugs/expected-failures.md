# The tests that are expected to fail

These tests show the [known issues](../../docs/known-issues.md). They run with all the others, and the suite fails if one of them passes.

| known issue | kind | tests |
|---|---|---|
| [A new owner after a reboot](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 481](bug-481-new-owner-after-a-reboot.md) | `a_new_owner_is_not_taken_for_a_copy`, `nor_are_new_times` |
| [A payroll of an earlier release](../../docs/known-issues.md#a-payroll-of-an-earlier-release) | no fix, bugs [527](bug-527-repeat-forgotten-with-the-horizon.md), [530](bug-530-namesakes-shared-keys.md) and [353](bug-353-payroll-paid-again.md) | `a_row_of_version_19_is_found_after_the_horizon_has_jumped`, `a_row_that_version_19_has_recorded_for_two_owners_is_paid_for_each`, `a_former_payer_is_found_however_busy_the_payee_has_been` |
| [A payroll of an earlier release](../../docs/known-issues.md#a-payroll-of-an-earlier-release) | no fix, bugs [593](bug-593-delayed-amendment-undid-a-later-one.md) and [600](bug-600-rows-recovered-without-their-hold.md) | `test_an_amendment_that_was_held_up_undoes_no_later_one_at_version_19[old servers and a short delay]`, which may pass on a crowded machine, and `test_an_unnamed_row_of_the_last_release_is_noticed_under_another_name` |
| [A waiting payment is overtaken](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 339](bug-339-later-payment-takes-the-money.md) | `a_payment_that_was_put_off_keeps_its_place_under_a_new_leader` |
| [A payment loses its place unseen](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 673](bug-673-later-row-passed-a-refused-row.md) | `a_payment_that_is_put_off_in_doubt_is_not_passed_unseen` |
| [A resent batch loses its places](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 677](bug-677-stale-withdrawal.md) | `nor_that_of_the_same_gateways` |
| [A recovery applies a refund without its payment](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 725](bug-725-fast-clock-orphans-a-refund.md) | `nor_does_one_that_only_a_fast_clock_makes_older_than_its_funding` |
| [A program pays a row between two tries of a payroll](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 726](bug-726-program-paid-between-two-tries.md) | `nor_if_the_program_has_paid_that_row_since_the_last_try` |
| [A row takes another batch's money](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 676](bug-676-trial-took-another-batchs-money.md) | `a_trial_leaves_a_later_batchs_money_although_that_batchs_row_is_late` |
| [A Rust program panics](../../docs/known-issues.md#a-rust-program-panics-about-a-cryptoprovider) | open, [bug 485](bug-482-485-fit-with-other-systems.md) | `test_the_client_leaves_the_choice_of_a_provider_to_its_program` |
| [A machine has not come back](../../docs/known-issues.md#a-machine-has-not-come-back) | no fix | `a_bare_majority_serves_within_10_s_of_a_reboot` |
| [Another shard is away](../../docs/known-issues.md#another-shard-is-away) | no fix | `a_shard_serves_within_10_s_of_a_reboot_while_another_is_away` |
| [A network path is broken](../../docs/known-issues.md#a-network-path-is-broken) | open, [bug 136](bug-136-one-way-paths-to-a-witness.md) | `every_shard_is_heard_within_10_s_although_the_paths_between_two_are_all_one_way` |
| [A server starts on a slow disk](../../docs/operations.md#what-a-machine-needs) | a requirement, [bug 41](bug-41-start-on-a-slow-disk.md) | `a_server_of_the_targets_size_starts_within_10_s_on_a_disk_of_20_mib_a_second` |
| [Leaders fail one after another on slow disks](../../docs/known-issues.md#leaders-fail-one-after-another-on-slow-disks) | open, [bug 95](bug-95-failed-leaders-on-slow-disks.md) | `a_slow_majority_answers_within_10_s_although_both_others_win_and_fail` |
| [A shard needs a replica that is still copying its history](../../docs/known-issues.md#a-shard-needs-a-replica-that-is-still-copying-its-history) | open, [bug 42](bug-42-majority-waits-for-a-copy.md) | `and_even_once_it_has_evicted_as_many_entries_as_it_may`, `nor_for_the_copies_of_other_shards_that_have_stalled`, `a_successor_commits_within_10_s_however_much_has_been_evicted` |
| [A new cluster does not start](../../docs/known-issues.md#a-new-cluster-does-not-start) | no fix | `or_although_the_third_has_never_started` |
| [A new cluster does not start](../../docs/known-issues.md#a-new-cluster-does-not-start) | open, [bug 131](bug-131-first-start-waits-for-all.md) | `a_good_majority_begins_its_shard_although_the_third_replica_fails_during_its_first_start` |
| [A removed machine can still be believed](../../docs/known-issues.md#a-removed-machine-can-still-be-believed) | open, [bug 31](bug-31-cluster-file-believed-and-unbounded.md) | `a_removed_machine_cannot_take_a_seat_away_through_one_that_has_not_heard`, `a_deceived_machine_that_is_admitted_with_its_folder_passes_no_lie_on` |
| [Two shards cannot find each other](../../docs/known-issues.md#two-shards-cannot-find-each-other) | no fix, [bug 43](bug-43-shards-lose-each-other.md) | `two_shards_meet_although_all_machines_that_they_know_of_each_other_are_dead` |
| [A shard that was rolled back holds up another](../../docs/known-issues.md#a-shard-that-was-rolled-back-holds-up-another) | open, [bug 278](bug-278-rollback-past-the-lineage.md) | `a_shard_that_has_gone_back_past_eight_elections_does_not_hold_up_its_witness` |
| [Committed payments are missing](../../docs/known-issues.md#committed-payments-are-missing) | no fix | `the_trap_succeeds_against_a_perfect_rollback_that_nobody_present_can_see` |
| [Two shards have stopped exchanging money](../../docs/known-issues.md#two-shards-have-stopped-exchanging-money) | no fix | `a_channel_that_has_halted_can_be_repaired` |
| [A clone runs beside its original](../../docs/known-issues.md#a-clone-runs-beside-its-original) | no fix | `clones_of_a_majority_do_not_replace_a_leader_that_they_cannot_reach`, `nor_do_they_commit_beside_their_originals`, `nor_do_the_stale_marks_of_a_majority` |
| [A shard had lost its majority before a disaster](../../docs/known-issues.md#a-shard-had-lost-its-majority-before-a-disaster) | no fix, [bug 501](bug-501-last-commits-without-a-majority.md) | `a_commit_that_only_the_dead_have_reaches_the_store` |
| [A shard had lost its majority before a disaster](../../docs/known-issues.md#a-shard-had-lost-its-majority-before-a-disaster) | open, [bug 722](bug-722-a-snapshot-hides-a-survivors-last-commits.md) | `a_survivor_that_has_restarted_ships_the_commits_before_its_snapshot` |
| [A restored cluster pays a key again](../../docs/known-issues.md#a-restored-cluster-pays-a-key-again) | no fix, [bug 164](bug-164-joined-backup-was-restored.md) | `even_if_they_differ_only_in_their_keys` |
| [What an application may see](../../docs/known-issues.md#what-an-application-may-see) | no fix, [bug 208](bug-208-new-gateway-waits-for-a-dead-shard.md) | `a_gateway_that_starts_during_an_outage_does_not_wait_for_the_dead_shard` |
| [What an application may see](../../docs/known-issues.md#what-an-application-may-see) | no fix, [bug 363](bug-363-revert-untold-and-changing-ids.md) | `so_does_one_from_before_version_18` |
| [Clocks are wrong](../../docs/known-issues.md#clocks-are-wrong) | no fix, [bug 213](bug-213-most-clocks-wrong.md) | `the_time_is_right_although_most_clocks_are_wrong` |
| [Clocks are wrong](../../docs/known-issues.md#clocks-are-wrong) | no fix, [bug 345](bug-345-two-fast-clocks.md) | `the_time_is_right_although_a_bare_majority_has_a_slow_clock_that_is_past_the_last_commit` |
| [Clocks are wrong](../../docs/known-issues.md#clocks-are-wrong) | no fix | `a_hold_is_granted_although_the_clocks_of_a_bare_majority_differ` |
| [Only the leader checks that a capture came in time](../../docs/operations.md#what-a-machine-needs) | a requirement, [bug 351](bug-351-flipped-bit-in-a-leader.md) | `a_follower_refuses_a_capture_that_came_after_the_expiry` |
| [A healthy shard refuses a move](../../docs/known-issues.md#a-healthy-shard-refuses-a-move) | no fix, [bug 435](bug-435-moves-refused-on-healthy-shards.md) | `a_healthy_shard_moves_most_of_its_seats_while_most_others_are_away` |
| [A doubling's pause lasts while shard 0 is away](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 498](bug-498-pause-without-shard-zero.md) | `test_even_if_they_have_all_voted_for_the_doubling` |
| [A promise outlasts the machine that asked for it](../../docs/known-issues.md#open-bugs-that-break-promises) | open, [bug 473](bug-473-two-vacancies.md) | `even_if_that_seat_has_kept_its_mark` |
