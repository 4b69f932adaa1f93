# Bug 315: `status --check` passed with every gateway dead

The command asked only replicas. A rolling restart that waited for the check could therefore break one gateway after another, as when
`gateway.pem` is missing, and end all HTTP service.

The command now asks each member machine's gateway for `/readyz`, over TLS and under the name that clients use. That finds a gateway that is dead or hung,
one whose certificate clients refuse, one of another cluster, and one that is cut off from any shard's leader.

| considered | why not |
|---|---|
| Ask `/healthz` | It is 200 on a gateway that reaches no replica |
| Read a wallet of each shard through each gateway | This was the first plan, and is closest to paying. But it would show the operator's token, often root, to every gateway, which no command does |
| Pass if no gateway at all answers, for clusters that run none | That is the bug. Nothing tells "none on purpose" from "all dead", so the operator says so with `--no-gateways` |
| Ask only machines that have a seat | A machine without one may be there only for its gateway. One test had waited for health beside a member that was never started, and now exempts it by name |

`machines::gateways` takes one machine through a missing certificate, another machine's, and a wrong cluster file. It fails if the gateways' answers are left out of the verdict.

The first version asked every distinct address of a dev cluster too. That broke the retention probes of the check from outside, whose dev cluster has six hosts. A dev gateway always
has the first machine's certificate, so only that one is asked now.

`GET /v1/status` and the dashboard still speak only of replicas.
