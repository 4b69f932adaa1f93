import assert from "node:assert/strict";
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
