import assert from "node:assert/strict";
import { test } from "node:test";
import { Dev, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a wallet keeps between its floor and its ceiling, unless it is forced", async () => {
  const [from, to] = [await wallet(ledger, 0, 10), await wallet(ledger, 1)];
  assert.equal((await ledger.setBounds(from, { min: -50 })).min, -50n);
  assert.equal((await ledger.setBounds(to, { max: 60 })).max, 60n);
  assert.equal(
    (await ledger.transfer({ key: "a", from, to, amount: 61 })).reason,
    "insufficient_funds",
  );
  assert.equal((await ledger.transfer({ key: "b", from, to, amount: 60 })).status, "completed");
  assert.equal(
    (await ledger.transfer({ key: "c", from, to, amount: 1, force: true })).reason,
    "payee_limit",
  );
  await assert.rejects(ledger.setBounds(to, { max: null, bounds_version: 0 }), {
    code: "conflict",
  });
  assert.equal((await ledger.setBounds(to, { max: null })).max, null);
  assert.equal((await ledger.transfer({ key: "d", from, to, amount: 1, force: true })).force, true);
  assert.equal((await ledger.wallet(from)).final, -51n);
  for await (const event of ledger.events({ cursor: "start", types: ["bounded"] })) {
    if (event.type !== "bounded" || event.wallet !== from) continue;
    assert.deepEqual([event.min, event.max], [-50n, null]);
    break;
  }
});

test("a sweep pays what there is, once", async () => {
  const [from, to] = [await wallet(ledger, 0, 30), await wallet(ledger, 1)];
  for (const key of ["first", "second"]) {
    const sent = await ledger.transfer({
      key: "day",
      from,
      to,
      amount: 999,
      up_to: true,
      tier: "fast",
    });
    const swept = await ledger.settle(sent);
    assert.deepEqual([swept.status, swept.amount, swept.requested], ["completed", 30n, 999n]);
    await ledger.issue({ key, to: from, amount: 5 });
  }
});
