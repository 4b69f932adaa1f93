// What proxies and networks do, played by servers of the tests' own.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import net from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Worker } from "node:worker_threads";
import { Client, type ClientOptions } from "../src/index.js";
import { connect, deadUrl, serve, take } from "./cluster.js";

const PROBLEM = { "content-type": "application/problem+json" };
const REFUSAL = { code: "forbidden", detail: "", status: 403, effect: "none" };
const PAYMENT = { key: "k", from: 1, to: 2, amount: 5 };
const WALLET =
  '{"id":1,"final":7,"reserved":0,"pending":0,"depends_on":[],"closed":false,"held":0,"frozen":false,"asset":null}';
const STREAM = { "content-type": "text/event-stream" };

function message(type: string, key: string, cursor: string): string {
  const none = {
    status: null,
    reason: null,
    caused_by: null,
    debit: null,
    credit: null,
    number: null,
    at_ms: null,
  };
  const data = { ...PAYMENT, ...none, type, key, id: `1:${key}`, kind: "payment", shard: 0 };
  return `id: ${cursor}\nevent: ${type}\ndata: ${JSON.stringify(data)}\n\n`;
}

async function rejectsWithin(ms: number, call: Promise<unknown>, error: object): Promise<void> {
  const start = performance.now();
  await assert.rejects(call, error);
  assert(performance.now() - start < ms, `it took ${performance.now() - start} ms`);
}

test("every call ends at its deadline against a silent port, or when it is aborted", async (t) => {
  const server = net.createServer((socket) => socket.unref());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const { port } = server.address() as net.AddressInfo;
  // With TLS the handshake never ends, so nothing is sent.
  for (const [scheme, effect] of [
    ["http", "unknown"],
    ["https", "none"],
  ] as const) {
    const client = connect({ url: `${scheme}://127.0.0.1:${port}`, deadlineMs: 200 });
    await rejectsWithin(2000, client.transfer(PAYMENT), { code: "unreachable", effect });
    await rejectsWithin(2000, client.lookup("1:k", { wait: "safe" }), { effect: "unknown" });
    await rejectsWithin(2000, client.events().next(), { code: "unreachable" });
    const patient = { deadlineMs: 60_000, signal: AbortSignal.timeout(200) };
    await rejectsWithin(2000, client.transfer(PAYMENT, patient), { code: "aborted", effect });
    await assert.rejects(client.transfer(PAYMENT, patient), { code: "aborted", effect: "none" });
  }
});

test("an answer that trickles for ever ends at the deadline too", async () => {
  const url = await serve((_, response) => {
    const timer = setInterval(() => response.write(" "), 20);
    response.on("close", () => {
      clearInterval(timer);
    });
  });
  await rejectsWithin(2000, connect({ url, deadlineMs: 300 }).wallet(1), { code: "unreachable" });
});

test("a redirect, or a page that is not Tollgate's, is a typed error at once", async () => {
  const good = await serve((_, response) => response.end(WALLET));
  for (const status of [200, 301, 404]) {
    const url = await serve((_, response) =>
      response.writeHead(status, { location: good }).end("<html>"),
    );
    const error = { name: "TollgateError", code: "bad_gateway" };
    await rejectsWithin(5000, connect({ url }).wallet(1), error);
    await rejectsWithin(5000, connect({ url }).events().next(), error);
    assert.equal((await connect({ url: [url, good] }).wallet(1)).final, 7n);
  }
  const url = good.replace("http:", "https:");
  await rejectsWithin(5000, connect({ url }).wallet(1), { code: "bad_gateway" });
});

test("bad options are refused, and a closed client tries nothing", async () => {
  const url = await deadUrl();
  for (const options of [
    url,
    { url: [] },
    { url: "db1:7400" },
    { urls: [url] },
    { deadlineMs: NaN },
    { token: "a\nb" },
  ]) {
    assert.throws(() => new Client(options as ClientOptions), { code: "invalid_input" });
  }
  const client = new Client({ url });
  await client.close();
  await rejectsWithin(2000, client.transfer(PAYMENT), { code: "aborted", effect: "none" });
});

test("a name's second address is tried if its first drops packets", async (t) => {
  const port = Number(new URL(await serve((_, response) => response.end(WALLET))).port);
  // The kernel drops what comes for a listener that accepts nothing, once its queue is full.
  const stuck = new Worker(
    `require("net").createServer().listen({ host: "127.0.0.2", port: ${port}, backlog: 1 }, () => {
       require("worker_threads").parentPort.postMessage("listening");
       Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
     })`,
    { eval: true },
  );
  await once(stuck, "message");
  const queued = [0, 1].map(() => net.connect(port, "127.0.0.2"));
  t.after(() => (queued.map((socket) => socket.destroy()), stuck.terminate()));
  await Promise.all(queued.map((socket) => once(socket, "connect")));
  t.mock.method(
    dns,
    "lookup",
    (_name: string, _options: unknown, done: (...args: unknown[]) => void) => {
      done(
        null,
        ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 })),
      );
    },
  );
  const client = connect({ url: `http://gateway.test:${port}`, deadlineMs: 2500 });
  assert.equal((await client.wallet(1)).final, 7n);
});

