// A client outlasts a gateway that pauses, keeps some calls waiting, or dies.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, serve, take } from "./cluster.js";

const NOT_FOUND = { code: "not_found", detail: "", status: 404, effect: "none" };

function refuse(response: ServerResponse): void {
  response
    .writeHead(404, { "content-type": "application/problem+json" })
    .end(JSON.stringify(NOT_FOUND));
}

test("calls that ended while they waited for a connection cost none afterwards", async () => {
  let [isPaused, connections, isCounting] = [true, 0, false];
  const url = await serve(({ socket }, response) => {
    const { server } = socket as unknown as { server: NodeJS.EventEmitter };
    if (!isCounting) server.on("connection", () => connections++);
    isCounting = true;
    if (!isPaused) refuse(response);
  });
  const [client, stop] = [connect({ url }), new AbortController()];
  isPaused = false;
  await assert.rejects(client.wallet(1), { code: "not_found" });

  isPaused = true;
  const calls = Array.from({ length: 2000 }, () =>
    client.wallet(1, { signal: AbortSignal.any([stop.signal]) }),
  );
  stop.abort();
  await Promise.allSettled(calls);
  isPaused = false;
  await assert.rejects(client.wallet(1), { code: "not_found" });
  assert(connections < 500, `it made ${connections} connections`);
});

test("a try that is about to give a silent gateway up begins no handshake", async (context) => {
  const sockets: Socket[] = [];
  const silent = createServer((socket) => sockets.push(socket.on("error", () => undefined)));
  context.after(() => {
    for (const socket of sockets) socket.destroy();
    silent.close();
  });
  await once(silent.listen(0, "127.0.0.1"), "listening");
  const other = await serve((_, response) => {
    refuse(response);
  });
  const url = [`https://127.0.0.1:${(silent.address() as AddressInfo).port}`, other];
  const client = connect({ url, deadlineMs: 11_000 });

  // The first 128 wait 3 s for their handshakes. The others then have at most 2.5 s of patience left.
  const read = (): Promise<void> => assert.rejects(client.wallet(1), { code: "not_found" });
  await Promise.all(Array.from({ length: 200 }, read));
  assert.equal(sockets.length, 128);
});

test("calls that wait for one shard keep no other call waiting", async () => {
  let waiting = 0;
  const url = await serve((request, response) => {
    if (request.method === "POST" || request.url?.includes("dead")) waiting++;
    else refuse(response);
  });
  const client = connect({ url });
  const stuck = Array.from({ length: 200 }, (_, n) => [
    client.lookup(`1:dead${n}`, { wait: "safe" }),
    client.transfer({ key: `k${n}`, from: 1, to: 2, amount: 1 }),
  ]);
  const ended = Promise.allSettled(stuck.flat());
  while (waiting < 128) await sleep(10);
  const options = { deadlineMs: 10_000 };
  await assert.rejects(client.wallet(2, options), { code: "not_found" });
  await assert.rejects(client.lookup("2:k", { wait: "safe", ...options }), { code: "not_found" });
  await client.close();
  await ended;
});

test("a cursor names the event that only a recovery needs", async () => {
  const kept = { type: "kept", transfer: "1:k", shard: 0, number: 7, at_ms: 9 };
  const url = await serve((_, response) => {
    response.writeHead(200, { "content-type": "text/event-stream" });
    response.end(`id: c\nevent: cursor\ndata: ${JSON.stringify({ type: "cursor", kept })}\n\n`);
  });
  const events = await take(connect({ url }).events(), 1);
  assert.deepEqual(events, [{ type: "cursor", kept, cursor: "c" }]);
});

test("a stream whose only gateway dies resumes from its cursor", async () => {
  const url = await serve((request, response) => {
    const id = request.url?.includes("cursor=first") ? "second" : "first";
    response.writeHead(200, { "content-type": "text/event-stream", connection: "close" });
    response.write(`id: ${id}\nevent: cursor\ndata: {"type":"cursor"}\n\n`);
    setTimeout(() => request.socket.end(), 100);
  });
  const events = await take(connect({ url }).events(), 2);
  assert.deepEqual(
    events.map((event) => event.cursor),
    ["first", "second"],
  );
});

