# The TypeScript client

## The problem

A Node service had only the bare HTTP API, so each caller had to rebuild the rules that make retries safe. The Python
client had those rules, and also four kinds of bug that a port would have inherited (309, 313, 318 and 319).

## The choices

| question | chosen | instead of | why |
|---|---|---|---|
| HTTP | undici's dispatch API | `fetch` | Only it tells whether a failed request was ever written, which is what `effect: "none"` claims. Node's `fetch` takes no certificate authority without undici anyway |
| types | zod schemas, from which the types are inferred | types generated from the OpenAPI document | Generated types say `number \| string` and check nothing at run time. One schema checks an answer, makes its bigints and gives its type |
| doubt | `effect: "none" \| "unknown"` | a boolean, as in Python | `structuredClone` drops an error's own fields on the way to another thread. A missing `mayHaveHappened` reads as "surely not", and a missing `effect` is not `"none"` |
| the stream | eventsource-parser | an `EventSource` | That reconnects to the same URL, and we must change gateways |

The alternatives were judged from their interfaces, and not built.

- **309.** Every outcome and wallet is compared with its request. The test puts a proxy in between that repeats its first answer.
- **318.** Node's `autoSelectFamily` tries the next address after 250 ms. The test's first address is a listener with a full queue.
- **319.** undici notices an abort only once it has connected, so the client keeps its own timer. A request that timed out unwritten is
  aborted when its connection opens, since its caller was told that it had no effect. A redirect, a foreign page or a bad certificate
  is tried once on each gateway, and then raised.
- A hinted gateway is given up when it has answered *nobody* for 500 ms. With a plain timeout, a burst that queues behind the
  128 connections would have put every payment in doubt.

## What it costs

`npm run timing`, three rounds, against a release build of d3b4137 with two shards of three replicas. Client and cluster shared two cores of a
busy machine, so only the client's CPU time means much. Payers are skewed, and every answer is checked.

| µs of CPU for each | round 1 | 2 | 3 |
|---|---|---|---|
| bare undici, 100 at a time | 167 | 112 | 131 |
| `transfer`, 100 at a time | 144 | 104 | 158 |
| bare undici, one at a time | 803 | 746 | 678 |
| `transfer`, one at a time | 816 | 801 | 594 |
| `transfer`, 20,000 at once | 183 | 182 | 190 |
| a row in a batch of 10 | 146 | 127 | 129 |
| a row in a batch of 200,000 | 14 | 10 | 13 |
| an event of 200,000 | 25 | 32 | 33 |
| an event of a history of 200,000 | 15 | 15 | 15 |

The checks and retries cost nothing that shows beside the HTTP library, and nothing grows faster than its input, so nothing was tuned.

## What went wrong

The first package did not compile in a project without `@types/node`, because a public declaration imported an internal one. Only the test that
installs the packed client elsewhere showed it.