test("a name that does not resolve for a while is tried again", async (t) => {
  const { port } = new URL(await serve((_, response) => response.end(WALLET)));
  let failures = 3;
  t.mock.method(
    dns,
    "lookup",
    (_name: string, _options: unknown, done: (...args: unknown[]) => void) => {
      const unknown = Object.assign(new Error("no such name"), { code: "ENOTFOUND" });
      done(failures-- > 0 ? unknown : null, [{ address: "127.0.0.1", family: 4 }]);
    },
  );
  assert.equal((await connect({ url: `http://gateway.test:${port}` }).wallet(1)).final, 7n);
});

test("a hint is followed only to a given gateway, and only while that answers", async () => {
  let asked = 0;
  const silent = await serve(() => asked++);
  const hint = { "tollgate-leader": `${new URL(silent).host}; shard=1; shards=2` };
  const hinting = await serve((_, response) => response.writeHead(200, hint).end(WALLET));
  for (const [url, expected] of [
    [[hinting, await deadUrl()], 0],
    [[hinting, silent], 1],
  ] as const) {
    const client = connect({ url, deadlineMs: 5000 });
    for (let call = 0; call < 3; call++) await client.wallet(1);
    assert.equal(asked, expected);
  }
});

test("a stream is read by the specification, and resumes after its last whole event", async () => {
  const parts = [
    "\ufeff" +
      message("credited", "a", "c1") +
      ": keep-alive\n\n\n\nevent: ping\ndata: 1\n\n" +
      message("credited", "b", "c2")
        .replace(",", ",\ndata:")
        .replaceAll(": ", ":")
        .replaceAll("\n", "\r\n") +
      message("credited", "cut", "c3").slice(0, -1),
    message("credited", "c", "c3"),
    'event: error\ndata: {"status":401,"code":"unauthenticated","detail":"revoked"}\n\n',
  ];
  const asked: unknown[] = [];
  const url = await serve((request, response) => {
    asked.push(request.url);
    response.writeHead(200, STREAM);
    for (const byte of Buffer.from(parts.shift() ?? "")) response.write(Buffer.of(byte));
    response.end();
  });
  const seen: string[] = [];
  const read = async (): Promise<void> => {
    for await (const it of connect({ url }).events()) if ("id" in it) seen.push(it.key + it.cursor);
  };
  await assert.rejects(read(), { code: "unauthenticated" });
  assert.deepEqual(seen, ["ac1", "bc2", "cc3"]);
  assert.deepEqual(asked, ["/v1/events", "/v1/events?cursor=c2", "/v1/events?cursor=c3"]);
});

test("what was pending when a stream broke is withdrawn, and nothing else is", async () => {
  const body =
    message("pending", "a", "c") + message("pending", "b", "c") + message("credited", "a", "d");
  const client = connect({
    url: await serve((_, response) => response.writeHead(200, STREAM).end(body)),
  });
  const [event] = await take(client.events({ types: ["withdrawn"] }), 1);
  assert(event?.type === "withdrawn");
  assert.deepEqual([event.id, event.cursor], ["1:b", "d"]);
});

test("a quiet stream outlives the deadline, and ends when it is aborted or left", async () => {
  const closed: Promise<unknown>[] = [];
  const url = await serve((_, response) => {
    closed.push(once(response, "close"));
    response.writeHead(200, STREAM).write(message("credited", "a", "c"));
  });
  const client = connect({ url, deadlineMs: 1000 });
  assert.equal((await take(client.events({ signal: AbortSignal.timeout(1500) }))).length, 1);
  await take(client.events(), 1);
  assert.equal((await Promise.all(closed)).length, 2);
});

test("a new stream leaves a silent gateway after half of its deadline", async () => {
  const silent = await serve(() => undefined);
  const good = await serve((_, response) =>
    response.writeHead(200, STREAM).end(message("credited", "k", "c")),
  );
  const events = connect({ url: [silent, good], deadlineMs: 4000 }).events();
  assert.equal((await events.next()).value?.type, "credited");
  await events.return();
});

