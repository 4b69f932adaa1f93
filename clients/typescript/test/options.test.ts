import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { connect, serve, take } from "./cluster.js";

test("an option that a call does not know is refused before anything is sent", async () => {
  let requests = 0;
  const url = await serve((_, response) => {
    requests++;
    response.writeHead(404).end();
  });
  const [client, payment] = [connect({ url }), { key: "k", from: 1, to: 2, amount: 1 }];
  for (const call of [
    () => client.openWallets([1], "EUR" as never),
    () => client.openWallets([1], { currency: "EUR" } as never),
    () => take(client.history(1, { from_ms: 1 } as never)),
    () => take(client.events({ wallets: [2] } as never)),
    () => take(client.events({ types: "credited" } as never)),
    () => client.lookup("1:k", { tier: "safe" } as never),
    () => client.wallet(1, { atMs: 1 } as never),
    () => client.transfer(payment, { hold: "1:h" } as never),
    () => client.batch([payment], { tier: "fast" } as never),
  ]) {
    await assert.rejects(call, { code: "invalid_input" });
  }
  assert.equal(requests, 0);
});

test("options that change once a call has returned change nothing", async () => {
  const asked: string[] = [];
  const url = await serve(async (request, response) => {
    const body = await text(request);
    asked.push(`${request.url?.replace(/&timeout_ms=\d+/, "") ?? ""} ${body.slice(-14)}`.trim());
    if (body) response.end(JSON.stringify({ count: 1, created_count: 1 }));
    else response.writeHead(404).end();
  });
  const client = connect({ url });
  const [opening, period] = [{ asset: "EUR" }, { toMs: 1_800_000_000_000 }];
  const stream = { wallet: 1, types: ["credited" as const] };
  const opened = client.openWallets(Array<number>(100_001).fill(1), opening);
  const [history, events] = [client.history(1, period), client.events(stream)];
  [opening.asset, period.toMs, stream.wallet, stream.types.length] = ["JPY", 0, 2, 0];
  await opened;
  await assert.rejects(history.next());
  await assert.rejects(events.next());
  assert.deepEqual(asked, [
    '/v1/wallets "asset":"EUR"}',
    '/v1/wallets "asset":"EUR"}',
    "/v1/wallets/1/history?limit=100&to_ms=1800000000000",
    "/v1/events?wallet=1&types=credited",
  ]);
});
