import assert from "node:assert/strict";
import { test } from "node:test";
import { Dev, take, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a hold is captured in parts, and the rest is voided", async () => {
  const [from, to] = [await wallet(ledger, 0, 100), await wallet(ledger, 1)];
  const order = { key: "cart", from, amount: 60, expires_in_ms: 600_000, reference: "order 1" };
  const { id: hold } = await ledger.authorize(order);
  const capture = { key: "a", from, to, amount: 25, hold, keep: true, tier: "fast" } as const;
  assert.equal((await ledger.settle(await ledger.transfer(capture))).status, "completed");
  assert.equal((await ledger.authorize(order)).remaining, 35n);
  assert.equal((await ledger.wallet(from)).held, 35n);
  await assert.rejects(ledger.authorize({ ...order, amount: 61 }), { code: "conflict" });
  const voided = await ledger.void(hold);
  assert.deepEqual([voided.status, voided.captured, voided.released], ["voided", 25n, 35n]);
  assert.deepEqual(await ledger.hold(hold), voided);
  assert.equal((await ledger.lookup(hold)).hold_status, "voided");
  const events = (await take(ledger.history(from))).filter((it) => it.kind === "hold");
  assert.deepEqual(
    events.map((it) => it.released),
    [35n, undefined],
  );
});

test("a frozen wallet cannot hold, and its stream says so", async () => {
  const from = await wallet(ledger, 0, 100);
  assert((await ledger.setFrozen(from, true)).frozen);
  assert.equal((await ledger.authorize({ key: "k", from, amount: 1 })).reason, "payer_frozen");
  assert(!(await ledger.setFrozen(from, false)).frozen);
  const seen = [];
  for await (const event of ledger.events({
    wallet: from,
    cursor: "start",
    types: ["frozen", "unfrozen"],
  })) {
    if ("wallet" in event && seen.push(event.type) === 2) break;
  }
  assert.deepEqual(seen, ["frozen", "unfrozen"]);
});
