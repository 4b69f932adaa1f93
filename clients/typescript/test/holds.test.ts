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

test("a hold is raised and lowered, listed, and found by its reference", async () => {
  const [from, reference] = [await wallet(ledger, 0, 100), "room 7 & bar+spa"];
  const first = await ledger.authorize({ key: "a", from, amount: 60, reference });
  const raised = await ledger.authorize({ key: "b", from, amount: 90, replaces: first.id });
  assert.deepEqual([raised.status, raised.replaces], ["active", first.id]);
  const capped = { key: "c", from, amount: 91, replaces: raised.id, may_grow: false };
  assert.equal((await ledger.authorize(capped)).reason, "exceeds_hold");
  assert.deepEqual(await ledger.holds(from), [raised]);
  const [lowered] = await ledger.group([{ ...capped, kind: "hold", key: "d", amount: 5 }]);
  assert.deepEqual([lowered?.replaces, (await ledger.wallet(from)).held], [raised.id, 5n]);
  const found = await take(ledger.history(from, { reference }));
  assert.deepEqual(
    found.map((it) => it.type),
    ["released", "held"],
  );
});
