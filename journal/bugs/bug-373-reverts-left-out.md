# Bug 373: the list of reverts left some out in silence

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `/v1/reverts` lacked a cascade's second revert while somebody followed its shard. It also listed only 16 of 20 separate reverts. Both times it said `truncated: false`.

**Cause.** A `withdrawn` notice filled the page that was meant for the revert. And replicas remember only 16 runs of reverts, in memory, which the answer took no account of.

**Fix.** The route asks for no notices. It says `truncated` if a shard has 16 runs, or if none of its replicas has applied every event itself. So the flag can be set although nothing is missing.

**Tests.** `cli/tests/cluster/http/reverts.rs`.