test("a batch leaves a gateway that cannot reach its shard", async () => {
  const answering = (row: object): Promise<string> =>
    serve(({ url }, response) => {
      const answer = url === "/readyz" ? { shards: 2, unreachable: [] } : { results: [row] };
      response.end(JSON.stringify(answer));
    });
  const url = [
    await answering({ ...NOT_FOUND, code: "unavailable", status: 503 }),
    await answering(NOT_FOUND),
  ];
  const [result] = await connect({ url, deadlineMs: 20_000 }).batch([
    { key: "k", from: 1, to: 2, amount: 1 },
  ]);
  assert.equal(result?.status, 404);
});

function serveStalled(): Promise<string> {
  return serve(async (_, response) => {
    response.writeHead(200, { "content-type": "text/event-stream" });
    response.write(`id: c\nevent: stalled\ndata: {"type":"stalled","shard":0}\n\n`);
    while (!response.destroyed) {
      response.write(`id: c\nevent: cursor\ndata: {"type":"cursor"}\n\n`);
      await sleep(100);
    }
  });
}

test("so does a stream, with its cursor", async () => {
  const cutOff = await serveStalled();
  let asked: string | undefined;
  const other = await serve((request, response) => {
    asked = request.url;
    if (asked === "/readyz") response.end(JSON.stringify({ shards: 2, unreachable: [] }));
    else refuse(response);
  });
  await assert.rejects(take(connect({ url: [cutOff, other] }).events(), 100), {
    code: "not_found",
  });
  assert.equal(asked, "/v1/events?cursor=c");
});

test("a stream stays until another gateway reaches the shard", async () => {
  const asked = new Set<string | undefined>();
  const url = [
    await serveStalled(),
    await serve((request) => asked.add(request.url)),
    await serve((request, response) => {
      asked.add(request.url);
      response.end(JSON.stringify({ shards: 2, unreachable: [0] }));
    }),
    await serve((request, response) => {
      if (request.url === "/readyz") response.end(JSON.stringify({ shards: 2, unreachable: [] }));
      else refuse(response);
    }),
  ];
  await assert.rejects(take(connect({ url }).events(), 600), { code: "not_found" });
  asked.delete("/readyz");
  assert.deepEqual([...asked], []);
});

test("a read of many wallets fits in the URL that a proxy allows", async () => {
  const url = await serve(({ url = "" }, response) => {
    if (url.length > 8000) response.writeHead(414).end();
    else response.end(JSON.stringify({ wallets: url.split(",").map(() => null) }));
  });
  const ids = Array.from({ length: 1000 }, (_, n) => 2n ** 64n - BigInt(n + 1));
  assert.equal((await connect({ url }).wallets(ids)).length, 1000);
});

/** Answers wallet 1's rows with `problem`, and all others with a 404. */
function serveBatches(problem: object): Promise<string> {
  return serve(async (request, response) => {
    const { transfers } = (await json(request)) as { transfers: { from: string }[] };
    const results = transfers.map(({ from }) => ({ ...NOT_FOUND, ...(from === "1" && problem) }));
    response.end(JSON.stringify({ results }));
  });
}

async function assertOthersAreAnswered(url: string[], after: string[]): Promise<void> {
  const row = { key: "k", from: 1, to: 2, amount: 1 };
  const others = Array.from({ length: 2000 }, (_, n) => ({
    ...row,
    key: `k${n}`,
    from: 2,
    to: 4,
    after,
  }));
  const [, ...results] = await connect({ url, deadlineMs: 5000 }).batch([row, ...others]);
  assert.deepEqual(new Set(results.map((each) => each.status)), new Set([404]));
}

test("a batch sends its healthy rows although the other gateways are silent", async () => {
  const silent = await serve(() => undefined);
  const first = await serveBatches({ code: "unavailable", status: 503 });
  await assertOthersAreAnswered([first, silent, `${silent}/too`], []);
});