test("a second URL takes no time from a slow gateway", async () => {
  const slow = await serve(({ url }, response) =>
    setTimeout(() => {
      if (url?.includes("events"))
        response.writeHead(200, STREAM).end(message("credited", "k", "c"));
      else response.end(url?.includes("batch") ? JSON.stringify({ results: [REFUSAL] }) : WALLET);
    }, 4000),
  );
  const cutOff = await serve(({ url }, response) => {
    const problem = { ...REFUSAL, code: "unavailable", status: 503 };
    if (url?.includes("batch")) response.end(JSON.stringify({ results: [problem] }));
    else response.writeHead(503, PROBLEM).end(JSON.stringify(problem));
  });
  const calls = [`${slow}/too`, await serve(() => undefined), await deadUrl(), cutOff].flatMap(
    (other) => {
      const client = (): Client => connect({ url: [slow, other], deadlineMs: 7000 });
      return [
        client()
          .wallet(1)
          .then((wallet) => wallet.final),
        client()
          .batch([PAYMENT])
          .then(([row]) => row?.status),
        take(client().events(), 1).then(([event]) => event?.type),
      ];
    },
  );
  assert.deepEqual(await Promise.all(calls), Array(4).fill([7n, 403, "credited"]).flat());
});

test("a gateway that failed once is soon asked again beside a silent one", async () => {
  let requests = 0;
  const flaky = await serve((_, response) => {
    if (requests++ === 0) response.destroy();
    else response.end(WALLET);
  });
  const client = connect({ url: [flaky, await serve(() => undefined)], deadlineMs: 60_000 });
  const began = performance.now();
  assert.equal((await client.wallet(1)).final, 7n);
  assert.ok(performance.now() - began < 10_000);
});

test("a refusal is not sure while another gateway has the request", async () => {
  const refusing = await serve(({ url }, response) => {
    if (url?.includes("batch")) response.end(JSON.stringify({ results: [REFUSAL] }));
    else response.writeHead(403, PROBLEM).end(JSON.stringify(REFUSAL));
  });
  const options = { url: [await serve(() => undefined), refusing], deadlineMs: 4000 };
  const [[row]] = await Promise.all([
    connect(options).batch([PAYMENT]),
    assert.rejects(connect(options).transfer(PAYMENT), { code: "forbidden", effect: "unknown" }),
  ]);
  assert.deepEqual([row?.status, row && "effect" in row && row.effect], [403, "unknown"]);
});

/** A gateway that pays each row of a batch unless `refuse` gives a problem, and the keys of each request. */
async function serveBatches(refuse: (from: number, request: number) => object | undefined) {
  const requests: string[][] = [];
  const url = await serve((request, response) => {
    void json(request).then((body) => {
      const rows = (body as { transfers: Record<"key" | "from" | "to", string>[] }).transfers;
      requests.push(rows.map((row) => row.key));
      const none = { downgraded: null, reason: null, caused_by: null, ticket: null, term: null };
      const paid = { ...none, kind: "payment", status: "completed", tier: "safe", depends_on: [] };
      const results = rows.map(
        (row) =>
          refuse(Number(row.from), requests.length) ?? {
            ...row,
            ...paid,
            id: `${row.from}:${row.key}`,
          },
      );
      if (results.every((each) => each === REFUSAL))
        response.writeHead(403, PROBLEM).end(JSON.stringify(REFUSAL));
      else response.end(JSON.stringify({ results }));
    });
  });
  return { client: connect({ url }), requests };
}

function payments(pairs: [number, number][]) {
  return pairs.map(([from, to], at) => ({ key: `k${at}`, from, to, amount: 1 }));
}

test("a later request of a batch does not spend what an undecided row needs", async () => {
  const down = { ...REFUSAL, code: "unavailable", status: 503 };
  const { client, requests } = await serveBatches((from, request) =>
    from < 3 && request === 1 ? down : undefined,
  );
  const others = Array<[number, number]>(998).fill([3, 4]);
  const results = await client.batch(payments([[1, 2], [2, 1], ...others, [1, 4]]));
  assert.ok(results.every((each) => each.status === "completed"));
  assert.deepEqual(requests[1], ["k0", "k1", "k1000"]);
});

test("a request whose rows are all forbidden does not end its batch", async () => {
  const { client } = await serveBatches((from) => (from === 1 ? REFUSAL : undefined));
  const forbidden = Array<[number, number]>(1000).fill([1, 2]);
  const results = await client.batch(payments([...forbidden, [3, 4]]));
  assert.deepEqual([results[0]?.status, results[1000]?.status], [403, "completed"]);
});

test("an audit may take longer than a gateway may be silent", async () => {
  let tries = 0;
  const url = await serve((_, response) => {
    tries += 1;
    setTimeout(() => response.writeHead(403, PROBLEM).end(JSON.stringify(REFUSAL)), 16_500);
  });
  await assert.rejects(connect({ url, deadlineMs: 60_000 }).audit(), { code: "forbidden" });
  assert.equal(tries, 1);
});
