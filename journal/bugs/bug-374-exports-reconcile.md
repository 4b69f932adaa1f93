# Bugs 374 and 391: under a retention, exports did not reconcile

**Found by** independent testers of the operator's tools (models).

**How it showed.** With `--until` alone, a wallet of 9,975 had rows that added up to -13, and the export said `complete`. With 16 shards, 6 exports of 20 failed. A whole export's `brought_forward` rows named no asset.

**Cause.** The export of a period never brought balances forward. It read the shards in turn, and only the one being read held its horizon.

**Fix.** A period without a start gets `brought_forward` rows, with their assets. Only the books list every wallet, so a live export takes a temporary backup if anything is forgotten. Any other period reminds the waiting shards of its events, as a backup does. Bug 399 covers the rerun.

That needed the `admin` scope, where `read` was promised. From version 18 on, a shard lists its wallets page by page instead, and the export undoes the events that each page includes.

An independent tester (a model) then saw 7 of 66 such exports fail under load, because the horizon moved while the wallets were listed. An export now asks for its oldest events at once, which holds the horizon, and starts again up to eight times if a step was under way.

**Cost.** Such an export reads the events twice. Before version 18 it needs `admin`, and room for the backup. Asking for the opening balances of the wallets in the rows would need only `read`, but would leave out every quiet wallet.

**Tests.** `reruns::an_export_without_a_start_brings_forgotten_history_forward_with_its_asset`. `backup/tests/moving_horizon.rs` stages the moving horizon.