test("a row names itself while a funding in an earlier request is undecided", async () => {
  const named = new Map<string, string[] | undefined>();
  const url = await serve(async (request, response) => {
    const { transfers } = (await json(request)) as {
      transfers: { key: string; after?: string[] }[];
    };
    const results = transfers.map(({ key, after }) => {
      named.set(key, after);
      return { ...NOT_FOUND, ...(key === "k0" && { code: "capped", status: 429 }) };
    });
    response.end(JSON.stringify({ results }));
  });
  const payers = [1, ...Array<number>(999).fill(2), 2, 3];
  const rows = payers.map((from, n) => ({ key: `k${n}`, from, to: n ? 4 : 2, amount: 1 }));
  await connect({ url }).batch(rows);
  const afters = ["k1", "k1000", "k1001"].map((key) => named.get(key));
  assert.deepEqual(afters, [undefined, ["2:k1000"], undefined]);
});

test("a forbidden row holds up no row of a later request", async () => {
  await assertOthersAreAnswered([await serveBatches({ code: "forbidden", status: 403 })], ["1:k"]);
});

test("a call outlasts a proxy's own problem, with a code or without", async () => {
  const problems = [
    { status: 503, title: "no upstream" },
    { status: 502, code: "no_upstream", detail: "" },
    { status: 500, code: "no_upstream", detail: "" },
  ];
  const url = await serve((_, response) => {
    const problem = problems.shift() ?? NOT_FOUND;
    response.writeHead(problem.status, { "content-type": "application/problem+json" });
    response.end(JSON.stringify(problem));
  });
  await assert.rejects(connect({ url }).wallet(1), { code: "not_found" });
});

test("a dead shard's 503 sends no call to a silent gateway", async () => {
  const asked = new Set<string | undefined>();
  const silent = await serve(({ url }) => asked.add(url));
  const first = await serve(({ url }, response) => {
    const problem = {
      ...NOT_FOUND,
      ...(url?.endsWith("1") && { code: "unavailable", status: 503 }),
    };
    response.writeHead(problem.status, { "content-type": "application/problem+json" });
    response.end(JSON.stringify(problem));
  });
  const client = connect({ url: [first, silent] });
  await assert.rejects(client.wallet(1, { deadlineMs: 4000 }));
  await assert.rejects(client.wallet(2), { code: "not_found" });
  assert.deepEqual([...asked], ["/readyz"]);
});

test("batches and streams leave a gateway that refuses them whole", async () => {
  const cutOff = await serve((_, response) => {
    response.writeHead(503, { "content-type": "application/problem+json" });
    response.end(JSON.stringify({ ...NOT_FOUND, code: "unavailable", status: 503 }));
  });
  const other = await serve((_, response) => {
    refuse(response);
  });
  const options = { url: [cutOff, other], deadlineMs: 10_000 };
  const [result] = await connect(options).batch([{ key: "k", from: 1, to: 2, amount: 1 }]);
  assert.equal(result?.status, 404);
  await assert.rejects(connect(options).events().next(), { code: "not_found" });
});

test("a stream leaves a gateway that has no room for it", async () => {
  const full = await serve((_, response) => {
    response.writeHead(429, { "content-type": "application/problem+json" });
    response.end(JSON.stringify({ ...NOT_FOUND, code: "overloaded", status: 429 }));
  });
  const other = await serve((_, response) => {
    refuse(response);
  });
  const events = connect({ url: [full, other], deadlineMs: 10_000 }).events();
  await assert.rejects(events.next(), { code: "not_found" });
});

test("a call outlasts two silent gateways", async () => {
  const silent = await serve(() => undefined);
  const last = await serve((_, response) => {
    refuse(response);
  });
  const client = connect({ url: [silent, `${silent}/too`, last], deadlineMs: 12_000 });
  await assert.rejects(client.wallet(1), { code: "not_found" });
});
