// Bug 680. Whatever the OpenAPI document says that a gateway sends, the client has.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as z from "zod";
import * as answers from "../src/answers.js";
import { TollgateError } from "../src/index.js";
import { connect, Dev, serve, take } from "./cluster.js";

interface Schema {
  $ref?: string;
  anyOf?: Schema[];
  oneOf?: Schema[];
  items?: Schema;
  properties?: Record<string, Schema>;
  additionalProperties?: Schema | boolean;
  enum?: string[];
  const?: string;
}
interface Operation {
  responses: Record<string, { content?: Record<string, { schema?: Schema }> }>;
}

const dev = await Dev.start();
const document = (await (await fetch(`${dev.url}/openapi.json`)).json()) as {
  paths: Record<string, Record<string, Operation>>;
  components: { schemas: Record<string, Schema> };
};
const nameOf = ({ $ref }: Schema) => $ref?.split("/").at(-1);
const documented = (name: string) => document.components.schemas[name] ?? assert.fail(name);
const declared = (schema: z.ZodType) =>
  z.toJSONSchema(schema, { io: "input", unrepresentable: "any" }) as Schema;

const READERS = {
  Audit: answers.audit,
  BatchResults: answers.batchResults,
  Bounded: answers.boundsEvent,
  Closed: answers.closed,
  ClusterStatus: answers.clusterStatus,
  Event: answers.transferEvent,
  Freeze: answers.freezeEvent,
  History: answers.history,
  Hold: answers.hold,
  Holds: answers.holds,
  Lifecycle: answers.lifecycleEvent,
  NewTerm: answers.termEvent,
  Opened: answers.opened,
  Outcome: answers.outcome,
  Problem: answers.problem,
  Readiness: answers.readiness,
  Run: answers.run,
  RunConflict: answers.problem,
  RunEvent: answers.runEvent,
  StreamMarker: answers.streamMarker,
  Wallet: answers.wallet,
  WalletRead: z.union([answers.wallet, answers.pastBalance]),
  Wallets: answers.wallets,
};
/** The client has no call that gets these. */
const NEVER_ASKED_FOR = ["FaultDone", "Machines", "Reverts"];

/** Each field at any depth, by its path. */
function fieldsOf(schema: Schema, path = ""): [string, Schema][] {
  const name = nameOf(schema);
  if (name) return fieldsOf(documented(name), path);
  const { anyOf = [], oneOf = [], items, properties = {}, additionalProperties: values } = schema;
  const forms = [...anyOf, ...oneOf, items, values].filter((it) => typeof it === "object");
  return [
    [path, schema],
    ...forms.flatMap((it) => fieldsOf(it, path)),
    ...Object.entries(properties).flatMap(([name, it]) => fieldsOf(it, `${path}.${name}`)),
  ];
}

const valuesOf = (fields: [string, Schema][], path: string) =>
  fields.flatMap(([at, it]) => (at === path ? (it.enum ?? it.const ?? []) : []));

test("every answer and event of the document has a reader", () => {
  const operations = Object.values(document.paths).flatMap((it) => Object.values(it));
  const responses = operations.flatMap((it) => Object.values(it.responses));
  const bodies = responses.flatMap((it) => Object.values(it.content ?? {}));
  const schemas = [
    ...bodies.map((it) => it.schema ?? {}),
    ...(documented("StreamData").anyOf ?? []),
  ];
  assert.deepEqual(
    new Set(schemas.flatMap((it) => nameOf(it) ?? [])),
    new Set([...Object.keys(READERS), ...NEVER_ASKED_FOR, "StreamData"]),
  );
  const types = valuesOf(fieldsOf(declared(answers.streamEvent)), ".type");
  const unknown = documented("EventType").enum?.filter((it) => !types.includes(it));
  assert.deepEqual(unknown, []);
});

test("each reader declares every field of the document, and every value that it may have", () => {
  const lacking = Object.entries(READERS).flatMap(([name, reader]) => {
    const ours = fieldsOf(declared(reader));
    return fieldsOf(documented(name)).flatMap(([path, theirs]) => {
      if (!ours.some(([at]) => at === path)) return name + path;
      // The document gives all kinds of event one list of types.
      const values = path.endsWith(".type") ? [] : valuesOf(ours, path);
      const refused = theirs.enum?.filter((it) => values.length > 0 && !values.includes(it));
      return refused?.map((it) => `${name}${path} = ${it}`) ?? [];
    });
  });
  // It also gives a leg the statuses of a whole payment.
  const impossible = ".legs.status = partly_refunded";
  assert.deepEqual([...new Set(lacking.filter((it) => !it.endsWith(impossible)))], []);
});

test("an error has every field of a problem", () => {
  const error = new TollgateError({ code: "conflict", detail: "" });
  const lacking = Object.keys(answers.problem.shape).filter((it) => !(it in error));
  // A title only puts the HTTP status in words.
  assert.deepEqual(lacking, ["title"]);
});

test("a saved stream is the one that was sent", async () => {
  const events = await take(dev.ledger.events({ shard: 0, cursor: "start" }), 1);
  assert(events[0]?.type === "cursor" && events[0].filtered);

  const place = { shard: 0, number: 7, at_ms: 9, by: "shop", by_id: "0a", later: [1] };
  const sent = [
    { type: "closed", wallets: [], ...place },
    { type: "term", term: 3, ...place },
    { type: "cursor", later: true, kept: { type: "kept", transfer: "1:k", ...place } },
  ];
  const url = await serve((_, response) => {
    response.writeHead(200, { "content-type": "text/event-stream" });
    for (const it of sent)
      response.write(`id: c\nevent: ${it.type}\ndata: ${JSON.stringify(it)}\n\n`);
  });
  const expected = sent.map((it) => ({ ...it, cursor: "c" }));
  assert.deepEqual(await take(connect({ url }).events(), sent.length), expected);
});
