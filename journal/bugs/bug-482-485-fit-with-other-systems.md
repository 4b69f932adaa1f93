# Bugs 482 to 485: fit with other systems

**Found by** independent testers and reviewers (models).

| bug | what happened | now | test |
|---|---|---|---|
| 482 | A webhook resent a batch for ever after a 413 | It halves that batch and all later ones. The size never grows again until a restart, since each trial costs the receiver a refused request | `test_a_batch_that_is_too_large_is_halved_and_so_are_later_ones` |
| 482 | A webhook whose cluster was replaced by a restored one said only that it waited | It logs the cause every 30 s. It does not exit, because a certificate that is refused may be one machine's, in mid-rotation | `test_it_says_why_it_cannot_reach_another_cluster_at_the_same_address` |
| 483 | A leader whose gateway was not scraped paged `TollgateShardLeaderless` | Followers name their leader's seat, and their word counts only if that seat has no series. Counting it always would hide a leader that is elected but does not serve | `tests/alerts.yml` |
| 484 | TypeScript gave up on a name that did not resolve for a moment | It retries until the deadline, as Python does. A mistyped name now takes that long to fail | `a name that does not resolve for a while is tried again` |
| 485 | `backup` and `export` refused a new volume for its `lost+found` | They leave it alone | `a_new_volume_takes_a_backup_or_an_export_beside_its_lost_and_found` |
| 485 | The packages had no licence | Each has a copy | `test_an_installed_package_runs_the_readme` |
| 485 | The memory budget ignored `memory.high` | It takes the lower of that and `memory.max` | `the_default_budget_fits_the_limit_of_a_control_group` |
| 485 | Opening a file while the server held a lease on it sent the server SIGIO, which ends a process | The lease signals with SIGURG, which is ignored by default | `opening_a_file_while_it_is_leased_does_not_end_the_process` |

One part is open: `tollgate-client` enables rustls's `ring`.

**rustls's provider is open.** In rustls 0.23 a provider is a feature of rustls itself, and its default builder panics if two are enabled. Changing to `aws-lc-rs` would only move the panic to programs that use `ring`, and add a large C build. Installing a provider from the client would decide for the whole process, and come too late for a program that uses rustls first. rustls 0.24 makes providers separate crates, which ends the problem, but has only prereleases.

## A second attempt at the provider

Only a provider that is a crate of its own leaves rustls's features alone.

| Provider | Result |
|---|---|
| `rustls-graviola` 0.4.6 | It was built in. The client then enabled no provider of rustls, and 11 of the 12 tests of TLS in `wire` passed. The other asserts the list of curves, which the trial had left at the default. But it panics on a CPU without AVX2 and ADX, or on ARM without AES. With AVX2 masked, 9 of those tests panicked. Its README also calls it very new, and asks for caution. That would trade a panic that one line avoids for one that nothing does, in servers too |
| `rustls-ring` | Its newest release is 0.24.0-dev.2, and needs rustls 0.24, which is at 0.24.0-dev.4. `tokio-rustls` 0.26.6 needs 0.23. It was not built |
| `rustls-openssl` 0.4.2 | It would make every client and server depend on OpenSSL, through a provider that is not the rustls project's. It was not built |

A feature that turns `ring` off would leave the default as it is. An older major version of rustls has features of its own, but is a step back for all of Tollgate's TLS. So the bug stays open until rustls 0.24 is released, and `provider()` in `wire/src/tls/mod.rs` can use `rustls-ring`.
